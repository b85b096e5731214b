package guard

// The holder takes every process below it for a part of the job, since nothing reliable tells an orphan's origin. So
// nothing else may be below it. A process that has children from before its exec, such as the tee of
// `bastion lock ... > >(tee log)`, runs its own command line again as the holder, and only passes on signals and the status.

import (
	"fmt"
	"os"
	"runtime"
	"strconv"
	"syscall"
)

// signalsVariable gives a fresh holder the descriptor on which its parent sends signals.
const signalsVariable = "BASTION_LOCK_SIGNALS"

// Delegate runs this program's command line in a fresh process, if this one is unfit to call [Run], and returns its exit status.
// Call it before reading anything that can be read only once. It fails if no process here could guard a job.
func Delegate() (delegated bool, status int, err error) {
	if err := checkProc(); err != nil {
		return false, 0, cannotStop(err)
	}
	if !mayHaveBystanders() { // mutant:L3-bystanders
		return false, 0, nil
	}
	signals := CatchSignals()
	reserveThreads(parentThreads)
	runtime.LockOSThread() // the holder dies with the thread that started it
	holder, pid, err := startHolder()
	if err != nil {
		return false, 0, &StartError{statusCannotRun, fmt.Sprintf("starting the process that is to hold the lock: %v", err)}
	}
	go func() {
		for sig := range signals {
			_ = holder.send(sig) // its death shows when it is reaped
		}
	}()
	changes, _ := reap(group(pid))
	end := <-changes
	for end.Stopped() {
		end = <-changes
	}
	if !end.Signaled() {
		return true, end.ExitStatus(), nil
	}
	if end.Signal() == syscall.SIGINT {
		DieOfInterrupt()
	}
	return true, SignalStatus(end.Signal()), nil
}

// startHolder leaves the holder in our process group, so that a shell's job control reaches it.
func startHolder() (holder *link, pid int, err error) {
	ours, theirs, err := newLink()
	if err != nil {
		return nil, 0, err
	}
	defer syscall.Close(theirs)
	cmd := selfCommand(os.Args)
	cmd.Env = append(os.Environ(), signalsVariable+"="+strconv.Itoa(theirs))
	cmd.Stdin, cmd.Stdout, cmd.Stderr = os.Stdin, os.Stdout, os.Stderr
	cmd.SysProcAttr = dieWithParent()
	if err := cmd.Start(); err != nil {
		ours.close()
		return nil, 0, err
	}
	return ours, cmd.Process.Pid, nil
}

// signalsFromParent returns nil unless Delegate started this process.
func signalsFromParent() <-chan os.Signal {
	fd, err := strconv.Atoi(os.Getenv(signalsVariable))
	if err != nil {
		return nil
	}
	_ = os.Unsetenv(signalsVariable) // it cannot fail
	signals := make(chan os.Signal)
	sent := receive[syscall.Signal](openLink(fd))
	go func() {
		for sig := range sent {
			signals <- sig
		}
	}()
	return signals
}
