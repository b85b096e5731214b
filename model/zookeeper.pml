/*
 * A ZooKeeper client's session (Z1), as in internal/core/zk/lease.go.
 *
 * Such a client counts no lease. It believes that it is connected for PATIENCE after the last
 * packet that it received, whatever that was. So its server counts the lease for it, and
 * sends nothing unless PATIENCE and a MARGIN are left. The margin is for the packet's journey,
 * which is assumed to take no longer. KeepAlives and renewals may take any time.
 *
 * The server's clock may stop. So it answers a request only after a renewal that it has asked for
 * since that came. If it stops between that renewal and the sending, nobody can tell that from a
 * slow packet, so such a stop and the journey share the margin.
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
	OwnClock,      /* it sends by an earlier renewal and its own clock, as it still does events */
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

/* How far the client's request has got. */
#define IDLE    0
#define CAME    1
#define ASKED   2
#define GRANTED 3
#define RENEWED 4
byte request;
byte stopped;           /* for how long the clock has stood still since that was ASKED */
#define mayAnswer (request == RENEWED || broken(OwnClock))

active proctype world() {
	do
	:: d_step { request == IDLE -> request = CAME }
	:: d_step { keepAlive = LEASE; request = (request == CAME -> ASKED : request) }
	:: d_step { keepAlive != NONE && !expired -> kept = LEASE; renewal = keepAlive; keepAlive = NONE;
		request = (request == ASKED -> GRANTED : request) }
	:: d_step { renewal != NONE ->
		renewal = (broken(FromAnswer) -> LEASE : renewal);
		confirmed = (renewal > confirmed -> renewal : confirmed);
		request = (request == GRANTED -> RENEWED : request);
		renewal = NONE }
	:: d_step { packet == NONE && (confirmed >= needed && mayAnswer || broken(GreetAtOnce) && !greeted) ->
		packet = journey - stopped; greeted = true; request = IDLE; stopped = 0 }
	:: d_step { packet != NONE -> believes = PATIENCE; packet = NONE }
	/* The client moves. Its last server's KeepAlive may still arrive, which only keeps the session longer. */
	:: d_step { believes = 0; confirmed = 0; greeted = false; request = CAME; stopped = 0; packet = NONE; keepAlive = NONE; renewal = NONE }
	/* A failover. There is no grace period. */
	:: d_step { !expired -> kept = (broken(ShortFailover) -> LEASE - 1 : LEASE) }
	:: d_step { kept == 0 -> expired = true }
	:: d_step { packet != 0 ->
		kept = less(kept); confirmed = less(confirmed); believes = less(believes);
		keepAlive = less(keepAlive); renewal = less(renewal); packet = less(packet) }
	/* Time passes while the server's clock stands still. */
	:: d_step { packet != 0 && (request < ASKED || stopped < MARGIN) ->
		kept = less(kept); believes = less(believes); packet = less(packet);
		stopped = (request < ASKED || broken(LongStop) -> 0 : stopped + 1) }
	:: d_step { expired -> assert(believes == 0) }
	od
}
