package guard

// A job without a cgroup is paused only when a step of the wall clock has used up its time. If the step merely mended
// that clock, the lock is safe whatever the job does. If the machine had stood still, the pause stands in for a kill.
// Anybody can undo a SIGSTOP, so a job that is found running again is killed after all.

import (
	"slices"
	"syscall"
)

// A pause is the processes that we have sent SIGSTOP.
type pause struct {
	order []*pausedProcess // parents first
	byPID map[int]*pausedProcess
}

type pausedProcess struct {
	pid        int
	started    uint64
	hasStopped bool // it has been seen so
}

// keep stops whatever runs in the job. It reports false if any of that cannot be stopped, or has been continued.
// The guardian of a nested lock is left running, as by freeze.
func (s *pause) keep(job *tree) (holds bool) {
	wasContinued := false
	done, refused := job.converge(stopPasses, func(p, _ *process) (acted bool, err error) {
		if !p.alive() || p.isGuardian() {
			return false, nil
		}
		known := s.byPID[p.pid]
		isNew := known == nil || known.started != p.started
		switch {
		case p.state == 0: // it has just ended, or /proc hides it and so its children
			return true, nil
		case p.state == 'T' && isNew: // whoever stopped it will continue it
			return false, nil
		case p.state == 'T':
			known.hasStopped = true
			return false, nil
		case isNew:
			s.add(p)
		case known.hasStopped && !p.exiting:
			wasContinued = true
		}
		// One that is in a system call or awaits a processor may be long in stopping, but runs none of its own code meanwhile.
		return isNew, syscall.Kill(p.pid, syscall.SIGSTOP)
	})
	return done && len(refused) == 0 && !wasContinued
}

func (s *pause) add(p *process) {
	if s.byPID == nil {
		s.byPID = map[int]*pausedProcess{}
	}
	paused := &pausedProcess{pid: p.pid, started: p.started}
	s.byPID[p.pid] = paused
	s.order = append(s.order, paused)
}

// end continues children before their parents, so that a shell with job control sees no stop.
func (s *pause) end() {
	for _, p := range slices.Backward(s.order) {
		if now := readProcess(p.pid); now.started == p.started || now.unread {
			_ = syscall.Kill(p.pid, syscall.SIGCONT) // it fails only if the process has gone
		}
	}
}
