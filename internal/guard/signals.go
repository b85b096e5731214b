package guard

import (
	"errors"
	"os"
	"os/signal"
	"syscall"
)

// CatchSignals diverts the signals that are meant for the command. One that was
// ignored when we started, as under nohup, stays so for the command too.
func CatchSignals() <-chan os.Signal {
	meant := []os.Signal{syscall.SIGHUP, syscall.SIGINT, syscall.SIGQUIT, syscall.SIGTERM, syscall.SIGUSR1, syscall.SIGUSR2}
	caught := make(chan os.Signal, len(meant))
	for _, sig := range meant {
		if !signal.Ignored(sig) {
			signal.Notify(caught, sig)
		}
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

// exterminate kills the group, and waits for those members that are our
// children. On Linux that is all of them, since we adopt the orphans.
func (g group) exterminate() {
	g.signal(syscall.SIGKILL)
	for {
		if _, err := syscall.Wait4(-int(g), nil, 0, nil); err != nil && !errors.Is(err, syscall.EINTR) {
			return
		}
	}
}
