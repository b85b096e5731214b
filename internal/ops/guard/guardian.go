package guard

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/tallowmere/bastion/internal/ops/guard/early"
)

const (
	// recheck is how often the guardian looks at the job. Go's timers do not count
	// time that the machine spends suspended.
	recheck = 50 * time.Millisecond
	// launchTimeout is how long a request to end waits for the command's exec, which may hang.
	launchTimeout = time.Second
	// statusBadUsage is the program's exit status for a wrong command line.
	statusBadUsage = 2
)

// The guardian and the launcher start one after the other while the lock is held, and most of
// the time that a process takes to start goes on packages that they never use. So they do not wait for main.
func init() {
	if len(os.Args) < 2 || os.Args[1] != early.GuardianCommand {
		return
	}
	if err := runGuardian(os.Args[2:]); err != nil {
		fmt.Fprintln(os.Stderr, "bastion:", err)
		os.Exit(statusBadUsage)
	}
	os.Exit(0)
}

// runGuardian is the main function of the process that [Run] starts. It returns when the job has ended.
func runGuardian(args []string) error {
	self := os.Args[:len(os.Args)-len(args)]
	launcher := len(args) > 0 && args[0] == launchArg
	if launcher {
		args = args[1:]
	}
	if len(args) < 2 {
		return errors.New("the guardian is started by bastion lock, not by hand")
	}
	fds, err := inheritDescriptors(args[0])
	if err != nil {
		return fmt.Errorf("the guardian is started by bastion lock, not by hand: %w", err)
	}
	if launcher {
		launch(openLink(fds[0]), args[1:])
		return nil
	}
	CatchSignals() // and drop them: a signal to every bastion process reaches the command through the holder
	useSmallThreads()
	g := &guardian{holder: openLink(fds[0])}
	if len(fds) == 3 {
		g.sentry = sentryLink{timer: fds[1], pipe: fds[2]}
	}
	if err := g.start(self, args[1:]); err != nil {
		g.report(report{Outcome: failure(err)})
		return nil
	}
	reserveThreads(guardianThreads) // while the launcher starts; it runs nothing until watch reports it
	g.watch()
	g.cgroup.remove()
	return nil
}

// inheritDescriptors takes a list such as "3,5,6", and keeps them from the job.
// The first is the link. Any others are the sentry's, and must be held until we die.
func inheritDescriptors(list string) (fds []int, err error) {
	for word := range strings.SplitSeq(list, ",") {
		fd, err := strconv.Atoi(word)
		if err != nil {
			return nil, err
		}
		syscall.CloseOnExec(fd)
		fds = append(fds, fd)
	}
	return fds, nil
}

// A sentryLink has the guardian's descriptors of the files that startSentry returned. They are zero if there is no sentry.
type sentryLink struct{ timer, pipe int }

// standDown tells the sentry that the job has ended. The cgroup's shell takes the first line, and leaves the second.
func (l sentryLink) standDown() {
	if l.pipe != 0 {
		_, _ = syscall.Write(l.pipe, []byte("\n\n")) // fails only if the sentry is dead
	}
}

type guardian struct {
	holder    *link
	launcher  *link
	sentry    sentryLink
	job       *tree
	group     group // the command's
	cgroup    cgroup
	watchdog  watchdog
	tripwires tripwires

	lease     lease
	frozen    bool   // the job's cgroup may have been frozen, by us or the holder
	killedFor string // why we killed the job

	pause         *pause // nil unless the job is paused
	awaitsOwnStop bool   // the command has not yet been seen to stop for a pause

	launchOrder  *directive       // nil until the holder has sent it
	running      bool             // it has been passed on, so the launcher may have become the command
	launched     <-chan *outcome  // yields when the launcher has become the command or failed; nil afterwards
	heldSignals  []syscall.Signal // wait for that, since the launcher's runtime would swallow some
	launchExpiry <-chan time.Time
	endRequest   syscall.Signal // the last signal that asked the job to end
	outcome      *outcome       // nil while the command itself runs
	suspension   suspension
}

func (g *guardian) report(r report) { _ = g.holder.send(r) } // the holder's death shows when we read

// start makes the command's process, which waits for a directive before it becomes the command (see launch).
func (g *guardian) start(self, argv []string) error {
	var err error
	if g.job, err = adoptOrphans(); err != nil {
		return err
	}
	if g.watchdog, err = newWatchdog(g.sentry); err != nil {
		return err
	}
	ours, theirs, err := newLink()
	if err != nil {
		return err
	}
	defer syscall.Close(theirs)
	cmd := selfCommand(slices.Concat(self, []string{launchArg, strconv.Itoa(theirs)}, argv))
	cmd.Stdin, cmd.Stdout, cmd.Stderr = os.Stdin, os.Stdout, os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := cmd.Start(); err != nil {
		return err
	}
	g.launcher, g.launched, g.group = ours, receive[*outcome](ours), group(cmd.Process.Pid)
	g.job.setGroup(g.group)
	markAsGuardian()
	return g.tripwires.add(g.group, os.Getuid())
}

// watch follows directives and the clock until the job has ended or the holder has died.
func (g *guardian) watch() {
	directives := receive[directive](g.holder)
	command, childless := reap(g.group)
	g.report(report{Started: g.group})
	for childless != nil || g.jobLingers() {
		select {
		case <-time.After(g.enforce()):
			g.followHolder()
		case o, ok := <-directives:
			if !ok {
				g.job.kill() // mutant:L3-watch
				return
			}
			g.catchUp(o, directives)
		case failed := <-g.launched:
			g.launchEnded(failed)
		case <-g.launchExpiry:
			g.outcome = killedBy(g.endRequest)
			g.job.kill()
		case status := <-command:
			g.commandChanged(status)
		case <-childless:
			childless = nil
		}
	}
	g.finish()
}

func (g *guardian) jobLingers() bool {
	lingers, evicted := g.job.lingers()
	if evicted != nil {
		g.report(report{Evicted: evicted})
	}
	return lingers
}

// catchUp handles o, and any leases that wait behind it, without enforcing each. To freeze a job may take longer
// than the time between renewals, and a guardian that had fallen behind would then see only expired leases for ever.
func (g *guardian) catchUp(o directive, waiting <-chan directive) {
	for o.Lease != nil && len(waiting) > 0 {
		g.handle(o)
		o = <-waiting
	}
	g.handle(o)
}

func (g *guardian) handle(o directive) {
	switch {
	case o.Lease != nil:
		g.lease = *o.Lease
		g.frozen = g.frozen || g.lease == lease{} // in jeopardy the holder freezes the job itself
	case o.Launch:
		g.cgroup = o.Cgroup
		g.job.setCgroup(o.Cgroup)
		g.job.setMark(o.Mark)
		go g.tripwires.follow(g.job)
		g.launchOrder = &o
	case o.Signal == syscall.SIGCONT:
		if g.outcome == nil {
			g.group.signal(o.Signal) // as a shell's fg does; it thaws no cgroup
		}
	case o.Signal != 0:
		g.forwardSignal(o.Signal)
	}
}

// forwardSignal sends a user's signal to the command's group or, once the command has ended, to all that it left.
func (g *guardian) forwardSignal(sig syscall.Signal) {
	ends := sig == syscall.SIGINT || sig == syscall.SIGTERM
	if ends {
		g.endRequest = sig
	}
	switch {
	case g.launched != nil:
		if !slices.Contains(g.heldSignals, sig) {
			g.heldSignals = append(g.heldSignals, sig)
		}
		if ends && g.launchExpiry == nil {
			g.launchExpiry = time.After(launchTimeout)
		}
	case g.outcome == nil:
		g.group.signal(sig)
	default:
		if ends {
			g.outcome = killedBy(sig) // the command's own status would claim that the job was done
		}
		g.signalLeftovers(sig, 0)
	}
}

// signalLeftovers signals the job's processes outside one group. An interrupt
// kills them all instead, since a shell's background processes ignore SIGINT.
func (g *guardian) signalLeftovers(sig syscall.Signal, except group) {
	if sig == syscall.SIGINT {
		g.job.kill()
	} else {
		g.job.signal(sig, except)
	}
}

func (g *guardian) launchEnded(failed *outcome) {
	g.launched, g.launchExpiry = nil, nil
	if failed != nil {
		g.outcome = failed
		return
	}
	for _, sig := range g.heldSignals {
		g.forwardSignal(sig)
	}
}

// commandChanged acts on a stop or the end of the command.
func (g *guardian) commandChanged(status syscall.WaitStatus) {
	switch {
	case status.Stopped() && status.StopSignal() == syscall.SIGSTOP && g.awaitsOwnStop:
		g.awaitsOwnStop = false
	case status.Stopped():
		g.commandStopped(status.StopSignal())
	default:
		g.commandEnded(status)
	}
}

func (g *guardian) commandEnded(status syscall.WaitStatus) {
	if g.launched != nil {
		g.launchEnded(<-g.launched)
	}
	switch {
	case g.outcome != nil:
	case status.Signaled():
		g.outcome = killedBy(status.Signal())
	default:
		g.outcome = &outcome{Status: status.ExitStatus()}
	}
	g.report(report{CommandEnded: true})
	if g.outcome.Signal == syscall.SIGINT {
		g.endRequest = syscall.SIGINT // a ^C goes straight to a command that has the terminal
	}
	if g.endRequest != 0 {
		g.signalLeftovers(g.endRequest, g.group) // that group has had it
	}
}

func (g *guardian) finish() {
	g.watchdog.disarm()
	g.sentry.standDown()
	g.tripwires.keepOnly(nil)
	g.outcome.Unprotected = g.whyUnprotected()
	g.report(report{Outcome: g.outcome})
}

// reap collects our children, adopted ones included. It delivers each stop of
// the command and its end, and after that closes childless once there are none.
func reap(leader group) (command <-chan syscall.WaitStatus, childless <-chan struct{}) {
	changes, ended := make(chan syscall.WaitStatus), make(chan struct{})
	go func() {
		defer close(ended)
		for awaited := int(leader); ; {
			var status syscall.WaitStatus
			pid, err := syscall.Wait4(-1, &status, syscall.WUNTRACED, nil)
			switch {
			case errors.Is(err, syscall.ECHILD) && awaited == 0:
				return
			case err != nil && !errors.Is(err, syscall.EINTR):
				panic(fmt.Sprintf("guard: lost track of the command: %v", err))
			case pid == awaited:
				changes <- status
				if !status.Stopped() {
					awaited = 0 // a later process may be given the same number
				}
			}
		}
	}()
	return changes, ended
}
