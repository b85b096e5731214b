package guard

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

// leftoverNoticeDelay is how long the job may outlast its command before the user is told why we have not exited.
const leftoverNoticeDelay = time.Second

// stepPoll is how often a holder in jeopardy looks for a step of the wall clock.
const stepPoll = 100 * time.Millisecond

// wallClockSteps is clock.Stepped as of now. It is a variable for the sake of tests.
var wallClockSteps = func() time.Duration {
	clock.Now()
	return clock.Stepped()
}

// holder is the side of the link that has the session.
type holder struct {
	client   Session
	cmd      Command
	link     *link
	guardian *os.Process
	sentry   sentry
	job      *tree  // includes the guardian
	cgroup   cgroup // for the job
	mark     mark   // for the job
	state    State
	notices  notices

	runsOn  bool          // the job has been launched without a cgroup, and so runs through jeopardy
	lease   lease         // such a job's, while we are to enforce it; otherwise zero
	paused  bool          // the guardian has said that such a job is
	stepped time.Duration // wallClockSteps, as far as that lease allows for them

	// mayLaunch is sentry.ready while the launcher waits, and otherwise nil. The wait has no
	// time limit, since a busy machine is no reason to refuse a job. A signal or the loss of the lock ends it.
	mayLaunch <-chan bool

	tty      terminal
	group    group              // the command's; zero before it has started and after it has ended
	borrowed group              // had the terminal until we took it for the time of a jeopardy
	listener *interruptListener // nil unless there is a terminal and the command is running

	gotSIGINT      bool           // we were sent one ourselves
	jobGotSIGINT   bool           // the command's group was sent one, by us or the terminal
	abortedBy      syscall.Signal // the user's signal that made us kill the job
	leftoverNotice <-chan time.Time
}

func (h *holder) supervise() (Result, error) {
	reports := receive[report](h.link)
	changed := h.sendLease()
	for {
		select {
		case <-changed:
			changed = h.sendLease()
		case <-h.overdue():
			h.heedSteps()
			if h.timeToRun() <= 0 {
				h.abort() // the guardian may be in a state that not even SIGKILL ends
			}
		case sig := <-h.cmd.Signals:
			h.forward(sig.(syscall.Signal))
		case ready := <-h.whenSafe(h.mayLaunch):
			if !ready {
				h.abort()
				return Result{}, &StartError{statusCannotRun, "the command was not run, since the sentry process failed to start; 'ulimit -u' or pids.max may be too low"}
			}
			h.mayLaunch = nil
			h.launch(h.group)
		case <-h.leftoverNotice:
			h.notices.post("the command has ended, but processes that it started are still running; the lock is held until they end")
		case r, ok := <-reports:
			switch {
			case !ok:
				return h.killJob()
			case r.Outcome != nil:
				return h.finish(*r.Outcome)
			}
			h.handle(r)
		}
	}
}

// overdue yields when a job that cannot be frozen may have run for long enough.
func (h *holder) overdue() <-chan time.Time {
	if h.lease == (lease{}) {
		return nil
	}
	if h.state == Jeopardy {
		return time.After(min(h.timeToRun(), stepPoll))
	}
	return time.After(h.timeToRun())
}

// timeToRun returns how soon such a job must be dead, or else paused.
func (h *holder) timeToRun() time.Duration {
	if h.paused {
		return max(h.lease.End, h.lease.DeadBy) - now()
	}
	return h.lease.End - now()
}

// heedSteps takes new steps of the wall clock off the job's time. While it is safe, the session does that.
func (h *holder) heedSteps() {
	stepped := wallClockSteps()
	if h.state != Jeopardy || stepped == h.stepped || h.lease == (lease{}) {
		return
	}
	h.lease = h.lease.afterStep(now(), stepped-h.stepped) // mutant:L3-heedSteps
	h.stepped = stepped
	h.send(directive{Lease: new(h.lease)})
}

// whenSafe keeps a job from starting in jeopardy.
func (h *holder) whenSafe(ready <-chan bool) <-chan bool {
	if h.state != Safe {
		return nil
	}
	return ready
}

func (h *holder) handle(r report) {
	switch {
	case r.Started != 0:
		h.group, h.mayLaunch = r.Started, h.sentry.ready
		h.job.setGroup(h.group)
	case r.Stopped != 0:
		h.followStop(r.Stopped)
	case r.Paused:
		h.paused = true
		if h.state == Jeopardy {
			h.borrowed = h.reclaimTerminal() // or ^C would go to processes that cannot act on it
		}
		h.notices.post("the wall clock was stepped forward, so this machine may have stood still; the command is stopped until the cell answers")
	case r.Resumed:
		h.paused = false
	case r.Unstoppable != nil:
		h.lease = lease{}
		h.notices.post(fmt.Sprintf("cannot stop %s of another user: the job is running while the lock is in doubt", describe(r.Unstoppable)))
	case r.Evicted != nil:
		h.notices.post(fmt.Sprintf("killed %s of another user, left behind in another PID namespace; only a cgroup lets the lock wait for that", describe(r.Evicted)))
	case r.CommandEnded:
		h.commandEnded()
		h.leftoverNotice = time.After(leftoverNoticeDelay)
	}
}

// launch prepares the terminal for the command's process, and then lets it become the command.
func (h *holder) launch(g group) {
	joined := h.cgroup
	if joined.add(int(g)) != nil {
		joined = noCgroup
	}
	h.job.setCgroup(joined)
	h.runsOn = joined == noCgroup
	h.sendLease()
	h.mark.put(int(g)) // mutant:L3-launch
	h.job.setMark(h.mark)
	if h.tty != noTerminal {
		h.listener = listenForInterrupt(g)
	}
	if h.listener != nil {
		h.job.spare(h.listener.cmd.Process.Pid)
	}
	if interactive(ownGroup()) {
		h.tty.lend(g)
	}
	if !h.cmd.AllowSetuid && losesSetuid(h.cmd.Argv[0]) {
		h.notices.post(h.cmd.Argv[0] + " runs without its set-uid privilege, with which it might not be stoppable; see --allow-setuid")
	}
	h.send(directive{Launch: true, AllowSetuid: h.cmd.AllowSetuid, Cgroup: joined, Mark: h.mark})
}

// commandEnded may be called more than once.
func (h *holder) commandEnded() {
	if h.listener != nil {
		h.jobGotSIGINT = h.listener.stop()
		h.listener = nil
	}
	h.reclaimTerminal()
	h.group, h.borrowed, h.mayLaunch = 0, 0, nil
	h.job.setGroup(0) // we do not look often enough to see its number go to another group
}

// sendLease tells the guardian how things stand, and returns a channel that
// closes when that changes.
func (h *holder) sendLease() <-chan struct{} {
	// The clock is read first: a pause between these lines shortens the deadline.
	asked, stepped := now(), wallClockSteps()
	state, left, changed := h.client.Lease()
	previous := h.state
	h.state = state
	switch state {
	case Safe:
		// The job gets the terminal back before it runs: a shell that finds itself without one exits.
		h.tty.lend(h.borrowed)
		h.borrowed = 0
		h.renew(asked, left, stepped)
		if previous != state {
			h.notices.post("the lock is safe again; the command continues")
		}
	case Jeopardy:
		if previous != state {
			h.enterJeopardy()
		}
	default:
		h.abort()
		return nil
	}
	return changed
}

func (h *holder) renew(asked, left, stepped time.Duration) {
	l := newLease(asked, left)
	if h.runsOn {
		l = newLease(asked, left+clock.LessDrift(h.cmd.LockDelay))
		if stepped > h.stepped || h.lease.DeadBy != 0 {
			*l = l.keepingKill(h.lease)
		}
		h.lease = *l
	}
	h.stepped = stepped
	h.send(directive{Lease: l})
}

func (h *holder) enterJeopardy() {
	if h.runsOn {
		h.heedSteps()
		if left := max(h.lease.End, h.lease.DeadBy) - now(); left > 0 {
			h.notices.post(fmt.Sprintf("the lock is in jeopardy; the command will be killed within %v unless the cell answers", left.Round(100*time.Millisecond)))
		}
		return
	}
	h.send(directive{Lease: &lease{}})
	// The guardian should have frozen the job, but may be in a state that not even SIGKILL ends.
	if _, escaped := h.job.freeze(); escaped != 0 {
		h.notices.post(escapeReason(escaped))
		h.abort()
		return
	}
	h.borrowed = h.reclaimTerminal() // or ^C would go to processes that cannot act on it
	h.notices.post("the lock is in jeopardy; the command is stopped until the cell answers")
}

func (h *holder) forward(sig syscall.Signal) {
	h.gotSIGINT = h.gotSIGINT || sig == syscall.SIGINT
	frozen := h.state == Jeopardy && (!h.runsOn || h.paused)
	if frozen && (sig == syscall.SIGINT || sig == syscall.SIGTERM) {
		// The command may not run its handler now, and the user will not wait.
		h.abortedBy = sig
		h.abort()
		return
	}
	h.send(directive{Signal: sig})
}

// send gives up on a guardian that no longer reads its directives.
func (h *holder) send(o directive) {
	if err := h.link.send(o); errors.Is(err, os.ErrDeadlineExceeded) {
		h.abort()
	}
}

// abort ends the job without relying on the guardian, which may be frozen. Its
// death closes the link, and that leads to killJob unless the job had already ended.
func (h *holder) abort() {
	h.mayLaunch = nil
	h.lease = lease{}
	_ = h.guardian.Kill() // first, or it would report the job's death as the command's own
	h.job.kill()
}

// killJob kills what the guardian has left behind.
func (h *holder) killJob() (Result, error) {
	survivors := h.job.kill()
	h.commandEnded()
	cause := h.client.Err()
	switch {
	case len(survivors) > 0:
		return Result{Survivors: survivors}, survivorsError(survivors)
	case h.abortedBy == syscall.SIGINT:
		return Result{Status: SignalStatus(syscall.SIGINT), interrupted: true}, nil
	case h.abortedBy != 0:
		return Result{Status: SignalStatus(syscall.SIGKILL)}, nil
	case cause != nil:
		return Result{}, fmt.Errorf("%w, so the command was killed, unless it had ended: %w", ErrLost, cause)
	}
	return Result{}, fmt.Errorf("%w: the guardian process died or did not act in time, so the command was killed, unless it had ended", ErrLost)
}

// finish interprets the guardian's last report. Unless that says otherwise, the
// job ended under the lock, whatever has happened to the session since.
func (h *holder) finish(o outcome) (Result, error) {
	h.commandEnded()
	switch {
	case o.Failure != "":
		return Result{}, &StartError{o.Status, o.Failure}
	case o.Unprotected != "":
		return Result{}, fmt.Errorf("%w: %s", ErrLost, o.Unprotected)
	}
	return Result{
		Status:       o.Status,
		interrupted:  o.Signal == syscall.SIGINT && (h.gotSIGINT || h.jobGotSIGINT),
		missedSIGINT: h.jobGotSIGINT && !h.gotSIGINT && o.Status != statusTimedOut,
	}, nil
}

func survivorsError(pids []int) error {
	return fmt.Errorf("%w: cannot kill %s of another user: the job is still running, without the lock", ErrLost, describe(pids))
}
