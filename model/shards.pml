/*
 * What the coordinator does beside running shards (internal/core/master/pending.go), where stages.pml does not reach:
 * summaries (C5), wide invalidations (C10), revocations (A2), and watchers that are parked (F4).
 *
 * There is one name, one client behind one proxy, and one change, which is of any of three kinds. Each step is one hold of a lock.
 * The link keeps its order, but may stall for any time. The coordinator and the shard each have a queue of their own ahead of it.
 * A wide invalidation goes by the shard's.
 */

#define LEASE 2 /* the cache lease, in steps of time */
#ifndef BREAK
#define BREAK Nothing
#endif

/* The rules that -DBREAK can break. */
mtype = {
	Nothing,
	NumberThenMark,   /* an invalidation is given its number, for which a summary may stand, before its name is marked */
	AwaitThenQueue,   /* a wide invalidation reads how long to wait, and is queued for the shard only in a later step */
	FlushWithoutWide, /* the shard sends a renewal without first sending what is queued so */
	WideByCoordinator, /* the coordinator takes it from that queue, and sends it itself */
	RevokeWhileRunning, /* the revocation is marked and begun, and only then its list, while the shards run */
	ParkWithoutLooking  /* a watcher is parked behind a pending name that it saw earlier */
};
#define broken(rule) (BREAK == rule)
#define less(a) ((a) > 0 -> (a) - 1 : 0)

#define LISTED 0
#define WIDE 1
#define REVOCATION 2
byte kind;

/* The client. */
bool valid, stale, reading, overtaken;
byte leaseLeft;

/* What is on its way. A renewal has what is left of its lease, which time takes from it. */
#define ANSWER 0
#define RENEWAL 1
#define CARRYING 2    /* a renewal that names the invalidation, or whose summary stands for it */
#define INVALIDATION 3
chan link = [3] of { byte };
bool renewing, renewalQueued, renewalCarries, answerStale, acked;
byte renewalLeft;

/* The master. */
bool stopped, marked, listMarked, numbered, owed, sawPending, parked, wideQueued;
byte granted, awaited;
#define blocked (marked && (kind != REVOCATION || listMarked))

inline number() { numbered = true }
inline register() { owed = kind != WIDE; awaited = granted }

active proctype coordinator() {
	if :: kind = LISTED :: kind = WIDE :: kind = REVOCATION fi;
	if
	:: kind == LISTED && broken(NumberThenMark) -> number(); marked = true
	:: kind == LISTED && !broken(NumberThenMark) -> marked = true; number()
	:: kind == WIDE -> marked = true; number()
	:: kind == REVOCATION -> stopped = !broken(RevokeWhileRunning); marked = true; number()
	fi;
	d_step { register(); wideQueued = kind == WIDE && !broken(AwaitThenQueue) };
	listMarked = true;
	stopped = false;
	if
	:: kind != WIDE -> link ! INVALIDATION
	:: kind == WIDE && broken(AwaitThenQueue) -> wideQueued = true
	:: d_step { broken(WideByCoordinator) && wideQueued -> wideQueued = false }; link ! INVALIDATION
	:: kind == WIDE && !broken(AwaitThenQueue)
	fi;
	d_step { awaited == 0 || acked -> owed = false; stale = valid; answerStale = true }; /* the install */
	d_step { marked = false; parked = false } /* the end, which wakes the watcher */
}

active proctype shard() {
end:	do
	:: d_step { !stopped && !reading && !blocked && !answerStale && nfull(link) -> reading = true; overtaken = false; link ! ANSWER }
	:: d_step { !stopped && !renewing && !answerStale ->
		renewing = true; renewalQueued = true; granted = LEASE; renewalLeft = LEASE; renewalCarries = owed
	}
	:: d_step { !stopped && !renewing && !answerStale && kind != WIDE && numbered -> /* with a summary */
		renewing = true; renewalQueued = true; granted = LEASE; renewalLeft = LEASE; renewalCarries = true
	}
	:: d_step { !stopped && wideQueued && nfull(link) -> wideQueued = false; link ! INVALIDATION }
	:: d_step { !stopped && renewalQueued && (!wideQueued || broken(FlushWithoutWide)) && nfull(link) -> renewalQueued = false; link ! (renewalCarries -> CARRYING : RENEWAL) }
	:: d_step { !stopped && marked && !parked -> sawPending = true }
	:: d_step { !stopped && sawPending -> sawPending = false; parked = marked || broken(ParkWithoutLooking) }
	od
}

active proctype client() {
	byte message;
end:	do
	:: d_step { nempty(link) ->
		link ? message;
		if
		:: message == ANSWER -> reading = false; valid = valid || !overtaken; stale = valid && answerStale
		:: message == CARRYING || message == INVALIDATION -> valid = false; stale = false; overtaken = true; acked = true
		:: else
		fi;
		if
		:: message == RENEWAL || message == CARRYING -> renewing = false; leaseLeft = (renewalLeft > leaseLeft -> renewalLeft : leaseLeft); renewalLeft = 0
		:: else
		fi;
		message = 0
	}
	od
}

active proctype time() {
end:	do :: d_step { leaseLeft = less(leaseLeft); renewalLeft = less(renewalLeft); granted = less(granted); awaited = less(awaited) } od
}

active proctype invariant() {
end:	d_step { stale && leaseLeft > 0 || parked && !marked -> assert(false) }
}
