package guard

import (
	"os"
	"os/signal"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Only a terminal's foreground group may read it, and the shell knows nothing
// of the command's group. So the holder does for the command what the shell does
// for the holder. An interactive command gets the terminal from the start. In a
// pipeline a neighbour such as a pager may need it, so there the command gets
// it only when the kernel has stopped it for trying.

// interactive reports whether stdin and stdout are both a terminal on which g is in the foreground.
func interactive(g group) bool {
	return foreground(syscall.Stdin) == g && foreground(syscall.Stdout) == g
}

// foreground returns the zero group unless fd is our controlling terminal.
func foreground(fd int) group {
	g, err := unix.IoctlGetInt(fd, unix.TIOCGPGRP)
	if err != nil {
		return 0
	}
	return group(g)
}

func ownGroup() group { return group(syscall.Getpgrp()) }

// A terminal is the descriptor of the controlling terminal, or noTerminal.
type terminal int

const noTerminal terminal = -1

// openTerminal must follow the guardian's start, which would inherit the ignored signal.
func openTerminal() terminal {
	fd, err := syscall.Open("/dev/tty", os.O_RDWR|syscall.O_CLOEXEC, 0)
	if err != nil {
		return noTerminal
	}
	signal.Ignore(syscall.SIGTTOU) // or taking the terminal back would stop us
	return terminal(fd)
}

func (t terminal) close() {
	if t != noTerminal {
		_ = syscall.Close(int(t))
	}
}

// pass moves the foreground, if from has it, and reports whether it did.
func (t terminal) pass(from, to group) bool {
	return from != 0 && to != 0 && foreground(int(t)) == from && unix.IoctlSetPointerInt(int(t), unix.TIOCSPGRP, int(to)) == nil
}

func (t terminal) lend(to group) bool      { return t.pass(ownGroup(), to) }
func (t terminal) reclaim(from group) bool { return t.pass(from, ownGroup()) }

// reclaimTerminal takes the terminal from whichever of the job's groups has it or
// died with it, and returns that group. An interactive shell gives it to groups of its own.
func (h *holder) reclaimTerminal() group {
	g := foreground(int(h.tty))
	if g == 0 || g == ownGroup() {
		return 0
	}
	if (g == h.group || g.empty() || h.job.groups()[g] != nil) && h.tty.reclaim(g) {
		return g
	}
	return 0
}

// followStop makes a stop of the command look to the shell like a stop of our job.
func (h *holder) followStop(sig syscall.Signal) {
	wantsTerminal := h.tty != noTerminal && (sig == syscall.SIGTTIN || sig == syscall.SIGTTOU)
	switch {
	case wantsTerminal && h.tty.lend(h.group):
	case wantsTerminal:
		suspend(syscall.SIGTTIN)
		h.tty.lend(h.group)
	case h.tty.reclaim(h.group): // ^Z
		suspend(syscall.SIGTSTP)
		h.tty.lend(h.group)
	default:
		return // whoever stopped it will continue it
	}
	h.send(directive{Signal: syscall.SIGCONT})
}

// suspend stops our job until the shell continues it. If there is no shell to
// do so, the kernel discards the signal, and no SIGCONT would ever tell us.
func suspend(sig syscall.Signal) {
	ownGroup().signal(sig)
	time.Sleep(100 * time.Millisecond) // the stop may reach this thread after kill returns
}
