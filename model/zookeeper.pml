/*
 * A ZooKeeper client's session (Z1), as in internal/core/zk/lease.go.
 *
 * Such a client counts no lease. It believes that it is connected for PATIENCE after the last
 * packet that it received, whatever that was. So its server counts the lease for it, and
 * sends nothing unless PATIENCE and a MARGIN are left. The margin is for the packet's journey,
 * which is assumed to take no longer. KeepAlives and renewals may take any time.
 *
 * The server's clock may stop. So it sends a packet only on the master's word, which it has asked for
 * since the packet's cause came. That is a renewal, or a check, which says what is left and renews
 * nothing. If the clock stops between that question and the sending, nobody can tell that from a
 * slow packet, so such a stop and the journey share the margin.
 *
 * A silent client's session must end on time. So only a request is renewed for, and an event never is.
 * The controls RenewForEvent and EventOnAnyLease are the two ways to send an event to a client that
 * has been silent for longer than LEASE - PATIENCE - MARGIN. Both fail.
 *
 * A ping is a request, and is answered in its turn. So a server that has stopped reading has nothing to send, and
 * cannot tell a live client from a dead one. With UNREAD the second process checks its rule for that, with a prompt
 * master: it renews the session until it has sent nothing for PATIENCE and a MARGIN, and then hangs up.
 *
 * Otherwise clocks run alike here: session.pml checks the allowance for drift, which is the same.
 */

#ifndef LEASE
#define LEASE 8
#endif
#ifndef PATIENCE
#define PATIENCE 4
#endif
#ifndef MARGIN
#define MARGIN 1
#endif
#ifndef EVENTS
#define EVENTS 0 /* whether there are events and checks, which need a shorter LEASE to fit in memory */
#endif
#ifndef UNREAD
#define UNREAD 0
#endif
#ifndef BREAK
#define BREAK Nothing
#endif

/* The rules that -DBREAK can break. */
mtype = {
	Nothing,
	AnyLease,      /* the server sends while any of the lease is left */
	NoMargin,      /* it allows nothing for the journey */
	FromAnswer,    /* it counts the lease from the renewal's arrival */
	GreetAtOnce,   /* it accepts a client that has moved before it has a renewal of its own */
	ShortFailover, /* a new master allows less than a whole lease */
	OwnClock,      /* it answers by an earlier renewal and its own clock */
	EventByClock,  /* it sends events so */
	EarlierCheck,  /* a check counts for an event that came after it was asked for */
	OnlyAlive,     /* a check says only that the session has not expired */
	RenewForEvent,
	EventOnAnyLease,
	UnreadIsSilent, /* a client that is not read earns no renewal */
	RenewForEver,   /* it is renewed for as long as it is not read */
	NoHangUp,       /* the renewals end, and the connection stays */
	LongStop,      /* the assumption fails: its clock stops for longer between the renewal and the sending */
	SlowPacket     /* the assumption fails: a packet takes longer than the margin */
};
#define broken(rule) (BREAK == rule)

#define NONE 255
#define needed  (broken(AnyLease) -> 1 : (broken(NoMargin) -> PATIENCE : PATIENCE + MARGIN))
#define journey (broken(SlowPacket) -> MARGIN + 1 : MARGIN)
#define less(n) ((n) > 0 && (n) != NONE -> (n) - 1 : (n))

byte kept = LEASE;      /* for how long the master must still keep the session */
bool expired;
byte confirmed;         /* what the client's present server knows to be left */
bool greeted;           /* that server has answered the client's first packet */
byte keepAlive = NONE;  /* what is left of the lease that the one in flight would earn */
byte renewal = NONE;    /* likewise */
byte packet = NONE;     /* how much longer the one in flight to the client may take */
byte believes;          /* for how much longer the client will think that it is connected */

byte check = NONE;      /* for how long the server has awaited the check in flight, up to LEASE */
byte left = NONE;       /* the master's answer to that, less the wait */
byte checked;           /* what the last one has shown to be left */
byte owed = LEASE;      /* how long the client's requests, and failovers, entitle the session to last */
bool earned;            /* the KeepAlive in flight is for a request */

/* How far the client's request has got, and likewise an event for it. */
#define IDLE     0
#define CAME     1
#define ASKED    2
#define GRANTED  3
#define RENEWED  4
#define CHECKING 5
#define CHECKED  6
byte request, event;
byte stopped;           /* for how long the clock has stood still since the master was asked for either */
#define isAsked (request >= ASKED || event >= ASKED)
#define step(from, to) request = (request == from -> to : request); event = (event == from -> to : event)
#define hasWord(x, n) (confirmed >= n && (x == RENEWED || x == CHECKED && checked >= n))
#define mayAnswer (hasWord(request, needed) || request != IDLE && broken(OwnClock) && confirmed >= needed || broken(GreetAtOnce) && !greeted)
#define mayTell (hasWord(event, (broken(EventOnAnyLease) -> 1 : needed)) || event != IDLE && broken(EventByClock) && confirmed >= needed)

active [1 - UNREAD] proctype world() {
	do
	:: d_step { request == IDLE -> request = CAME }
	:: d_step { EVENTS && event == IDLE && greeted -> event = (broken(EarlierCheck) && check != NONE -> CHECKING : CAME) }
	/* The word was too little, or has grown old. */
	:: d_step { step(RENEWED, CAME); step(CHECKED, CAME); stopped = (isAsked -> stopped : 0) }
	:: d_step { request != IDLE || event != IDLE && broken(RenewForEvent) -> keepAlive = LEASE; earned = request != IDLE; step(CAME, ASKED) }
	:: d_step { keepAlive != NONE && !expired -> kept = LEASE; owed = (earned -> LEASE : owed); renewal = keepAlive; keepAlive = NONE;
		step(ASKED, GRANTED) }
	:: d_step { renewal != NONE ->
		renewal = (broken(FromAnswer) -> LEASE : renewal);
		confirmed = (renewal > confirmed -> renewal : confirmed);
		step(GRANTED, RENEWED);
		renewal = NONE }
	:: d_step { EVENTS && check == NONE && (request == CAME || event == CAME) -> check = 0; step(CAME, CHECKING) }
	:: d_step { check != NONE && left == NONE && !expired -> left = (broken(OnlyAlive) -> LEASE : kept);
		left = (left > check -> left - check : 0); check = 0 }
	:: d_step { left != NONE -> step(CHECKING, CHECKED); checked = left; check = NONE; left = NONE }
	/* Events may go with an answer. */
	:: d_step { packet == NONE && mayAnswer -> packet = journey - stopped; greeted = true; request = IDLE; event = IDLE; stopped = 0 }
	:: d_step { packet == NONE && mayTell -> packet = journey - stopped; event = IDLE; stopped = (isAsked -> stopped : 0) }
	:: d_step { packet != NONE -> believes = PATIENCE; packet = NONE }
	/* The client moves. Its last server's KeepAlive may still arrive, which only keeps the session longer. */
	:: d_step { believes = 0; confirmed = 0; greeted = false; request = CAME; event = IDLE; stopped = 0; packet = NONE;
		keepAlive = NONE; renewal = NONE; check = NONE; left = NONE; checked = 0 }
	/* A failover. There is no grace period. */
	:: d_step { !expired -> kept = (broken(ShortFailover) -> LEASE - 1 : LEASE); owed = LEASE }
	:: d_step { kept == 0 -> expired = true }
	:: d_step { packet != 0 ->
		kept = less(kept); owed = less(owed); confirmed = less(confirmed); believes = less(believes);
		keepAlive = less(keepAlive); renewal = less(renewal); packet = less(packet);
		checked = less(checked); left = less(left); check = (left == NONE && check < LEASE -> check + 1 : check) }
	/* Time passes while the server's clock stands still. */
	:: d_step { packet != 0 && (!isAsked || stopped < MARGIN) ->
		kept = less(kept); owed = less(owed); believes = less(believes); packet = less(packet);
		stopped = (!isAsked || broken(LongStop) -> 0 : stopped + 1) }
	:: d_step { assert(!expired || believes == 0); assert(kept <= owed) }
	od
}

#define RENEW_EVERY 2
byte sinceSent, sinceRenewed;
bool hungUp;
#define isStalled (sinceSent >= PATIENCE + MARGIN)
#define mustRenew (!hungUp && sinceRenewed == RENEW_EVERY && !broken(UnreadIsSilent) && (!isStalled || broken(RenewForEver)))
#define mustHangUp (!hungUp && (isStalled && !broken(RenewForEver) && !broken(NoHangUp) || kept <= MARGIN))

/* The client may be one that resets its timer when it sends, and so stays until the server hangs up. */
active [UNREAD] proctype unread() {
	do
	:: d_step { mustRenew -> kept = LEASE; sinceRenewed = 0 }
	/* A reply or an event. It would show that the client has died, so the wait begins again. */
	:: d_step { !hungUp && kept >= PATIENCE + MARGIN -> sinceSent = 0 }
	/* P6: a live client has most of a lease in which to reconnect. */
	:: d_step { mustHangUp -> hungUp = true; assert(kept >= LEASE - RENEW_EVERY) }
	/* A dead one's session ends. */
	:: d_step { !mustRenew && !mustHangUp && kept > 0 ->
		kept--; sinceSent++; sinceRenewed = (sinceRenewed < RENEW_EVERY -> sinceRenewed + 1 : sinceRenewed);
		assert(sinceSent <= PATIENCE + MARGIN + LEASE) }
	:: kept == 0 -> skip
	od
}
