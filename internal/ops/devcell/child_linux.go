package devcell

import "syscall"

// childAttributes has the kernel kill a child when we die. A process group of
// its own keeps ^C from ending it before we know that we are stopping.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}
