package guard

// This file has the guardian's rules for when the job runs, is stopped, and is killed.

import (
	"fmt"
	"os"
	"time"
)

const (
	// stopPasses bounds the walks of one attempt to stop or kill a job.
	stopPasses = 100
	// restopPasses is that bound once the job has been stopped. Somebody may continue it after each walk.
	restopPasses = 5
	// maxRestops is how often in one pause we stop a job that has been continued. The next time we kill it.
	maxRestops = 3
	// resumeWindow is how long after a pause we go on continuing parents. Programs such as script(1)
	// stop themselves when their child stops, and hear of that only once both have been continued.
	resumeWindow = time.Second
)

// A stopResult tells how an attempt to stop the job went.
type stopResult struct {
	stopped    bool  // none of the processes that we found can run any more, apart from those that refused
	wasRunning bool  // one of them had to be stopped
	refused    []int // we are not permitted to signal these
	hidden     int   // a process whose children we cannot find, if there is one
}

// A pauseRecord is what has happened since the guardian began to stop the job.
type pauseRecord struct {
	stopped     bool  // an attempt has succeeded
	restops     int   // the later attempts that found the job running again
	unstoppable []int // the processes that have run on
}

// enforce stops or continues the job, and returns how soon to do so again. The
// watchdog is armed from before the job continues until it is known to be stopped.
func (g *guardian) enforce() time.Duration {
	began := now()
	if began >= g.lease.StopAt {
		g.keepStopped()
		return max(recheck, now()-began)
	}
	g.watchdog.arm(g.lease.End) // mutant:L3-enforce
	g.keepRunning()
	return min(g.lease.StopAt-now(), recheck)
}

func (g *guardian) keepRunning() {
	switch {
	case g.paused:
		continued := g.job.resume()
		thawed := g.job.thaw()
		g.paused, g.pause, g.resumedAt = !continued || !thawed, pauseRecord{}, now()
	case now() < g.resumedAt+resumeWindow && !isStopped(os.Getppid()): // or an enclosing guardian is stopping the job
		g.job.resumeParents()
	}
}

func (g *guardian) keepStopped() {
	g.paused = true
	passes := stopPasses
	if g.pause.stopped {
		passes = restopPasses
	}
	result := g.job.stop(passes)
	if g.pause.stopped && result.wasRunning {
		g.pause.restops++ // mutant:L3-keepStopped
	}
	switch {
	case result.hidden != 0:
		g.killJob(fmt.Sprintf("/proc hides process %d and its children, so the job was killed when the lock came into doubt", result.hidden))
	case g.pause.restops > maxRestops:
		g.killJob("the job kept being continued while the lock was in doubt, so it was killed")
	case result.stopped:
		g.pause.stopped = true
		g.watchdog.disarm()
	}
	if len(result.refused) > 0 && g.pause.unstoppable == nil {
		g.pause.unstoppable = result.refused
		g.report(report{Unstoppable: result.refused})
	}
}

func (g *guardian) killJob(reason string) {
	g.killedFor = reason
	g.job.kill()
}

// whyUnprotected returns the empty string if the job, which has just ended, did so under the lock.
func (g *guardian) whyUnprotected() string {
	switch {
	case g.killedFor != "":
		return g.killedFor
	case g.pause.unstoppable != nil:
		return "the job could not be stopped, and ended while the lock was in doubt"
	case now() >= g.lease.End && g.outcome.Signal == 0:
		return "the job ended while the lock was in doubt, so it may have run without it"
	}
	return ""
}
