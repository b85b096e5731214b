package guard

// This file has what the kernel does for the guardian, even one that is frozen or dead.

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// sharedClock goes on counting while the machine is suspended (L2).
const sharedClock = unix.CLOCK_BOOTTIME

// A watchdog is a kernel timer that sends this process SIGKILL, which ends even a stopped one.
type watchdog struct{ timer int32 }

func newWatchdog() (watchdog, error) {
	event := struct { // sigevent(3type)
		_              uintptr
		signal, notify int32 // SIGEV_SIGNAL is zero
		_              [64]byte
	}{signal: int32(unix.SIGKILL)}
	var w watchdog
	_, _, errno := unix.Syscall(unix.SYS_TIMER_CREATE, sharedClock, uintptr(unsafe.Pointer(&event)), uintptr(unsafe.Pointer(&w.timer)))
	if errno != 0 {
		return w, fmt.Errorf("creating the guardian's watchdog timer: %w", errno)
	}
	return w, nil
}

// arm sets the timer to a reading of now, in place of any earlier setting.
func (w watchdog) arm(at time.Duration) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(at))}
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
	pipes      map[group][2]int
	nextUpdate time.Duration
}

// update follows the job's groups as they come and go. It takes at most a fiftieth of the time, however large the job.
func (t *tripwires) update(job *tree) {
	began := now()
	if began < t.nextUpdate {
		return
	}
	groups := job.groups()
	t.keepOnly(groups)
	for g := range groups {
		_ = t.add(g) // the group has gone, or is left to the holder
	}
	t.nextUpdate = began + max(2*recheck, min(50*(now()-began), 5*time.Second))
}

func (t *tripwires) add(g group) error {
	if _, ok := t.pipes[g]; ok {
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
	for _, end := range pipe {
		err = errors.Join(err, fcntl(end, unix.F_SETSIG, int(unix.SIGKILL)), fcntl(end, unix.F_SETOWN, -int(g)), fcntl(end, unix.F_SETFL, unix.O_ASYNC))
	}
	if err != nil {
		removeTripwire(pipe)
		return err
	}
	if t.pipes == nil {
		t.pipes = map[group][2]int{}
	}
	t.pipes[g] = pipe
	return nil
}

// keepOnly removes the tripwires of all other groups. If groups is not nil, it
// spares one that still has members, which a walk of the tree can miss.
func (t *tripwires) keepOnly(groups map[group]bool) {
	for g, pipe := range t.pipes {
		if groups == nil || (!groups[g] && g.empty()) {
			removeTripwire(pipe)
			delete(t.pipes, g)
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
