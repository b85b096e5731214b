/*
 * When a job of bastion lock may run, as in internal/ops/guard and cmd/bastion/holding.go.
 *
 * There is one grant, and a rival that takes the lock as soon as the cell lets it. Renewals and the holder's
 * directives take any time, or are lost, so the holder may be frozen anywhere. Some watcher acts at the deadline.
 * Clocks are perfect, and only remainders are kept, so a run may last for ever.
 */

#define LEASE 3
#define GRACE 4     /* and the longest lock-delay */
#ifndef BREAK
#define BREAK Nothing
#endif

/* The rules that -DBREAK can break. */
mtype = {
	Nothing,
	FollowsGrace,      /* a job without a cgroup runs through the grace period */
	DelayAfterGrant,   /* the default lock-delay is worked out again once the job has been denied its cgroup */
	PausesBySignal,    /* at the deadline such a job is only stopped */
	CountsFromArrival, /* the guardian is told how long is left, and not until when */
	ClosesFirst,       /* a holder that gives up closes its session before the job is dead */
	EvictSkipsDelay,   /* an eviction has no lock-delay */
	RestoreSkipsDelay, /* a restored cell waits only for leases */
	NeverRunsOn        /* not a rule: this fails if a job can run on after its session has expired */
};
#define broken(rule) (BREAK == rule)
#define countDown(left) left = (left > 0 -> left - 1 : 0)
#define defaultDelay(frozenInstead) (frozenInstead -> 0 : GRACE)

/* The cell. */
byte recorded;          /* the grant's lock-delay */
byte leaseLeft = LEASE;
byte delayLeft;
bool evicted, ended;

/* What is left of the lease that a renewal on its way gives, and of the time that a directive on its way allows. */
byte renewal, directive;

/* The holder's machine. */
bool cgroup;
byte overrun;           /* how long past the lease the job may run */
byte allowed;           /* the guardian's deadline */
bool paused, dead;

active proctype world() {
	bool expectsCgroup;
	if :: expectsCgroup = true :: skip fi;
	if :: cgroup = true :: skip fi;
	if :: recorded = defaultDelay(expectsCgroup) :: recorded = 0 :: recorded = 2 fi;
	if
	:: cgroup
	:: !cgroup && broken(FollowsGrace) -> overrun = GRACE
	:: !cgroup && broken(DelayAfterGrant) && recorded == defaultDelay(expectsCgroup) -> overrun = defaultDelay(cgroup)
	:: else -> overrun = recorded
	fi;
	allowed = LEASE + overrun;

	do
	:: d_step { /* time */
		countDown(leaseLeft);
		countDown(delayLeft);
		countDown(renewal);
		countDown(allowed);
		if :: broken(CountsFromArrival) :: else -> countDown(directive) fi;
		if
		:: allowed == 0 && (cgroup || broken(PausesBySignal)) -> paused = true
		:: allowed == 0 && !cgroup && !broken(PausesBySignal) -> dead = true
		:: else
		fi
	}
	:: d_step { !ended && !evicted -> leaseLeft = LEASE; renewal = LEASE }
	:: d_step { renewal > 0 -> directive = renewal + overrun }
	:: d_step { directive > 0 -> allowed = directive; directive = 0; paused = false }
	:: d_step { paused && !cgroup -> paused = false } /* anybody's SIGCONT */
	:: dead = true /* the job ends, or the holder hears of the expiry and kills it */
	:: d_step { !ended && (dead || broken(ClosesFirst)) -> ended = true }

	:: evicted = true
	:: d_step { !ended && leaseLeft == 0 -> ended = true; delayLeft = (evicted && broken(EvictSkipsDelay) -> 0 : recorded) }
	:: d_step { !ended -> leaseLeft = LEASE + GRACE } /* a failover */
	:: d_step { /* a restore, from a backup that may not have the grant */
		!ended || delayLeft > 0 ->
		ended = true;
		delayLeft = LEASE + (broken(RestoreSkipsDelay) -> 0 : GRACE)
	}

	:: d_step { ended && (delayLeft == 0 || broken(NeverRunsOn)) -> assert(dead || paused) } /* the rival has the lock */
	od
}
