// Package guard runs a job only while a session's lease protects it. The job is
// a command and all its descendants, whatever process group or session they move to.
//
// The process that holds the lock cannot do this alone, since it may be frozen
// or killed at any instruction. So a second process stands between it and the job:
//
//	holder ── directives ──> guardian ── parent of ──> command ──> descendants
//	(Run)  <──── reports ─── (runGuardian)
//
// The guardian is a subreaper: the kernel makes it the parent of every orphan
// below it, so that it can find and signal them all (see tree). Where we may make
// a cgroup the job is also put in one, which is frozen and killed as a whole.
//
// The holder never says "run" or "stop". After each renewal it says until when the lock cannot move, on a clock that
// all processes of the machine share. A directive that is late, or never comes, therefore errs on the safe side:
//
//   - With a cgroup, the guardian freezes the job shortly before the lease ends, and thaws
//     it when it is told of a renewal. If a part of the job has left the cgroup, it kills the job.
//   - Without one the job runs on, since anybody can undo a SIGSTOP. The guardian kills it shortly before the lock-delay of
//     its grant could end (see Command.LockDelay). A step of the wall clock can only pause it sooner (see pause).
//   - If the holder dies, the link closes and the guardian kills the job.
//   - If the lock is lost or the guardian dies, the holder, which is a subreaper
//     too, kills the job.
//   - If the job has not been frozen or killed in time, because the guardian
//     is frozen or too slow, the kernel kills the guardian (see watchdog).
//   - When the guardian dies, the kernel kills the job's process groups, so that
//     the holder need not be alive or awake (see tripwires). A third process, the sentry,
//     kills the rest, which it finds by the job's cgroup or by its mark (see startSentry).
//
// All that is for Linux. On other systems the job is only the command's process
// group, and the holder or the guardian must be running to stop it.
// So the caller must run no job there (see [FindsDescendants]).
package guard

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// ErrLost means that the job was killed, or should have been, because nothing protected it any more.
var ErrLost = errors.New("lock lost")

// A cgroup is the directory of one.
type cgroup string

const noCgroup cgroup = ""

// A mark is a number that processes inherit, and by which they can be told from all others.
type mark uint64

const noMark mark = 0

// A sentry is the holder's handle on that process (see startSentry).
type sentry struct {
	forGuardian []*os.File  // a timer for the guardian to set, and a pipe that its death closes
	ready       <-chan bool // yields once: true when the sentry has its threads, or false if it failed before that
	dismiss     func()
}

// A StartError means that the command could not be started.
type StartError struct {
	Status int // as shells have it: 127 if not found, otherwise 126
	Reason string
}

func (e *StartError) Error() string { return e.Reason }

func cannotStop(cause error) error {
	return &StartError{statusCannotRun, fmt.Sprintf("the command was not run, since it could not have been stopped: %v", cause)}
}

// A State is how a session stands.
type State int

const (
	Ended    State = iota // its locks are lost
	Safe                  // its lease is confirmed
	Jeopardy              // its lease has run out, and may yet be renewed
)

// A Session says whether its locks are safe, as the client's methods of the same names do.
// This package does not import the client, so that it is initialized sooner (see the guardian's init).
type Session interface {
	Lease() (state State, left time.Duration, changed <-chan struct{})
	Err() error
}

// A Command is a program to run under a lock, with this process's standard streams.
type Command struct {
	Argv []string
	Env  []string
	// Guardian is this same program, and then early.GuardianCommand. Run appends the guardian's arguments.
	Guardian []string
	// Signals, from [CatchSignals], are passed on to the job.
	Signals <-chan os.Signal
	// AllowSetuid lets the job gain privileges from set-uid programs, with which
	// it may become a user whose processes we are not permitted to stop.
	AllowSetuid bool
	// NoCgroup leaves the job in our own cgroup, where it cannot be frozen.
	NoCgroup bool
	// LockDelay is the one that the cell recorded with the grant. The cell gives the lock to nobody else until
	// that long after the lease has ended, unless the holder lets it go. So a job that cannot be frozen may run until then.
	LockDelay time.Duration
	// Notify is given messages for the user, such as that the lock is in jeopardy. It may block.
	Notify func(message string)
}

// A Result tells how a job ended.
type Result struct {
	// Status is the command's exit status, or 128+n if signal n ended the job.
	Status int
	// Survivors are the processes that we were not permitted to kill. If there
	// are any, Run also returns [ErrLost], and the lock should not be released.
	Survivors []int

	interrupted  bool // the user sent SIGINT, and the job died of it
	missedSIGINT bool // ^C was typed while the job, and not our own process group, had the terminal
}

// CanFreeze reports whether a job is likely to get a cgroup. Safety does not rest on the answer: Run goes by what the job gets.
func CanFreeze() bool {
	c := newCgroup()
	c.remove()
	return c != noCgroup
}

// Run runs the command under the client's lease, and returns when the whole job has
// ended, so that the caller may release the lock. A process may call it once, after [Delegate] has not delegated.
func Run(client Session, cmd Command) (Result, error) {
	reserveHoldersThreads()
	c := noCgroup
	if !cmd.NoCgroup {
		c = newCgroup()
	}
	m := newJobMark()
	sentry, err := startSentry(c, m) // before adoptOrphans, so that it is no part of the job
	if err != nil {
		c.remove()
		return Result{}, &StartError{statusCannotRun, fmt.Sprintf("starting the sentry process: %v", err)}
	}
	defer sentry.dismiss()
	defer c.remove()
	below, err := adoptOrphans()
	if err != nil {
		return Result{}, cannotStop(err)
	}
	link, guardian, err := startGuardian(cmd, sentry.forGuardian)
	if err != nil {
		return Result{}, &StartError{statusCannotRun, fmt.Sprintf("starting the guardian process: %v", err)}
	}
	defer link.close()
	below.setGuardian(guardian.Pid)
	h := &holder{client: client, cmd: cmd, link: link, guardian: guardian, sentry: sentry, job: below, cgroup: c, mark: m, state: Safe, tty: openTerminal()}
	defer h.tty.close()
	h.notices = startNotices(cmd.Notify)
	defer h.notices.flush()
	go keepContinued(guardian)
	return h.supervise()
}

// startGuardian hands over the sentry's files, and closes our copies.
func startGuardian(cmd Command, sentry []*os.File) (*link, *os.Process, error) {
	ours, theirs, err := newLink()
	if err != nil {
		return nil, nil, err
	}
	defer syscall.Close(theirs)
	descriptors := strconv.Itoa(theirs)
	for _, file := range sentry {
		defer file.Close()
		if _, err := unix.FcntlInt(file.Fd(), unix.F_SETFD, 0); err != nil {
			ours.close()
			return nil, nil, err
		}
		descriptors += fmt.Sprint(",", file.Fd())
	}

	g := selfCommand(slices.Concat(cmd.Guardian, []string{descriptors}, cmd.Argv))
	g.Env, g.Stdin, g.Stdout, g.Stderr = cmd.Env, os.Stdin, os.Stdout, os.Stderr
	// Whatever freezes or kills our whole process group must miss the guardian.
	g.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := g.Start(); err != nil {
		ours.close()
		return nil, nil, err
	}
	return ours, g.Process, nil
}

// selfCommand runs this very program again. The file that argv names may have been upgraded while we waited for the lock.
func selfCommand(argv []string) *exec.Cmd {
	cmd := exec.Command(cmp.Or(ownProgram, argv[0]))
	cmd.Args = argv
	return cmd
}

// keepContinued continues the guardian whenever somebody stops it, so that the
// watchdog has no cause to end a job whose lock is safe. It reaps the guardian at the end.
func keepContinued(guardian *os.Process) {
	for {
		var status syscall.WaitStatus
		_, err := syscall.Wait4(guardian.Pid, &status, syscall.WUNTRACED, nil)
		switch {
		case errors.Is(err, syscall.EINTR):
		case err == nil && status.Stopped():
			_ = guardian.Signal(syscall.SIGCONT)
		default:
			return
		}
	}
}

// describe names processes in a message.
func describe(pids []int) string {
	if len(pids) == 1 {
		return fmt.Sprintf("process %d", pids[0])
	}
	return "processes " + strings.Trim(fmt.Sprint(pids), "[]")
}
