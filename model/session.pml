/*
 * When a session may be expired (the rules F2, contact, handover and own grace), as in internal/core/master/lease/expiry.go,
 * heartbeat.go and handover.go.
 *
 * There is one session, which has chosen its lease and perhaps its grace period, and two proxies:
 * its own and another. In each step of time each proxy works both ways, toward the master only,
 * or not at all. Between steps the client may be renewed, and the master may hand
 * over or fail, any number of times. Clocks are perfect, and only ages and
 * remainders are kept, so a run may last for ever.
 */

#ifndef GRACE
#define GRACE 5
#endif
#ifndef OWN
#define OWN GRACE  /* the grace period that the session chose */
#endif
#ifndef DEFAULT
#define DEFAULT 4  /* the cell's lease; the session's is one less, the same, or one more */
#endif
#ifndef LATE
#define LATE 0     /* with 1, either proxy may deliver an old KeepAlive at any time */
#endif
#define SHORTEST 1     /* grace period that a session may choose */
#define BREAK_AFTER 2  /* steps without an answer that end a contact */
#define OVERDUE 1      /* a session that was renewed longer ago than this is overdue */
#define DELAY 3        /* its lock-delay */
#define OLDEST (2 * (DEFAULT + 1 + GRACE))
#ifndef BREAK
#define BREAK Nothing
#endif

/* The rules that -DBREAK can break. The first group expire too soon, and the second too late. */
mtype = {
	Nothing,
	NoProxyGrace,     /* a session behind a lost proxy gets only its lease */
	OneWay,           /* whatever comes from a proxy shows that it can be reached */
	BreakForgotten,   /* a proxy that is back is as good as one that never left */
	NoLastAnswer,     /* the proxy need not answer after the lease has ended */
	NoProxiesInNote,  /* the successor does not wait for its predecessor's proxies */
	NoCutOffInNote,   /* the note does not say that a listed session is cut off */
	NoFallback,       /* a session for which the note has no room loses its grace period */
	NoFailoverInNote, /* a handover ends a failover's grace period */
	DefaultLease,     /* a successor assumes the cell's lease */
	LateEndsGrace,    /* any KeepAlive ends a grace period */
	LateEndsContact,  /* after any KeepAlive, it no longer matters what becomes of the proxy before */
	NoEarlierInNote,  /* a handover forgets those earlier contacts */
	BacklogEndsGrace, /* KeepAlives that come through one proxy for a whole lease end a grace period */
	VouchesUnread,    /* a proxy does not say that it has left the client unread */
	OwnClockOnly,     /* a master looks for breaks only on its own clock, which may stop */
	ShortestGrace,    /* a successor assumes the shortest grace period */
	GraceWithinLease, /* after a failover a session's own grace period runs beside its lease, and not after it */
	ToldCellsGrace,   /* the client is told of the cell's grace period, and so is still looking when its own has ended */

	NoSessionsInNote, /* each handover starts every lease again */
	OnlyOverdue,      /* a session that this master has never renewed is listed only once it is overdue */
	FreshGrace,       /* each handover starts a cut-off session's grace period again */
	GraceFromBreak,   /* each break starts it again */
	UnboundedFallback,/* the fallback, or a stall, may keep a session past its own grace period */
	EarlierAsCutOff,  /* a handover starts again the grace period of a session that is back */
	CellsGrace,       /* a successor assumes the cell's grace period */
	NoStartInNote,    /* the note says when a failover's grace period ends, but not when it began */
	NoDelaysInNote    /* each handover starts the lock-delay again */
};
#define broken(rule) (BREAK == rule)

/* The truth. */
#define grace min(OWN, GRACE)
#define told  (broken(ToldCellsGrace) -> GRACE : grace) /* the client gives up after its lease and this */
byte lease;
byte age;          /* since the last renewal, or since the expiry */
byte missed;       /* steps in a row in which its proxy has not worked both ways */
bool owed;         /* such a break began within the lease */
byte keptFor;      /* what is left of the grace period that it had at its last renewal */
byte failoverLeft; /* of the last failover's lease and grace period */
bool troubled;     /* since the last renewal a proxy has failed, the master has stalled, or a note has overflowed */
bool restarted;    /* and a failover, or a note that had no room for it, has rightly started its times again */
bool expired;

/* What the master knows. */
short left;        /* of the lease; negative once that has ended */
byte silent[2];    /* steps since each proxy answered */
bool waitsFor[2];  /* the proxies through which the session may last have been renewed */
bool cutOff;       /* contact with one of them has been broken since */
bool confirmed;    /* they have all answered since the lease ended */
bool renewedHere, listed;
byte spared;       /* what is left of the fallback, or of the time allowed after a stall */
byte inheritedCell, inheritedOwn; /* and of a lease and the cell's grace period, or its own, after a failover */
byte counted;      /* the length of its grace period */
byte backFor;      /* steps since the present contact began; only for BacklogEndsGrace */
byte delayLeft;
/* The contacts before the last. One that is broken leaves only its grace period. Those that are not are merged. */
byte earlierGrace;
bool earlierWaits[2];
short earlierLeft;

byte p, works;
#define BOTH_WAYS 0
#define INWARD 1
#define NEITHER 2

#define min(a, b) ((a) < (b) -> (a) : (b))
#define max(a, b) ((a) > (b) -> (a) : (b))
#define less(a)   ((a) > 0 -> (a) - 1 : 0)
#define assumed   (broken(DefaultLease) -> DEFAULT : lease)
#define inherited min(inheritedCell, inheritedOwn)
#define graceOver (left + counted <= 0 && !(broken(UnboundedFallback) && spared > 0))
#define undecided (earlierWaits[0] || earlierWaits[1])
#define due       (inherited == 0 && left <= 0 && \
	(graceOver || spared == 0 && earlierGrace == 0 && !undecided && (confirmed || broken(NoProxyGrace))))

inline decide() { earlierWaits[0] = false; earlierWaits[1] = false; earlierLeft = 0 }
inline forgetEarlier() { decide(); earlierGrace = 0 }

/* sessionTable.noteContact and extend. The master cannot tell an old KeepAlive from a new one. */
inline keepAlive(via) {
	if
	:: renewedHere && waitsFor[via] && !cutOff ->
		earlierGrace = (broken(BacklogEndsGrace) && backFor == lease -> 0 : earlierGrace)
	:: else ->
		backFor = 0;
		if
		:: cutOff && !broken(LateEndsGrace) -> earlierGrace = max(earlierGrace, left + counted)
		:: !cutOff && !confirmed && !broken(LateEndsContact) ->
			earlierWaits[0] = earlierWaits[0] || waitsFor[0]; earlierWaits[1] = earlierWaits[1] || waitsFor[1];
			earlierLeft = (undecided -> left : 0)
		:: else
		fi
	fi;
	left = max(left, lease); waitsFor[via] = true; waitsFor[1 - via] = false;
	cutOff = false; confirmed = false; renewedHere = true
}

/* A KeepAlive can arrive by a proxy that hears nothing, until that gives the master up. */
inline renew() {
	keepAlive(0);
	age = 0; owed = false; troubled = missed > 0 || silent[1] > 0 || spared > 0; restarted = failoverLeft > 0;
	keptFor = earlierGrace
}

/* One that was held up. Its client has left that proxy, and learns nothing. */
inline renewLate(via) { keepAlive(via); restarted = true }

/* Table.NoteUnread. A proxy has left the client's frames unread, within its lease. */
inline leaveUnread() { owed = true; troubled = true; cutOff = cutOff || !broken(VouchesUnread) }

/* Table.verifyTime. The master was away with its clock stopped, within the lease, and learns so in time: see timekeepers.pml. */
inline stopClock() { owed = true; troubled = true; cutOff = cutOff || !broken(OwnClockOnly) }

/* contacts.hear, or its absence, for proxy p. */
inline hear() {
	if
	:: p == 0 -> missed = (works == BOTH_WAYS -> 0 : min(missed + 1, BREAK_AFTER))
	:: else
	fi;
	troubled = troubled || works != BOTH_WAYS;
	silent[p] = (works == BOTH_WAYS || works == INWARD && broken(OneWay) -> 0 : min(silent[p] + 1, BREAK_AFTER));
	if
	:: waitsFor[p] && silent[p] == BREAK_AFTER ->
		cutOff = true;
		left = (broken(GraceFromBreak) -> max(left, 0) : left)
	:: waitsFor[p] && silent[p] == 0 && broken(BreakForgotten) -> cutOff = false
	:: else
	fi;
	if
	:: earlierWaits[p] && silent[p] == BREAK_AFTER -> earlierGrace = max(earlierGrace, earlierLeft + counted); decide()
	:: else
	fi;
	p++
}

/* Master.expireSessions. It expires as soon as it may, so both bounds are checked at their tightest. */
inline sweep() {
	assert(age + left >= lease || left == -counted); /* so no cache lease outlasts left either (F1) */
	owed = owed || missed == BREAK_AFTER && age - missed < lease;
	confirmed = confirmed || left <= 0 && !cutOff &&
		(broken(NoLastAnswer) || !(waitsFor[0] && silent[0] > 0) && !(waitsFor[1] && silent[1] > 0));
	if
	:: earlierLeft <= 0 && !(earlierWaits[0] && silent[0] > 0) && !(earlierWaits[1] && silent[1] > 0) -> decide()
	:: else
	fi;
	if
	:: due ->
		assert(age >= lease && failoverLeft == 0);
		assert(age >= lease + told || !owed && !(missed > 0 && age - missed < lease));
		expired = true; age = 0; delayLeft = DELAY
	:: else ->
		assert(inherited <= failoverLeft);
		assert(restarted || keptFor > 0 || age < lease + OVERDUE + (troubled -> grace : 0))
	fi
}

/* The successor knows only that the session was renewed through one of the note's proxies. */
inline leaveOut() {
	left = assumed; cutOff = false; listed = false;
	waitsFor[0] = silent[0] < BREAK_AFTER && !broken(NoProxiesInNote);
	waitsFor[1] = silent[1] < BREAK_AFTER && !broken(NoProxiesInNote)
}

/* Master.HandoverState and sessionTable.inherit. A session that is listed once stays listed until it is renewed. */
inline handOver() {
	if
	:: !broken(NoEarlierInNote) ->
		cutOff = cutOff || broken(EarlierAsCutOff) && earlierGrace > 0;
		waitsFor[0] = waitsFor[0] || earlierWaits[0]; waitsFor[1] = waitsFor[1] || earlierWaits[1]
	:: else -> earlierGrace = 0
	fi;
	earlierGrace = (cutOff -> 0 : earlierGrace);
	decide();
	if
	:: cutOff || earlierGrace > 0 || (renewedHere || broken(OnlyOverdue) -> lease - left > OVERDUE : true) ->
		if
		:: broken(NoSessionsInNote) && !cutOff -> leaveOut()
		:: !broken(NoSessionsInNote) || cutOff ->
			listed = true;
			left = (cutOff && broken(FreshGrace) -> lease : left);
			cutOff = cutOff && !broken(NoCutOffInNote)
		:: !listed || renewedHere -> /* there is no room */
			spared = (broken(NoFallback) -> spared : max(spared, (cutOff -> left + counted : earlierGrace)));
			earlierGrace = 0;
			restarted = true;
			leaveOut()
		fi
	:: else -> leaveOut()
	fi;
	renewedHere = false; confirmed = false;
	inheritedCell = (broken(NoFailoverInNote) -> 0 : inheritedCell);
	inheritedOwn = (broken(NoStartInNote) -> assumed + counted : inheritedOwn)
}

inline failOver() {
	failoverLeft = lease + grace; restarted = true;
	counted = (broken(ShortestGrace) -> SHORTEST : (broken(CellsGrace) -> GRACE : grace));
	left = assumed; inheritedCell = assumed + GRACE; spared = 0;
	inheritedOwn = (broken(GraceWithinLease) -> max(assumed, counted) : assumed + counted);
	waitsFor[0] = false; waitsFor[1] = false;
	cutOff = false; confirmed = false; renewedHere = false; listed = false;
	forgetEarlier()
}

active proctype cell() {
	if
	:: lease = DEFAULT - 1
	:: lease = DEFAULT
	:: lease = DEFAULT + 1
	fi;
	d_step { counted = grace; confirmed = true; renew() };
	do
	:: d_step { !expired && missed < BREAK_AFTER -> renew() }
	:: d_step { LATE && !expired && silent[0] < BREAK_AFTER -> renewLate(0) }
	:: d_step { LATE && !expired && silent[1] < BREAK_AFTER -> renewLate(1) }
	:: d_step { !expired && age < lease -> leaveUnread() }
	:: d_step { !expired && age < lease -> stopClock() }
	:: atomic { !expired -> handOver() }
	:: d_step { !expired -> failOver() }
	:: d_step { !expired -> spared = max(spared, 2); troubled = true } /* a stall, or others overflow a note */
	:: atomic {
		!expired ->
		age = min(age + 1, OLDEST); failoverLeft = less(failoverLeft); keptFor = less(keptFor);
		left = max(left - 1, -counted); spared = less(spared);
		inheritedCell = less(inheritedCell); inheritedOwn = less(inheritedOwn);
		backFor = (broken(BacklogEndsGrace) -> min(backFor + 1, lease) : 0);
		earlierGrace = less(earlierGrace); earlierLeft = (undecided -> max(earlierLeft - 1, -counted) : 0);
		do
		:: p < 2 ->
			if
			:: works = BOTH_WAYS
			:: works = INWARD
			:: works = NEITHER
			fi;
			d_step { hear() }
		:: else -> break
		od;
		p = 0; works = 0;
		d_step { sweep() }
	}
	:: d_step { expired && delayLeft > 0 && broken(NoDelaysInNote) -> delayLeft = DELAY }
	:: d_step { expired && delayLeft > 0 -> age++; delayLeft--; assert((delayLeft == 0) == (age == DELAY)) }
	:: expired && delayLeft == 0 -> break
	od
}
