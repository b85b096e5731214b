package guard

// A command whose input or output is redirected does not have the terminal, so ^Z stops only the holder.
// The guardian sees that, and passes on the stop and then its end. If the holder caught the signal instead,
// it could miss its own SIGCONT: see journal/bugs/lock-kept-a-stop-from-its-job.md. No promise rests on this file.

import (
	"os"
	"syscall"
)

// A suspension is how far the guardian has passed on a stop of the holder.
type suspension struct {
	isPassedOn bool // the job has been sent SIGTSTP, and not yet SIGCONT
	isAwaited  bool // the command has not yet been seen to stop for that

	// stragglers are the command's descendants that had not stopped when the job was continued.
	// One that handles SIGTSTP may stop itself later, and no wait of ours would show that.
	stragglers []int
}

// followHolder stops and continues the job as its holder is.
func (g *guardian) followHolder() {
	switch holderIsStopped := isSuspended(os.Getppid()); {
	case !holderIsStopped && g.suspension.isPassedOn:
		g.suspension.isPassedOn = false
		g.suspension.stragglers = g.job.unstoppedIn(g.group)
		g.forwardSignal(syscall.SIGCONT)
	case !holderIsStopped:
		g.continueStragglers()
	case g.suspension.isPassedOn:
	case g.launched != nil || g.outcome != nil: // there is no command
	case isSuspended(int(g.group)): // it is the holder that has followed
	default:
		g.suspension = suspension{isPassedOn: true, isAwaited: true}
		g.group.signal(syscall.SIGTSTP)
	}
}

// continueStragglers undoes the first stop of each, which may have been that of its whole group.
func (g *guardian) continueStragglers() {
	var running []int
	anyHasStopped := false
	for _, pid := range g.suspension.stragglers {
		switch in, err := syscall.Getpgid(pid); {
		case err != nil || group(in) != g.group:
		case isSuspended(pid):
			anyHasStopped = true
		default:
			running = append(running, pid)
		}
	}
	g.suspension.stragglers = running
	if anyHasStopped {
		g.group.signal(syscall.SIGCONT)
	}
}

// commandStopped reports a stop, unless we asked for it.
func (g *guardian) commandStopped(sig syscall.Signal) {
	if !g.suspension.isAwaited {
		g.report(report{Stopped: sig})
		return
	}
	g.suspension.isAwaited = false
	if !g.suspension.isPassedOn {
		g.group.signal(syscall.SIGCONT) // it handled the signal, and stopped too late for the first
	}
}
