package cell

import (
	"os"
	"os/exec"
	"runtime"
	"syscall"
)

// Command returns a command that the kernel kills when the thread that started
// it ends, as it does however this process ends. The terminal's signals do not
// reach it.
func Command(argv []string) *exec.Cmd {
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Env = append(os.Environ(), "BASTION_ALLOW_NO_JOURNAL=true") // the lab's data is only for trials
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	return cmd
}

// Spawn starts a Command from a thread that lives exactly as long as it does,
// and returns a channel for the result of waiting for it. If prepare is not
// nil it runs on that thread first, to set up what the child is to inherit.
func Spawn(cmd *exec.Cmd, prepare func() error) (exited <-chan error, err error) {
	started, ended := make(chan error), make(chan error, 1)
	go func() {
		runtime.LockOSThread() // never unlocked, so the thread is never reused
		var err error
		if prepare != nil {
			err = prepare()
		}
		if err == nil {
			err = cmd.Start()
		}
		if started <- err; err == nil {
			ended <- cmd.Wait()
		}
	}()
	return ended, <-started
}
