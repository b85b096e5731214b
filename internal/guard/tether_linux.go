package guard

import (
	"errors"
	"os/exec"
	"syscall"

	"golang.org/x/sys/unix"
)

// sharedClock goes on counting while the machine is suspended (L2).
const sharedClock = unix.CLOCK_BOOTTIME

// tripwireFloor keeps the inherited descriptor clear of those that scripts redirect, if the limit allows.
func tripwireFloor() int {
	const usual = 100
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return usual
	}
	return int(min(usual, limit.Cur/2))
}

// tether starts cmd so that the kernel kills its group when this process dies.
//
// The parent-death signal reaches only the command itself. For its descendants
// there is a tripwire: they inherit the reading end of a pipe whose only writer
// is us, set to signal their group when it becomes readable, with SIGKILL in
// place of SIGIO. It holds as long as any of them keeps that descriptor.
func tether(cmd *exec.Cmd) error {
	if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err != nil {
		return err
	}
	var pipe [2]int // the writing end stays open until we die
	if err := unix.Pipe2(pipe[:], unix.O_CLOEXEC); err != nil {
		return err
	}
	defer unix.Close(pipe[0])
	wire, err := unix.FcntlInt(uintptr(pipe[0]), unix.F_DUPFD, tripwireFloor())
	if err != nil {
		return err
	}
	defer unix.Close(wire)
	set := func(what, value int) error {
		_, err := unix.FcntlInt(uintptr(wire), what, value)
		return err
	}

	cmd.SysProcAttr.Pdeathsig = syscall.SIGKILL
	if err := cmd.Start(); err != nil {
		return err
	}
	pid := cmd.Process.Pid
	err = errors.Join(set(unix.F_SETSIG, int(unix.SIGKILL)), set(unix.F_SETOWN, -pid), set(unix.F_SETFL, unix.O_ASYNC))
	if err != nil {
		group(pid).exterminate()
	}
	return err
}

// keepTether asks for the parent-death signal on this thread, which is the one
// that an exec leaves, and need not be the one that tether asked for.
func keepTether() error { return unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(unix.SIGKILL), 0, 0, 0) }
