package guard

// This file has the guardian's rules for when the job runs, is frozen, and is killed.

import (
	"fmt"
	"time"
)

// stopPasses bounds the walks of one attempt to freeze or kill a job.
const stopPasses = 100

// enforce lets the job run, freezes it or kills it, and returns how soon to do so again.
// The watchdog is armed from before the job runs until it is known to be frozen or dead.
func (g *guardian) enforce() time.Duration {
	began := now()
	switch {
	case g.killedFor != "":
		g.killJob(g.killedFor) // what we may not kill can start processes that we may
	case began < g.lease.StopAt:
		g.keepRunning()
		return min(g.lease.StopAt-now(), recheck)
	case !g.running: // the launcher does no harm, and can wait for a renewal
	case g.cgroup == noCgroup && began < g.lease.KillAt: // mutant:L3-pause
		g.keepPaused()
	case g.cgroup == noCgroup:
		g.killJob("the lease was not renewed in time, so the command was killed")
	default:
		g.keepFrozen()
	}
	return max(recheck, now()-began)
}

func (g *guardian) keepRunning() {
	if g.launchOrder == nil {
		return
	}
	g.watchdog.arm(g.lease.End) // mutant:L3-enforce
	if g.frozen {
		g.frozen = !g.job.thaw()
	}
	if g.pause != nil {
		g.pause.end()
		g.pause = nil
		g.report(report{Resumed: true})
	}
	if !g.running {
		g.running = true
		_ = g.launcher.send(g.launchOrder) // its death shows when it is reaped
	}
}

func (g *guardian) keepFrozen() {
	g.frozen = true
	switch done, escaped := g.job.freeze(); {
	case escaped != 0: // mutant:L3-escaped
		g.killJob(escapeReason(escaped))
	case done:
		g.watchdog.disarm()
	}
}

func (g *guardian) keepPaused() {
	isFirst := g.pause == nil
	if isFirst {
		g.pause = &pause{}
		g.awaitsOwnStop = !isSuspended(int(g.group))
	}
	if !g.pause.keep(g.job) { // mutant:L3-continued
		g.killJob("the wall clock was stepped forward, the cell did not answer, and the command could not be kept paused, so it was killed")
		return
	}
	g.watchdog.arm(g.lease.DeadBy)
	if isFirst {
		g.report(report{Paused: true})
	}
}

func escapeReason(pid int) string {
	return fmt.Sprintf("process %d has left the job's cgroup or is hidden in /proc, so the job could not be frozen, and was killed", pid)
}

// killJob leaves the guardian waiting for any process that it may not kill, since the lock may yet be saved for that one.
func (g *guardian) killJob(reason string) {
	first := g.killedFor == ""
	g.killedFor = reason
	survivors := g.job.kill()
	g.watchdog.disarm()
	if first && len(survivors) > 0 {
		g.killedFor = "the job could not be stopped, and ran while the lock was in doubt"
		g.report(report{Unstoppable: survivors})
	}
}

// whyUnprotected returns the empty string if the job, which has just ended, did so under the lock.
func (g *guardian) whyUnprotected() string {
	switch {
	case g.killedFor != "":
		return g.killedFor
	case now() >= g.lease.End && g.outcome.Signal == 0:
		return "the job ended while the lock was in doubt, so it may have run without it"
	}
	return ""
}
