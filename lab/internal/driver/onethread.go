package driver

import (
	"context"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/bastion/internal/clock"
)

const (
	// maxUnread is how long frames may wait while the one thread sleeps. Every timed wait includes that.
	maxUnread = 500 * time.Microsecond
	// A thread that has had no rest for fullAfter gets the others back, for helpFor.
	fullAfter = 25 * time.Millisecond
	helpFor   = 4 * fullAfter
)

// A oneThread runs the whole process on the dispatcher's thread, whenever that is enough.
// No frame then wakes a thread, and none spins, which saves an eighth or more of a driver's CPU. But its sessions wait for each other.
type oneThread struct {
	bell   *os.File // an eventfd
	rawFD  syscall.RawConn
	alone  atomic.Bool // there is only the one now
	rested atomic.Bool // since govern last looked

	stop      context.CancelFunc
	governing sync.WaitGroup
}

func startOneThread(ctx context.Context) (*oneThread, error) {
	fd, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	t := &oneThread{bell: os.NewFile(uintptr(fd), "bell")}
	t.rawFD, _ = t.bell.SyscallConn() // it is open
	ctx, t.stop = context.WithCancel(ctx)
	t.governing.Go(func() { t.govern(ctx, runtime.GOMAXPROCS) })
	return t, nil
}

// close gives the process its threads back.
func (t *oneThread) close() {
	t.stop()
	t.governing.Wait()
	_ = t.bell.Close() // it has nothing to lose
}

// govern sets the number of threads until ctx ends, and leaves it as it was.
func (t *oneThread) govern(ctx context.Context, setThreads func(int) int) {
	for more := true; more; more = clock.Sleep(ctx, helpFor) {
		all := setThreads(1)
		t.alone.Store(true)
		for enough := true; enough; {
			enough = clock.Sleep(ctx, fullAfter) && t.rested.Swap(false)
		}
		t.alone.Store(false)
		setThreads(all)
	}
}

// sleep is the dispatcher's. It may end early.
func (t *oneThread) sleep(d time.Duration) {
	if !t.alone.Load() {
		rawSleep(d)
		return
	}
	end := time.Now().Add(min(d, maxUnread))
	t.runOthers()
	if left := time.Until(end); left > 0 {
		t.rested.Store(true)
		clock.Doze(left)
	}
}

// runOthers lets all run that can, and all whose sockets are ready.
// Go looks at sockets only when nothing can run, so we wait for one of our own.
func (t *oneThread) runOthers() {
	rung := false
	_ = t.rawFD.Read(func(fd uintptr) bool { // it is open
		if rung {
			return true
		}
		rung = true
		one := uint64(1)
		_, _, errno := unix.RawSyscall(unix.SYS_WRITE, fd, uintptr(unsafe.Pointer(&one)), unsafe.Sizeof(one))
		return errno != 0
	})
	runtime.Gosched()
}
