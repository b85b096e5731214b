/*
 * Caching (C1 to C6, F1) in a master whose stages run side by side, as journal/stages.md designs it.
 * cache.pml takes each of a master's steps as atomic. Here they are cut at every lock, and threads may stop anywhere for any time.
 *
 * There is one name and one client. Two shards each bring a change, a third answers the client's reads, and a fourth renews it.
 * The applier installs committed entries in order, while no shard is in the middle of a read. Any message may be lost or late.
 * Clocks are perfect. cache.pml has watches, the numbers of interests, and messages that outlive their master.
 */

#define LEASE 2       /* the cache lease, in steps of time */
#ifndef LOCKS
#define LOCKS 1       /* with 0 a lease has no lock: a change registers and then reads it, and a renewal extends it and then looks */
#endif
#ifndef BREAK
#define BREAK Nothing
#endif

/* The rules that -DBREAK can break. */
mtype = {
	Nothing,
	ListThenMark,       /* a name is marked as pending only after its cachers have been told */
	JoinUnopened,       /* an invalidation counts as open only once a cacher is registered, so a second change goes ahead */
	ReadThenRegister,   /* a change reads the lease, and registers later */
	LookThenExtend,     /* a renewal sees what is owed, and extends the lease later */
	ReadSpansInstall,   /* a read lets go of the state before it has looked at the pending names */
	EndAtCommit,        /* a name is pending only until its change is committed */
	NoRedo,             /* a change that was not invalidated takes effect though somebody has an interest */
	InterestOfProposal, /* that is judged when the change is proposed */
	StalePlan,          /* or from the state before the last entry was installed */
	LeaveBeforeInstall, /* a read gets leave to cache once its interest is in the log */
	ReadAheadOfIndex,   /* a listing is made while the index of children trails the state */
	ServeBehind         /* a new master answers while its applier has committed entries left */
};
#define broken(rule) (BREAK == rule)

#define less(a) ((a) > 0 -> (a) - 1 : 0)

/* The client, and its one read. */
#define NONE 0
#define SENT 1
#define LOOKED_UP 2
#define ANSWERED 3
bool valid, stale, forgetting;
byte leaseLeft;
byte call;
bool answerStale, leave, overtaken;

/* On their way: a renewal with what is left of its lease, and an acknowledgement of the present invalidation. */
byte renewalLeft;
bool renewalCarries, acked;

/* The state. */
bool interest, interestBefore, indexBehind, applierBehind;

/* The log. An entry is one of these, or the number of a shard whose change it has. */
#define GAIN 2
#define LOSS 3
chan log = [4] of { byte };
bool gaining;

/* The name's pending write, and the client's lease. */
byte pending, awaited, granted;
bool listing, owed;

/* The renewal that is being made. */
bool renewing, sawOwed;
byte renewingLeft;

/* Each shard's change. */
#define IDLE 0
#define LISTING 1
#define REGISTERING 2
#define HALF_REGISTERED 3
#define UNMARKED 4
#define WAITING 5
#define LOGGED 6
#define INSTALLED 7
typedef Change {
	byte phase;
	bool marked, invalidated, sawInterest;
	byte sawLease
};
Change change[2];

inline forget(k) {
	pending = pending - change[k].marked;
	change[k].phase = IDLE; change[k].marked = false; change[k].invalidated = false; change[k].sawInterest = false; change[k].sawLease = 0
}

inline register() { owed = true; acked = false }

inline listed(k) {
	listing = false; change[k].sawLease = 0;
	change[k].phase = (change[k].marked -> WAITING : UNMARKED)
}

/* The client drops the name. Only an invalidation that is still owed is worth acknowledging. */
inline hear(isPresent) { valid = false; stale = false; overtaken = call != NONE; acked = acked || isPresent }

inline write() { stale = valid; answerStale = call >= LOOKED_UP; indexBehind = true }

active [2] proctype changes() {
	byte k = _pid;
	do
	/* The shard guesses that nobody has an interest. It may be wrong: the state decides. */
	:: d_step { change[k].phase == IDLE -> change[k].sawInterest = interest && broken(InterestOfProposal); change[k].phase = LOGGED; log ! k }
	:: d_step { change[k].phase == IDLE && !(listing && broken(ListThenMark)) -> /* under the lock of the name's stripe */
		change[k].invalidated = true;
		change[k].phase = (pending == 0 -> LISTING : WAITING);
		listing = listing || pending == 0;
		change[k].marked = pending > 0 || !broken(ListThenMark);
		pending = pending + change[k].marked
	}
	:: d_step { change[k].phase == LISTING -> if :: interest -> change[k].phase = REGISTERING :: else -> listed(k) fi }
	:: d_step { change[k].phase == REGISTERING ->
		if
		:: broken(ReadThenRegister) -> change[k].sawLease = granted; change[k].phase = HALF_REGISTERED
		:: !broken(ReadThenRegister) && !LOCKS -> register(); change[k].phase = HALF_REGISTERED
		:: else -> register(); awaited = granted; listed(k)
		fi
	}
	:: d_step { change[k].phase == HALF_REGISTERED ->
		if
		:: broken(ReadThenRegister) -> register(); awaited = change[k].sawLease
		:: else -> awaited = (owed -> granted : 0)
		fi;
		listed(k)
	}
	:: d_step { change[k].phase == UNMARKED -> change[k].marked = true; pending++; change[k].phase = WAITING }
	:: d_step { change[k].phase == WAITING && awaited == 0 && (!listing || broken(JoinUnopened)) -> change[k].phase = LOGGED; log ! k }
	:: d_step { change[k].phase == LOGGED && change[k].marked && broken(EndAtCommit) -> change[k].marked = false; pending-- }
	:: d_step { change[k].phase == INSTALLED -> forget(k) } /* the shard has its outcome */
	od
}

#define judgedInterest(k) (broken(NoRedo) -> false : (broken(InterestOfProposal) -> change[k].sawInterest : (broken(StalePlan) -> interestBefore : interest)))

active proctype applier() {
	byte entry;
	do
	:: d_step { len(log) > 0 && (call != LOOKED_UP || broken(ReadSpansInstall)) ->
		log ? entry;
		if
		:: entry < GAIN ->
			if
			:: change[entry].invalidated || !judgedInterest(entry) -> write()
			:: else /* it is redone, with an invalidation */
			fi;
			change[entry].phase = INSTALLED
		:: else
		fi;
		interestBefore = interest && broken(StalePlan);
		if
		:: entry == GAIN -> interest = true; gaining = false
		:: entry == LOSS -> interest = false; forgetting = false
		:: else
		fi;
		entry = 0
	}
	:: d_step { indexBehind = false }
	:: d_step { applierBehind = false }
	od
}

active proctype reads() {
	do
	:: d_step { call == SENT && !interest && !gaining -> gaining = true; log ! GAIN }
	:: d_step { call == SENT && (!indexBehind || broken(ReadAheadOfIndex)) && (!applierBehind || broken(ServeBehind)) ->
		call = LOOKED_UP; answerStale = indexBehind || applierBehind;
		leave = interest || gaining && broken(LeaveBeforeInstall)
	}
	:: d_step { call == LOOKED_UP -> call = ANSWERED; leave = leave && pending == 0 }
	:: d_step { call == LOOKED_UP -> call = ANSWERED; leave = false } /* as for a first read, for any reason */
	od
}

active proctype renewals() {
	do
	:: d_step { LOCKS && !broken(LookThenExtend) -> granted = LEASE; renewalLeft = LEASE; renewalCarries = owed }
	:: d_step { !renewing && (!LOCKS || broken(LookThenExtend)) ->
		renewing = true; renewingLeft = LEASE;
		if
		:: broken(LookThenExtend) -> sawOwed = owed
		:: else -> granted = LEASE
		fi
	}
	:: d_step { renewing ->
		if
		:: broken(LookThenExtend) -> granted = LEASE
		:: else -> sawOwed = owed
		fi;
		renewalLeft = renewingLeft; renewalCarries = sawOwed;
		renewing = false; renewingLeft = 0; sawOwed = false
	}
	:: d_step { acked -> acked = false; owed = false; awaited = 0 }
	od
}

active proctype client() {
	do
	:: d_step { call == NONE && !forgetting && !(valid && leaseLeft > 0) -> call = SENT }
	:: d_step { call == ANSWERED ->
		if
		:: leave && !overtaken -> valid = true; stale = answerStale
		:: else
		fi;
		call = NONE; answerStale = false; leave = false; overtaken = false
	}
	:: d_step { call == NONE && interest && !forgetting && !gaining -> valid = false; stale = false; forgetting = true; log ! LOSS }
	:: d_step { hear(owed) }
	:: d_step { acked = false }
	/* The acknowledgement of what a renewal carries is left out, since the one above can stand for it. */
	:: d_step { renewalLeft > 0 ->
		if
		:: renewalCarries -> hear(false)
		:: else
		fi;
		leaseLeft = renewalLeft; renewalLeft = 0; renewalCarries = false
	}
	od
}

active proctype world() {
	do
	:: d_step {
		leaseLeft = less(leaseLeft); renewalLeft = less(renewalLeft); renewingLeft = less(renewingLeft);
		renewalCarries = renewalCarries && renewalLeft > 0;
		granted = less(granted); awaited = less(awaited);
		change[0].sawLease = less(change[0].sawLease); change[1].sawLease = less(change[1].sawLease)
	}
	/* A failover, to a replica whose state may lack a write that was acknowledged. What is still owed stands for the distrust of C6. */
	:: d_step { len(log) == 0 && call != LOOKED_UP ->
		forget(0); forget(1);
		listing = false; awaited = 0; acked = false; granted = LEASE;
		renewing = false; renewingLeft = 0; sawOwed = false;
		applierBehind = true
	}
	:: assert(!(valid && stale && leaseLeft > 0)) /* P4 */
	od
}
