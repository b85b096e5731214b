package wire

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/bastion/internal/net/trust"
)

const (
	// visitBytes is the most that one connection is read for before afterBatch is called.
	visitBytes = 512 << 10
	// These are the most that the loop takes from a client. One that has more is
	// set aside for a goroutine of its own, so that nobody waits behind a flood (L5).
	briefBytes  = 8 << 10
	briefFrames = 16
)

// polled is a socket that a loop has taken over from Go's own poller.
type polled struct {
	loop *loop
	conn *Conn
	key  int32 // the descriptor's number, for ever

	events uint32 // that the loop watches for; guarded by its mu

	idleTimeout time.Duration
	idleTimer   *time.Timer  // for that
	idleChecks  atomic.Int32 // times that it has fired since the last bytes came

	backlogReader sync.WaitGroup  // the goroutine that reads while the loop does not
	writable      chan struct{}   // the kernel may take more
	ctx           context.Context // done once it has ended
	cancel        context.CancelFunc
	onEnded       func(error)
	once          sync.Once
	err           error // why, once it has ended

	reading          sync.Mutex
	frames           splitter // its take is nil once it has ended
	allowance        int      // bytes that this visit may still read
	more             bool     // the last read may have left some
	charged          int      // for frames.partial, and for TLS
	bytesWithoutData int      // bytes read from the socket since any came out of what wraps it
}

// adopt is Poller.Adopt.
func (l *loop) adopt(c *Conn, idleTimeout time.Duration, take func([]byte) error, ended func(error)) {
	p := &polled{
		loop: l, conn: c, frames: splitter{limit: c.limits.Frame, take: take}, idleTimeout: idleTimeout,
		writable: make(chan struct{}, 1), onEnded: ended,
	}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	p.idleTimer = time.AfterFunc(time.Hour, p.checkIdle)
	if err := p.takeOver(); err != nil {
		p.end(err)
		return
	}
	p.checkIdle()
	p.visitFirst()
	l.afterBatch()
}

// visitFirst takes what TLS may have read ahead already. Each new connection does this on a
// goroutine of its own, so a client waits for a turn, lest thousands do it at once (L5).
func (p *polled) visitFirst() {
	if !p.isLink() {
		defer p.conn.fallBehind()()
		leave := p.loop.scheduler.Enter(p.ctx, p.conn.laneOwner())
		if leave == nil {
			return
		}
		defer leave()
	}
	visitShare([]*polled{p})
}

// takeOver moves the socket to a descriptor that Go knows nothing of.
func (p *polled) takeOver() (err error) {
	s := p.conn.socket
	defer s.TCPConn.Close()
	s.mu.Lock()
	defer s.mu.Unlock()
	closed := s.raw.Control(func(fd uintptr) { s.fd, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	if err := cmp.Or(closed, err); err != nil {
		return err
	}
	p.key, s.polled = int32(s.fd), p
	return p.loop.add(p)
}

// checkIdle counts in steps, so that time for which this process was itself
// stopped counts as only one.
func (p *polled) checkIdle() {
	const steps = 4
	select {
	case <-p.ctx.Done():
	default:
		if p.idleChecks.Add(1) > steps {
			p.end(os.ErrDeadlineExceeded)
		} else {
			p.idleTimer.Reset(p.idleTimeout / steps)
		}
	}
}

func (p *polled) end(err error) {
	p.once.Do(func() {
		p.err = err
		p.loop.remove(p)
		p.idleTimer.Stop()
		p.cancel()
		go p.finish() // our caller may hold any lock
	})
}

// finish tells the connection's owner, once no frame is being taken or will be.
func (p *polled) finish() {
	p.reading.Lock()
	p.frames.take, p.frames.partial = nil, nil
	p.reading.Unlock()
	p.backlogReader.Wait()
	p.onEnded(p.conn.cause(p.err))
}

func (p *polled) close() error {
	p.end(net.ErrClosed)
	s := p.conn.socket
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.fd < 0 {
		return net.ErrClosed
	}
	fd := s.fd
	s.fd = -1
	return unix.Close(fd)
}

func (p *polled) isLink() bool { return p.conn.limits == ServerLimits }

// readBriefly is the loop's visit.
func (p *polled) readBriefly(scratch []byte) {
	// Its first visit may have set it aside since the loop found it ready, and nobody must wait behind that (L5).
	// Whoever has the lock reads what there is, or else the socket is found ready again.
	if !p.reading.TryLock() {
		return
	}
	defer p.reading.Unlock()
	switch {
	case p.frames.take == nil:
	case p.isLink():
		p.readFrames(scratch, visitBytes, math.MaxInt)
	case p.holdsLargeFrame() || p.readFrames(scratch, briefBytes, briefFrames):
		p.loop.rewatch(p, 0, unix.EPOLLIN)
		p.backlogReader.Go(p.readBacklog)
	}
}

// holdsLargeFrame reports whether the next bytes may complete a frame that is too large for the loop to decode.
// It is used under p.reading.
func (p *polled) holdsLargeFrame() bool {
	return len(p.frames.partial) > briefBytes || p.conn.assembled.Load() > briefBytes
}

// readBacklog reads a socket that was set aside until it has nothing more, and gives it back.
func (p *polled) readBacklog() {
	defer p.conn.fallBehind()()
	for more := true; more; {
		readyAt := time.Now()
		rest := func() {}
		if p.loop.shared.Load() {
			rest = p.loop.duty.EnterBy(p.ctx, p.conn.meter.owner.Group, int(p.conn.lane.Load()))
		}
		if rest == nil {
			return
		}
		more = p.readScheduled(readyAt)
		p.loop.afterBatch()
		rest()
	}
	p.loop.rewatch(p, unix.EPOLLIN, 0)
}

// readScheduled takes since when the socket has waited for this turn, and reports whether it may have more.
func (p *polled) readScheduled(readyAt time.Time) bool {
	leave := p.loop.scheduler.Enter(p.ctx, p.conn.laneOwner())
	if leave == nil {
		return false
	}
	defer leave()
	scratch := scratches.Get().(*[scratchBytes]byte)
	defer scratches.Put(scratch)
	p.reading.Lock()
	defer p.reading.Unlock()
	p.conn.turnWait = time.Since(readyAt)
	defer func() { p.conn.turnWait = 0 }()
	return p.readFrames(scratch[:], visitBytes, math.MaxInt)
}

// charge accounts for the frames that have yet to be taken, and for what TLS holds of a client's. It is used under p.reading.
func (p *polled) charge() {
	const step = 1 << 10 // finer than meterUnit, or each part of the meter's sum would have that much free
	held := cap(p.frames.partial)
	if secured, ok := p.conn.nc.(*trust.Conn); ok && !p.isLink() {
		held += secured.Trim()
	}
	if held = held / step * step; held != p.charged {
		p.charged = held
		p.conn.chargeIncoming(held)
	}
}

// readFrames takes the frames that have arrived, through whatever wraps the socket,
// and reports whether it stopped at either limit. It is used under p.reading.
func (p *polled) readFrames(scratch []byte, bytes, frames int) (more bool) {
	defer p.charge()
	for p.allowance, p.frames.quota = bytes, frames; p.frames.take != nil; {
		if p.frames.quota == 0 {
			return true
		}
		n, err := p.conn.nc.Read(scratch)
		if n > 0 {
			p.idleChecks.Store(0)
			p.bytesWithoutData = 0
		}
		err = cmp.Or(p.frames.feed(scratch[:n]), err) // even with nothing new, for what readBriefly left
		if n > 0 && len(p.frames.partial) == 0 {
			p.conn.frameEnded()
		}
		if errors.Is(err, errWouldBlock) {
			return p.more || p.frames.quota == 0
		}
		if err != nil {
			p.frames.take = nil
			p.end(err)
		}
	}
	return false
}

// errWouldBlock says that there is nothing more to read for now. Since it calls
// itself temporary, a tls.Conn that meets it can be read again later.
var errWouldBlock error = unix.EAGAIN

var errNoData = errors.New("the other end sends TLS records that hold no data")

func (p *polled) read(buf []byte) (int, error) {
	if p.allowance <= 0 {
		return 0, errWouldBlock
	}
	if p.bytesWithoutData > MaxBytesWithoutData {
		return 0, errNoData
	}
	buf = buf[:min(len(buf), p.allowance)]
	s := p.conn.socket
	s.mu.Lock()
	n, err := rawIO(unix.SYS_RECVFROM, s.fd, buf)
	s.mu.Unlock()
	p.bytesWithoutData += n
	if p.allowance, p.more = p.allowance-n, n == len(buf); !p.more {
		p.allowance = 0 // that was all: spare the call that would say so
	}
	if n == 0 && err == nil {
		err = io.EOF
	}
	return n, err
}

// awaitWritable pushes what is unsent, and if some is left waits until more may fit.
func (p *polled) awaitWritable() error {
	s := p.conn.socket
	s.mu.Lock()
	err := s.push(s.fd)
	full := err == nil && len(s.unsent) > 0
	s.mu.Unlock()
	if !full {
		return err
	}
	return p.awaitEvent()
}

// awaitEvent waits until the kernel may take more.
func (p *polled) awaitEvent() error {
	p.loop.rewatch(p, unix.EPOLLOUT, 0)
	select {
	case <-p.writable:
		return nil
	case <-p.ctx.Done():
		return p.err
	}
}

// noteWritable is used under the loop's mu, which keeps the descriptor open.
func (p *polled) noteWritable() {
	_ = p.loop.watch(unix.EPOLL_CTL_MOD, p, p.events&^unix.EPOLLOUT) // it is in the set
	select {
	case p.writable <- struct{}{}:
	default:
	}
}
