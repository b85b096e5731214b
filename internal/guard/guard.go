// Package guard runs a command only while a session's lease protects it.
//
// The process that holds the lock cannot do this alone: it may be frozen or
// killed at any instruction. So there are three, each in its own process group:
//
//	holder ── orders ──> guardian ── parent of ──> command
//	(Run)  <─ reports ── (Guardian)
//
// The holder never says "run" or "stop". After each renewal it says "the
// command may run until T", on a clock that all processes of the machine share.
// An order that is late, or never comes, therefore errs on the safe side:
//
//   - Jeopardy, or a frozen holder: T passes and the guardian stops the group.
//     A later T continues it.
//   - The lock is lost, or the holder dies: the link closes and the guardian
//     kills the group.
//   - The guardian dies or is frozen: the holder signals the group itself.
//   - Both die at once: on Linux the kernel kills the group (see tether).
//
// What is left to sequencers: a process that leaves the group or becomes another
// user, both watchers frozen together, and the moment after a machine wakes.
package guard

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"syscall"
	"time"

	"github.com/tallowmere/bastion"
)

// ErrLost means that the command was killed because nothing protected it any more.
var ErrLost = errors.New("lock lost")

// A StartError means that the command could not be started.
type StartError struct {
	Status int // as shells have it: 127 if not found, otherwise 126
	Reason string
}

func (e *StartError) Error() string { return e.Reason }

// A Command is a program to run under a lock, with this process's standard streams.
type Command struct {
	Argv []string
	Env  []string
	// Guardian is the command line of a program that calls [Guardian] with
	// the arguments that Run appends.
	Guardian []string
	// Signals, from [CatchSignals], are passed on to the command's group.
	Signals <-chan os.Signal
	// OnState is told when the session goes into jeopardy, and when it is safe again.
	OnState func(bastion.State)
}

// Run runs the command under c's lease and returns its exit status, 128+n if
// signal n ended it. By then the rest of its process group has been killed, so
// the caller may release the lock.
func Run(c *bastion.Client, cmd Command) (int, error) {
	link, guardian, err := startGuardian(cmd)
	if err != nil {
		return 0, &StartError{statusCannotRun, fmt.Sprintf("starting the guardian process: %v", err)}
	}
	h := &holder{client: c, cmd: cmd, link: link, guardian: guardian, state: bastion.Safe, tty: openTerminal()}
	status, err := h.supervise()
	h.tty.reclaim(h.group)
	h.tty.close()
	link.close()
	_ = guardian.Wait() // its report, or the lack of one, has told us everything
	return status, err
}

func startGuardian(cmd Command) (*link, *exec.Cmd, error) {
	ours, theirs, err := newLink()
	if err != nil {
		return nil, nil, err
	}
	defer syscall.Close(theirs)

	g := exec.Command(cmd.Guardian[0], cmd.Guardian[1:]...)
	g.Args = append(append(g.Args, strconv.Itoa(theirs)), cmd.Argv...)
	g.Env, g.Stdin, g.Stdout, g.Stderr = cmd.Env, os.Stdin, os.Stdout, os.Stderr
	// Whatever freezes or kills our whole job must miss the guardian.
	g.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := g.Start(); err != nil {
		ours.close()
		return nil, nil, err
	}
	return ours, g, nil
}

// holder is the side of the link that has the session.
type holder struct {
	client   *bastion.Client
	cmd      Command
	link     *link
	guardian *exec.Cmd
	tty      terminal
	group    group // zero until the command has started
	state    bastion.State
}

func (h *holder) supervise() (int, error) {
	reports := receive[report](h.link)
	changed := h.passOnLease()
	for {
		select {
		case <-changed:
			changed = h.passOnLease()
		case sig := <-h.cmd.Signals:
			h.forward(sig.(syscall.Signal))
		case r, ok := <-reports:
			switch {
			case !ok:
				h.group.signal(syscall.SIGKILL)
				return 0, fmt.Errorf("%w: the guardian process died, so the command was killed", ErrLost)
			case r.Started != 0:
				h.group = r.Started
			case r.Stopped != 0:
				h.followStop(r.Stopped)
			default:
				return h.outcome(r)
			}
		}
	}
}

// passOnLease tells the guardian how things stand, and returns a channel that
// closes when that changes.
func (h *holder) passOnLease() <-chan struct{} {
	// The clock is read first: a pause between these lines shortens the deadline.
	asked := now()
	state, left, changed := h.client.Lease()
	switch state {
	case bastion.Safe:
		h.link.send(order{Until: asked + left - margin(left)})
	case bastion.Jeopardy:
		h.link.send(order{Until: longAgo})
		h.group.signal(syscall.SIGSTOP)
		h.tty.reclaim(h.group) // or ^C would go to a process that cannot hear it
	default:
		h.state = state
		h.kill()
		return nil
	}
	if state != h.state {
		h.state = state
		h.cmd.OnState(state)
	}
	return changed
}

// margin is how long before the end of the lease the command is stopped: time
// for the guardian to be scheduled on a busy machine.
func margin(left time.Duration) time.Duration {
	return min(max(left/8, 50*time.Millisecond), time.Second)
}

func (h *holder) kill() {
	h.group.signal(syscall.SIGKILL)
	h.link.hangUp()
	_ = h.guardian.Process.Signal(syscall.SIGCONT) // we are about to wait for it
}

func (h *holder) forward(sig syscall.Signal) {
	if h.state == bastion.Jeopardy && (sig == syscall.SIGINT || sig == syscall.SIGTERM) {
		// The command may not run its handler now, and the user will not wait.
		h.kill()
		return
	}
	h.link.send(order{Signal: sig})
}

// outcome interprets the guardian's last report. A command that finished by
// itself did so under the lock, whatever has happened to the session since.
func (h *holder) outcome(r report) (int, error) {
	if r.Failure != "" {
		return 0, &StartError{r.Status, r.Failure}
	}
	if err := h.client.Err(); err != nil && r.Status == SignalStatus(syscall.SIGKILL) {
		return 0, fmt.Errorf("%w, so the command was killed: %w", ErrLost, err)
	}
	return r.Status, nil
}
