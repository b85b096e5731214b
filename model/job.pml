/*
 * When a job of bastion lock may run, as in internal/ops/guard and cmd/bastion/holding.go.
 *
 * There is one grant, and a rival that takes the lock as soon as the cell lets it. Renewals and the holder's
 * directives take any time, or are lost, so the holder may be frozen anywhere. Some watcher acts at the deadline.
 * Only remainders are kept, so a run may last for ever.
 *
 * Clocks are perfect, but the holder's machine may stand still with all of them, and has its wall clock stepped as it
 * wakes. A step may also only mend the wall clock. The machine cannot tell which it was.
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
	IgnoresSteps,      /* a step does not come off the job's time */
	StepKills,         /* a job whose time a step has used up is killed, and not paused */
	IgnoresContinue,   /* such a job is left alone if somebody continues it */
	NeverRunsOn        /* not a rule: this fails if a job can run on after its session has expired */
};
#define broken(rule) (BREAK == rule)
#define countDown(left) left = (left > 0 -> left - 1 : 0)
#define less(left, by) (left > by -> left - by : 0)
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
byte unstepped;         /* what that would be, had there been no step */
byte stoodStill;        /* for how long, if the machine is not running */
bool paused, dead;

inline enforce() {
	if
	:: allowed > 0
	:: allowed == 0 && (cgroup || broken(PausesBySignal)) -> paused = true
	:: allowed == 0 && !cgroup && !broken(PausesBySignal) ->
		if
		:: unstepped > 0 && !broken(StepKills) -> paused = true
		:: else -> assert(dead || unstepped == 0); dead = true /* no step kills a job */
		fi
	fi
}

inline step(by) {
	renewal = less(renewal, by);
	directive = less(directive, by);
	if :: broken(IgnoresSteps) :: else -> allowed = less(allowed, by) fi;
	enforce()
}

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
	unstepped = allowed;

	do
	:: d_step { /* time */
		stoodStill == 0 ->
		countDown(leaseLeft);
		countDown(delayLeft);
		countDown(renewal);
		countDown(allowed);
		countDown(unstepped);
		if :: broken(CountsFromArrival) :: else -> countDown(directive) fi;
		enforce()
	}
	:: d_step { /* time, for the cell alone */
		countDown(leaseLeft);
		countDown(delayLeft);
		stoodStill = (stoodStill < LEASE + GRACE -> stoodStill + 1 : stoodStill)
	}
	:: d_step { stoodStill > 0 -> step(stoodStill); stoodStill = 0 }
	:: d_step { stoodStill == 0 -> step(1) } /* the wall clock is mended */

	:: d_step { stoodStill == 0 && !ended && !evicted -> leaseLeft = LEASE; renewal = LEASE }
	:: d_step { stoodStill == 0 && renewal > 0 -> directive = renewal + overrun }
	:: d_step {
		stoodStill == 0 && directive > 0 ->
		allowed = directive;
		unstepped = (unstepped > directive -> unstepped : directive);
		directive = 0;
		paused = false
	}
	:: d_step { /* anybody's SIGCONT */
		stoodStill == 0 && paused && !cgroup ->
		paused = false;
		dead = dead || !broken(PausesBySignal) && !broken(IgnoresContinue)
	}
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

	:: d_step { ended && (delayLeft == 0 || broken(NeverRunsOn)) -> assert(dead || paused || stoodStill > 0) } /* the rival has the lock */
	od
}
