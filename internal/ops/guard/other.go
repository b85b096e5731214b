//go:build !linux

package guard

// Outside Linux the job is only the command's process group, and the kernel does nothing for us.

import (
	"errors"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// sharedClock, on macOS, goes on counting while the machine is suspended (L2).
const sharedClock = unix.CLOCK_MONOTONIC

type tree struct{ group group }

func adoptOrphans() (*tree, error)     { return &tree{}, nil }
func (t *tree) setGroup(g group)       { t.group = g }
func (t *tree) groups() map[group]bool { return map[group]bool{t.group: true} }
func (t *tree) resume()                { t.group.signal(syscall.SIGCONT) }
func (t *tree) kill() []int            { return t.refusals(syscall.SIGKILL) }
func (t *tree) resumeParents()         {}

func (t *tree) stop() stopResult {
	return stopResult{stopped: true, refused: t.refusals(syscall.SIGSTOP)}
}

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

// awaitUnadopted waits for the group's orphans, which are not our children.
func awaitUnadopted(g group) {
	for !g.empty() {
		time.Sleep(recheck)
	}
}

type watchdog struct{}

func newWatchdog() (watchdog, error) { return watchdog{}, nil }
func (watchdog) arm(time.Duration)   {}
func (watchdog) disarm()             {}

type tripwires struct{}

func (tripwires) add(group) error         { return nil }
func (tripwires) update(*tree)            {}
func (tripwires) keepOnly(map[group]bool) {}

func markAsGuardian()         {}
func isStopped(int) bool      { return false }
func forbidSetuid() error     { return nil }
func losesSetuid(string) bool { return false }
