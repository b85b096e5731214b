package guard

// A terminal sends ^C to its foreground group only. While that is the command's,
// a script that runs bastion lock would not hear of it, and would go on to its next
// step. This file makes the script see what it would have seen with no lock.

import (
	"io"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"time"
)

// statusTimedOut is how timeout(1) exits when its time is up. It has then signalled
// its whole process group, so a SIGINT there did not come from the terminal.
const statusTimedOut = 124

// An interruptListener is an idle process in the command's group, which dies if the group is sent SIGINT.
// The command's own status does not tell us that, since it may catch the signal.
type interruptListener struct {
	cmd   *exec.Cmd
	stdin io.Closer
}

// listenForInterrupt returns nil on a system that has no shell, and so no script to interrupt.
func listenForInterrupt(g group) *interruptListener {
	cmd := exec.Command("/bin/sh", "-c", `trap "" HUP QUIT TERM USR1 USR2; read line`)
	cmd.Env = []string{}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: int(g)}
	stdin, err := cmd.StdinPipe()
	if err != nil || cmd.Start() != nil {
		return nil
	}
	return &interruptListener{cmd, stdin}
}

// stop ends the listener, and reports whether SIGINT already had.
func (l *interruptListener) stop() bool {
	_ = l.stdin.Close()
	_ = l.cmd.Process.Signal(syscall.SIGCONT) // ^Z stops it with the rest of the group
	defer time.AfterFunc(time.Second, func() { _ = l.cmd.Process.Kill() }).Stop()
	_ = l.cmd.Wait()
	status := l.cmd.ProcessState.Sys().(syscall.WaitStatus)
	return status.Signaled() && status.Signal() == syscall.SIGINT
}

// PassOnInterrupt sends our own process group a ^C that only the job received,
// and ends this process if the job died of one. Call it once the lock is released.
func (r Result) PassOnInterrupt() {
	if r.missedSIGINT {
		ownGroup().signal(syscall.SIGINT) // CatchSignals takes our own copy
	}
	if r.interrupted {
		DieOfInterrupt()
	}
}

// DieOfInterrupt ends this process with SIGINT, if it can. An exit status of 130
// would not do: bash takes it to mean that the ^C was dealt with, and carries on.
func DieOfInterrupt() {
	if os.Getpid() == 1 {
		return // the first process of a container cannot die of its own signal
	}
	signal.Reset(syscall.SIGINT)
	_ = syscall.Kill(os.Getpid(), syscall.SIGINT)
	time.Sleep(time.Second) // another thread may be the one to take it
}
