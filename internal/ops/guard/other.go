//go:build !linux

package guard

// Outside Linux the job is only the command's process group, and the kernel does nothing for us.

import (
	"cmp"
	"errors"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// FindsDescendants is whether a job includes the processes that leave the command's process group.
const FindsDescendants = false

// sharedClock, on macOS, goes on counting while the machine is suspended (L2).
const sharedClock = unix.CLOCK_MONOTONIC

type tree struct{ group group }

// ownProgram is empty because the running program has no name apart from its file's.
const ownProgram = ""

func checkProc() error                    { return nil }
func isSuspended(int) bool                { return false }
func mayHaveBystanders() bool             { return false }
func dieWithParent() *syscall.SysProcAttr { return nil }

func adoptOrphans() (*tree, error)      { return &tree{}, nil }
func (t *tree) setCgroup(cgroup)        {}
func (t *tree) setMark(mark)            {}
func (t *tree) setGuardian(int)         {}
func (t *tree) spare(int)               {}
func (t *tree) freeze() (bool, int)     { return false, 0 }
func (t *tree) thaw() bool              { return true }
func (t *tree) groups() map[group][]int { return map[group][]int{t.group: {}} }
func (t *tree) unstoppedIn(group) []int { return nil }
func (t *tree) kill() []int             { return t.refusals(syscall.SIGKILL) }

func (t *tree) signal(sig syscall.Signal, except group) {
	if t.group != except {
		t.group.signal(sig)
	}
}

// refusals signals the group, and returns the command's process if we are not permitted to signal that.
func (t *tree) refusals(sig syscall.Signal) []int {
	t.group.signal(sig)
	if t.group != 0 && errors.Is(syscall.Kill(int(t.group), 0), syscall.EPERM) {
		return []int{int(t.group)}
	}
	return nil
}

// setGroup keeps the group after the command has ended, since it is all that we know of the job.
func (t *tree) setGroup(g group) { t.group = cmp.Or(g, t.group) }

// lingers reports whether the group has orphans, which are not our children.
func (t *tree) lingers() (lingers bool, evicted []int) { return !t.group.empty(), nil }

func newCgroup() cgroup      { return noCgroup }
func (cgroup) add(int) error { return errors.ErrUnsupported }
func (cgroup) remove()       {}

func newJobMark() mark { return noMark }
func (mark) put(int)   {}

func startSentry(cgroup, mark) (sentry, error) {
	ready := make(chan bool, 1)
	ready <- true
	return sentry{ready: ready, dismiss: func() {}}, nil
}

type pause struct{}

func (*pause) keep(*tree) bool { return false }
func (*pause) end()            {}

type watchdog struct{}

func newWatchdog(sentryLink) (watchdog, error) { return watchdog{}, nil }
func (watchdog) arm(time.Duration)             {}
func (watchdog) disarm()                       {}

type tripwires struct{}

func (tripwires) add(group, int) error     { return nil }
func (tripwires) follow(*tree)             {}
func (tripwires) keepOnly(map[group][]int) {}

func markAsGuardian()         {}
func forbidSetuid() error     { return nil }
func losesSetuid(string) bool { return false }
