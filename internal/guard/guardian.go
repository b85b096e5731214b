package guard

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"
)

// The statuses that shells give to a command that never ran.
const (
	statusCannotRun = 126
	statusNotFound  = 127
)

// recheck is the longest that the guardian sleeps. Go's timers do not count
// time that the machine spends suspended, and anybody may continue a stopped group.
const recheck = 50 * time.Millisecond

// Guardian is the main function of the process that [Run] starts. It returns
// when the command's process group is gone.
func Guardian(args []string) error {
	if len(args) < 2 {
		return errors.New("the guardian is started by bastion lock, not by hand")
	}
	fd, err := strconv.Atoi(args[0])
	if err != nil {
		return fmt.Errorf("the guardian is started by bastion lock, not by hand: %w", err)
	}
	CatchSignals()         // and drop them: a signal to every bastion process reaches the command through the holder
	runtime.LockOSThread() // the command is tethered to the thread that starts it

	g := &guardian{link: openLink(fd)}
	g.link.send(g.run(args[1:]))
	return nil
}

type guardian struct {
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
	if err := g.start(argv); err != nil {
		if errors.Is(err, exec.ErrNotFound) || errors.Is(err, fs.ErrNotExist) {
			return report{Status: statusNotFound, Failure: err.Error()}
		}
		return report{Status: statusCannotRun, Failure: err.Error()}
	}
	g.link.send(report{Started: g.group})

	status := g.watch(orders)
	g.group.exterminate()
	return report{Status: status}
}

func (g *guardian) start(argv []string) error {
	cmd := exec.Command(argv[0], argv[1:]...)
	if errors.Is(cmd.Err, exec.ErrDot) {
		cmd.Err = nil // the user's PATH asks for it, and a shell would obey
	}
	cmd.Stdin, cmd.Stdout, cmd.Stderr = os.Stdin, os.Stdout, os.Stderr
	holders, err := syscall.Getpgid(os.Getppid())
	if err != nil {
		return err
	}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Foreground: interactive(group(holders)), Ctty: syscall.Stdin}
	if err := tether(cmd); err != nil {
		return err
	}
	g.group = group(cmd.Process.Pid)
	return nil
}

// watch obeys orders and the clock until the command itself has ended.
func (g *guardian) watch(orders <-chan order) int {
	exited := make(chan int, 1)
	go func() { exited <- g.reap() }()
	for {
		select {
		case status := <-exited:
			return status
		case <-time.After(g.enforce()):
		case o, ok := <-orders:
			switch {
			case !ok:
				g.group.signal(syscall.SIGKILL)
				return <-exited
			case o.Signal == syscall.SIGCONT:
				g.paused.Store(true) // enforce continues it, if it may run
			case o.Signal != 0:
				g.group.signal(o.Signal)
			default:
				g.until = o.Until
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
