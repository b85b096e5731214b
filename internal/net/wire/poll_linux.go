package wire

import (
	"errors"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/net/fair"
	"github.com/tallowmere/bastion/internal/prefetch"
)

const (
	minSleep = 50 * time.Microsecond

	// With lingerConns or more, the next frame is near. So the loop keeps its thread for up to linger, if Go has lingerThreads.
	lingerConns   = manyConns / 5
	linger        = 2 * time.Millisecond
	lingerThreads = 4

	maxReady = 1024 // connections visited in one turn
	perShare = perGoroutine / 2

	// restFactor leaves a principal a quarter of one thread, which reads large frames faster than they may go on to the master.
	restFactor = 3
)

// A loop is the Poller's goroutine, and its set of sockets.
type loop struct {
	set int // an epoll descriptor
	// Go's own poller watches wakeup, and wakeup watches set only while we are
	// idle. Otherwise each frame would wake a thread, though nobody waited.
	wakeup     *os.File
	afterBatch func()
	workers    *Workers
	stopped    chan struct{}
	// Clients that have much to say are read under this scheduler. That bounds the memory of
	// the frames being decoded, and shares the time for it among principals.
	scheduler *fair.CPUScheduler
	// While shared is set, each principal is also held to this.
	duty   *fair.DutyCycle
	shared *atomic.Bool
	share  *batchShare

	mu    sync.Mutex
	byFD  []*polled // nil where the descriptor is not one of ours
	count int       // of those that are
	links []*polled // between servers: these never wait behind a crowd of clients
}

func newLoop(afterBatch func(), shared *atomic.Bool, share *batchShare, workers *Workers) (*loop, error) {
	set, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	wakeup, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err == nil {
		err = errors.Join(unix.SetNonblock(wakeup, true), unix.EpollCtl(wakeup, unix.EPOLL_CTL_ADD, set, &unix.EpollEvent{}))
	}
	if err != nil {
		return nil, errors.Join(err, unix.Close(set))
	}
	l := &loop{set: set, wakeup: os.NewFile(uintptr(wakeup), "epoll"), afterBatch: afterBatch, share: share, workers: workers, stopped: make(chan struct{})}
	l.scheduler = fair.NewCPUScheduler(max(2, runtime.GOMAXPROCS(0)/2))
	l.duty, l.shared = fair.NewDutyCycle(restFactor), shared
	go l.run()
	return l, nil
}

func (l *loop) close() {
	_ = l.wakeup.Close() // neither has anything to lose
	<-l.stopped
	_ = unix.Close(l.set)
}

func (l *loop) run() {
	defer close(l.stopped)
	events := make([]unix.EpollEvent, maxReady)
	var ready []*polled
	var wait time.Duration
	for {
		n := readyIn(l.set, events, wait)
		if n == 0 {
			wait = 0
			if l.idle() != nil {
				return
			}
			continue
		}
		began := time.Now()
		var conns int
		ready, conns = l.find(ready[:0], events[:n])
		l.visit(ready)
		l.finishTurn(began.Add(l.share.turnLength(clock.Now(), conns, len(ready))))
		wait = lingerTime(conns, runtime.GOMAXPROCS(0))
	}
}

// find returns the sockets to read, and how many the loop has in all.
func (l *loop) find(ready []*polled, events []unix.EpollEvent) ([]*polled, int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(events) == maxReady {
		ready = append(ready, l.links...)
	}
	for _, e := range events {
		prefetch.Object(l.byFD[e.Fd])
	}
	for _, e := range events {
		p := l.byFD[e.Fd]
		if p == nil {
			continue
		}
		if e.Events&unix.EPOLLOUT != 0 {
			p.noteWritable()
		}
		if e.Events&^unix.EPOLLOUT != 0 && p.events&unix.EPOLLIN != 0 { // errors come unasked
			prefetch.Object(p.conn)
			ready = append(ready, p)
		}
	}
	return ready, l.count
}

// lingerTime returns how long to wait for a frame in the kernel, before waiting in Go's poller. To wake from that takes several more system calls.
func lingerTime(conns, threads int) time.Duration {
	if conns < lingerConns || threads < lingerThreads {
		return 0
	}
	return linger
}

// visit reads some sockets, and ends the batch. If they are many, workers help. It does not wait for those, since on a full
// machine one may lose its core for milliseconds. What that has yet to read is found ready again.
func (l *loop) visit(ready []*polled) {
	if len(ready) <= perGoroutine {
		visitShare(ready)
		l.afterBatch()
		return
	}
	shared := slices.Clone(ready)
	var taken atomic.Int64
	nextShare := func() []*polled {
		end := int(taken.Add(perShare))
		return shared[min(end-perShare, len(shared)):min(end, len(shared))]
	}
	work := func() {
		share := nextShare()
		if len(share) == 0 {
			return
		}
		for ; len(share) > 0; share = nextShare() {
			visitShare(share)
		}
		l.afterBatch()
	}
	for range min(len(ready)/perGoroutine, runtime.GOMAXPROCS(0)-1) {
		l.workers.do(work)
	}
	work()
}

func visitShare(ready []*polled) {
	scratch := scratches.Get().(*[scratchBytes]byte)
	defer scratches.Put(scratch)
	for i, p := range ready {
		if i == 0 {
			p.conn.Prefetch()
		}
		if i+1 < len(ready) {
			ready[i+1].conn.Prefetch()
		}
		p.readBriefly(scratch[:])
	}
}

// idle waits for any socket to be ready. It fails when the loop is closed.
func (l *loop) idle() error {
	wakeup, err := l.wakeup.SyscallConn()
	if err != nil {
		return err
	}
	var event [1]unix.EpollEvent
	return wakeup.Read(func(fd uintptr) bool {
		_ = unix.EpollCtl(int(fd), unix.EPOLL_CTL_MOD, l.set, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT}) // both are open
		return readyIn(int(fd), event[:], 0) > 0
	})
}

// readyIn keeps its thread while it waits. A signal from Go ends that early, whenever Go needs the thread.
func readyIn(set int, events []unix.EpollEvent, wait time.Duration) int {
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(set), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), uintptr(wait.Milliseconds()), 0, 0)
	if errno != 0 {
		return 0
	}
	return int(n)
}

// finishTurn lets clients' frames gather until a given time. It reads links meanwhile: theirs are batches already.
func (l *loop) finishTurn(end time.Time) {
	for left := time.Until(end); left >= minSleep; left = time.Until(end) {
		if runtime.GOMAXPROCS(0) < 2 {
			time.Sleep(left)
		} else if ready := l.awaitLinks(left); len(ready) > 0 {
			l.visit(ready)
		}
	}
}

// awaitLinks returns the links that can be read, as soon as there is one, or else none.
// It keeps its thread: to hand that over and get it back would cost more than the rest of a turn.
func (l *loop) awaitLinks(wait time.Duration) (ready []*polled) {
	const usual = 8
	l.mu.Lock()
	links := append(make([]*polled, 0, usual), l.links...)
	l.mu.Unlock()
	fds := make([]unix.PollFd, 0, usual)
	for _, p := range links {
		fds = append(fds, unix.PollFd{Fd: p.key, Events: unix.POLLIN}) // if it has been closed since, a visit does nothing
	}
	timeout := unix.NsecToTimespec(int64(wait))
	_, _, _ = unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(unsafe.SliceData(fds))), uintptr(len(fds)), uintptr(unsafe.Pointer(&timeout)), 0, 0, 0) // it fails only by waking early
	for i, fd := range fds {
		if fd.Revents != 0 {
			ready = append(ready, links[i])
		}
	}
	return ready
}

func (l *loop) add(p *polled) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	for len(l.byFD) <= int(p.key) {
		l.byFD = append(l.byFD, nil)
	}
	l.byFD[p.key] = p
	l.count++
	if p.isLink() {
		l.links = append(l.links, p)
	}
	return l.watch(unix.EPOLL_CTL_ADD, p, unix.EPOLLIN)
}

// rewatch adds and drops events of a socket, unless it has been removed.
func (l *loop) rewatch(p *polled, add, drop uint32) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.has(p) {
		_ = l.watch(unix.EPOLL_CTL_MOD, p, p.events&^drop|add) // it is in the set
	}
}

// has is used under l.mu.
func (l *loop) has(p *polled) bool { return int(p.key) < len(l.byFD) && l.byFD[p.key] == p }

// watch is used under l.mu.
func (l *loop) watch(op int, p *polled, events uint32) error {
	p.events = events
	return unix.EpollCtl(l.set, op, int(p.key), &unix.EpollEvent{Events: events, Fd: p.key})
}

// remove must come before the descriptor is closed, and so free for another.
func (l *loop) remove(p *polled) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.has(p) {
		_ = l.watch(unix.EPOLL_CTL_DEL, p, 0) // it fails only if add did
		l.byFD[p.key] = nil
		l.count--
		l.links = slices.DeleteFunc(l.links, func(other *polled) bool { return other == p })
	}
}
