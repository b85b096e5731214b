package guard

// This file has what the kernel does for the guardian, even one that is frozen or dead.

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// sharedClock goes on counting while the machine is suspended (L2).
const sharedClock = unix.CLOCK_BOOTTIME

// A watchdog is a kernel timer that sends this process SIGKILL, which ends even a stopped one.
type watchdog struct {
	timer  int32
	sentry sentryLink
}

func newWatchdog(sentry sentryLink) (watchdog, error) {
	event := struct { // sigevent(3type)
		_              uintptr
		signal, notify int32 // SIGEV_SIGNAL is zero
		_              [64]byte
	}{signal: int32(unix.SIGKILL)}
	w := watchdog{sentry: sentry}
	_, _, errno := unix.Syscall(unix.SYS_TIMER_CREATE, sharedClock, uintptr(unsafe.Pointer(&event)), uintptr(unsafe.Pointer(&w.timer)))
	if errno != 0 {
		return w, fmt.Errorf("creating the guardian's watchdog timer: %w", errno)
	}
	return w, nil
}

// arm sets the timer to a reading of now, in place of any earlier setting.
func (w watchdog) arm(at time.Duration) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(at))}
	w.sentry.setTimer(&setting) // first, so that it does not fire unless ours does // mutant:L3-arm
	_, _, errno := unix.Syscall6(unix.SYS_TIMER_SETTIME, uintptr(w.timer), unix.TIMER_ABSTIME, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	if errno != 0 {
		panic(fmt.Sprintf("guard: cannot set the watchdog: %v", errno))
	}
}

func (w watchdog) disarm() { w.arm(0) }

// tripwires make the kernel kill the job's process groups when this process dies.
//
// A tripwire is a pipe of which we hold both ends. Each end is set to signal one
// group when the other is closed (O_ASYNC), with SIGKILL in place of SIGIO. Our
// death closes them one after the other, and the order does not matter.
type tripwires struct {
	mu      sync.Mutex
	pipes   map[target][2]int
	removed bool // the job has ended
}

// A target is one user's processes in one group. The kernel sends a pipe's signal only to those of the user
// who aimed it, unless that is the machine's root. It is not enough to be the root of a container.
type target struct {
	group group
	user  int
}

// follow keeps up with the job's groups as they come and go. It takes about a fiftieth of the time, and has a
// goroutine of its own because one look at a large job may take longer than the guardian can spare.
func (t *tripwires) follow(job *tree) {
	for {
		began := now()
		groups := job.groups()
		t.keepOnly(groups)
		for g, users := range groups {
			for _, user := range users {
				_ = t.add(g, user) // the group has gone, or is left to the holder
			}
		}
		time.Sleep(max(2*recheck, min(50*(now()-began), 5*time.Second)))
	}
}

func (t *tripwires) add(g group, user int) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if _, ok := t.pipes[target{g, user}]; ok || t.removed {
		return nil
	}
	// Half of the descriptors are kept for reading /proc.
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) == nil && uint64(len(t.pipes)) >= limit.Cur/4 {
		return syscall.EMFILE
	}
	var pipe [2]int
	err := unix.Pipe2(pipe[:], unix.O_CLOEXEC)
	if err != nil {
		return err
	}
	asUser(user, func() {
		for _, end := range pipe {
			err = errors.Join(err, fcntl(end, unix.F_SETSIG, int(unix.SIGKILL)), fcntl(end, unix.F_SETOWN, -int(g)), fcntl(end, unix.F_SETFL, unix.O_ASYNC)) // mutant:L3-add
		}
	})
	if err != nil {
		removeTripwire(pipe)
		return err
	}
	if t.pipes == nil {
		t.pipes = map[target][2]int{}
	}
	t.pipes[target{g, user}] = pipe
	return nil
}

// asUser runs f with another real user, if we are permitted to take one, and otherwise as we are.
// Only this thread changes, and its privileges do not, since they follow the effective user.
func asUser(user int, f func()) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	setRealUser := func(id int) bool {
		const unchanged = ^uintptr(0)
		_, _, errno := unix.RawSyscall(unix.SYS_SETRESUID, uintptr(id), unchanged, unchanged)
		return errno == 0
	}
	if own := os.Getuid(); user != own && own == os.Geteuid() && setRealUser(user) {
		defer setRealUser(own) // which cannot be refused, being our effective user
	}
	f()
}

// keepOnly removes the tripwires of all other groups, but spares one that still has members,
// which a walk of the tree can miss. If groups is nil it removes them all, for good.
func (t *tripwires) keepOnly(groups map[group][]int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.removed = t.removed || groups == nil
	for aim, pipe := range t.pipes {
		if t.removed || (groups[aim.group] == nil && aim.group.empty()) {
			removeTripwire(pipe)
			delete(t.pipes, aim)
		}
	}
}

func removeTripwire(pipe [2]int) {
	for _, end := range pipe {
		_ = fcntl(end, unix.F_SETFL, 0)
	}
	for _, end := range pipe {
		_ = unix.Close(end)
	}
}

func fcntl(fd, command, value int) error {
	_, err := unix.FcntlInt(uintptr(fd), command, value)
	return err
}

// forbidSetuid keeps this thread, and the programs that it starts, from gaining
// privileges. Otherwise they could become a user whom the guardian may not signal.
func forbidSetuid() error {
	if maySignalAnyone() {
		return nil
	}
	return unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)
}

// losesSetuid reports whether forbidSetuid changes the user as whom a program runs.
func losesSetuid(program string) bool {
	path, _ := exec.LookPath(program)
	info, err := os.Stat(path)
	return err == nil && info.Mode()&fs.ModeSetuid != 0 && !maySignalAnyone()
}

func maySignalAnyone() bool {
	var sets [2]unix.CapUserData
	err := unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &sets[0])
	return err == nil && sets[0].Effective&(1<<unix.CAP_KILL) != 0
}
