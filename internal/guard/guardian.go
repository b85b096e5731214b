package guard

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"
)

// recheck is the longest that the guardian sleeps. Go's timers do not count
// time that the machine spends suspended, and anybody may continue a stopped group.
const recheck = 50 * time.Millisecond

// Guardian is the main function of the process that [Run] starts. It returns
// when the command's process group is gone.
func Guardian(args []string) error {
	self := os.Args[:len(os.Args)-len(args)]
	launcher := len(args) > 0 && args[0] == launchWord
	if launcher {
		args = args[1:]
	}
	if len(args) < 2 {
		return errors.New("the guardian is started by bastion lock, not by hand")
	}
	fd, err := strconv.Atoi(args[0])
	if err != nil {
		return fmt.Errorf("the guardian is started by bastion lock, not by hand: %w", err)
	}
	runtime.LockOSThread() // a tether is between threads
	if launcher {
		launch(openLink(fd), args[1:])
		return nil
	}
	CatchSignals() // and drop them: a signal to every bastion process reaches the command through the holder
	g := &guardian{self: self, link: openLink(fd)}
	g.link.send(g.run(args[1:]))
	return nil
}

type guardian struct {
	self   []string // the command line that led to Guardian
	link   *link
	group  group
	until  time.Duration // the command may run while now() is below this
	paused atomic.Bool   // we have stopped the group, and owe it a SIGCONT
}

func (g *guardian) run(argv []string) report {
	orders := receive[order](g.link)
	for now() >= g.until {
		o, ok := <-orders
		switch {
		case !ok:
			return report{Status: SignalStatus(syscall.SIGKILL)}
		case o.Signal != 0:
			return report{Status: SignalStatus(o.Signal)}
		}
		g.until = o.Until
	}
	launcher, err := g.start(argv)
	if err != nil {
		return failure(err)
	}
	g.link.send(report{Started: g.group})
	launcher.send(order{})

	var failed report
	launched := make(chan struct{})
	go func() {
		defer close(launched)
		failed = <-receive[report](launcher) // an exec closes the link
	}()
	status := g.watch(orders, launched)
	g.group.exterminate()
	if <-launched; failed.Failure != "" {
		return failed
	}
	return report{Status: status}
}

// start makes the command's process, which waits for an order on the link (see launch).
func (g *guardian) start(argv []string) (*link, error) {
	holders, err := syscall.Getpgid(os.Getppid())
	if err != nil {
		return nil, err
	}
	ours, theirs, err := newLink()
	if err != nil {
		return nil, err
	}
	defer syscall.Close(theirs)
	cmd := exec.Command(g.self[0], slices.Concat(g.self[1:], []string{launchWord, strconv.Itoa(theirs)}, argv)...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = os.Stdin, os.Stdout, os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Foreground: interactive(group(holders)), Ctty: syscall.Stdin}
	if err := tether(cmd); err != nil {
		return nil, err
	}
	g.group = group(cmd.Process.Pid)
	return ours, nil
}

// watch obeys orders and the clock until the command itself has ended.
// Signals are held until launched is closed, or the launcher's runtime would swallow some.
func (g *guardian) watch(orders <-chan order, launched <-chan struct{}) int {
	var held []syscall.Signal // each once
	exited := make(chan int, 1)
	go func() { exited <- g.reap() }()
	for {
		select {
		case status := <-exited:
			return status
		case <-time.After(g.enforce()):
		case <-launched:
			launched = nil
			for _, sig := range held {
				g.group.signal(sig)
			}
		case o, ok := <-orders:
			switch {
			case !ok:
				g.group.signal(syscall.SIGKILL)
				return <-exited
			case o.Signal == syscall.SIGCONT:
				g.paused.Store(true) // enforce continues it, if it may run
			case o.Signal == 0:
				g.until = o.Until
			case launched == nil:
				g.group.signal(o.Signal)
			case !slices.Contains(held, o.Signal):
				held = append(held, o.Signal)
			}
		}
	}
}

// enforce stops or continues the group, and returns how soon to do so again.
// Nothing else ever continues it.
func (g *guardian) enforce() time.Duration {
	left := g.until - now()
	if left <= 0 {
		g.paused.Store(true)
		g.group.signal(syscall.SIGSTOP)
		return recheck
	}
	if g.paused.Load() {
		g.group.signal(syscall.SIGCONT)
		g.paused.Store(false)
	}
	return min(left, recheck)
}

// reap waits for the command to end, collecting adopted orphans meanwhile. It
// reports the stops that were not our doing.
func (g *guardian) reap() int {
	for {
		var ws syscall.WaitStatus
		pid, err := syscall.Wait4(-1, &ws, syscall.WUNTRACED, nil)
		switch {
		case errors.Is(err, syscall.EINTR):
		case err != nil:
			panic(fmt.Sprintf("guard: lost track of the command: %v", err))
		case pid != int(g.group):
		case ws.Exited():
			return ws.ExitStatus()
		case ws.Signaled():
			return SignalStatus(ws.Signal())
		case ws.Stopped() && (ws.StopSignal() != syscall.SIGSTOP || !g.paused.Load()):
			g.link.send(report{Stopped: ws.StopSignal()})
		}
	}
}
