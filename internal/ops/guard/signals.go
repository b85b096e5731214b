package guard

import (
	"errors"
	"os"
	"os/signal"
	"syscall"
)

// CatchSignals diverts the signals that are meant for the command. If SIGHUP or SIGINT was
// ignored when we started, as under nohup, it stays so for the command too. The others do not:
// Go's runtime has handled them since before main, and does not tell that they were ignored.
//
// It also makes a write to a closed stderr fail, where SIGPIPE would end this process and the job with it.
func CatchSignals() <-chan os.Signal {
	meant := []os.Signal{syscall.SIGHUP, syscall.SIGINT, syscall.SIGQUIT, syscall.SIGTERM, syscall.SIGUSR1, syscall.SIGUSR2}
	caught := make(chan os.Signal, len(meant))
	for _, sig := range meant {
		if !signal.Ignored(sig) {
			signal.Notify(caught, sig)
		}
	}
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) // the command would inherit an ignored one
	if forwarded := signalsFromParent(); forwarded != nil {
		return forwarded // and drop our own, or one that was sent to the process group would come twice
	}
	return caught
}

// SignalStatus is the exit status that shells give to a process that sig ended.
func SignalStatus(sig syscall.Signal) int { return 128 + int(sig) }

// A group is a process group. The zero group has no members.
type group int

func (g group) signal(sig syscall.Signal) {
	if g != 0 {
		_ = syscall.Kill(-int(g), sig) // fails only if nobody is left whom we may signal
	}
}

func (g group) empty() bool { return !exists(-int(g)) }

// exists takes a process's number or, as kill(2) does, the negative of a group's.
func exists(pid int) bool { return !errors.Is(syscall.Kill(pid, 0), syscall.ESRCH) }
