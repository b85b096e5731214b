package guard

import "time"

// maxSlewPercent is how much slower than the session's clock the shared clock may run. A time daemon
// slews it, chrony by up to 8%, and the kernel has no timer on a clock that is not slewed.
const maxSlewPercent = 10

// A lease says how long the job may run, in readings of now. The zero lease has always run out.
type lease struct {
	StopAt time.Duration // the guardian begins to freeze or kill the job
	End    time.Duration // the job must be frozen or dead

	// These are StopAt and End as they were before steps of the wall clock brought them forward, or else zero.
	// A job without a cgroup is only paused until then, since the steps may have done no more than mend that clock.
	KillAt, DeadBy time.Duration
}

// maxMargin is the most time that the guardian is given to stop a job.
const maxMargin = time.Second

// keepingKill returns the lease with an earlier one's time of the kill, if that is later than its own.
func (l lease) keepingKill(earlier lease) lease {
	if deadBy := max(earlier.End, earlier.DeadBy); deadBy > l.End {
		l.KillAt = max(earlier.StopAt, earlier.KillAt)
		l.DeadBy = deadBy
	}
	return l
}

// afterStep allows for clocks that have stood still for as long as the wall clock has now been stepped (L2).
func (l lease) afterStep(now, by time.Duration) lease {
	return lease{StopAt: l.StopAt - by, End: min(l.End, max(l.End-by, now+maxMargin))}.keepingKill(l)
}

// newLease returns the deadlines for a lock that was sure not to move for left, when now was asked or later.
func newLease(asked, left time.Duration) *lease {
	end := asked + left*(100-maxSlewPercent)/100
	return &lease{StopAt: end - margin(left), End: end}
}

// margin is how long before its deadline the job is stopped: time for
// the guardian to be scheduled on a busy machine, and to reach every process.
func margin(left time.Duration) time.Duration {
	return min(max(left/4, 100*time.Millisecond), maxMargin)
}
