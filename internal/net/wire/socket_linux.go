package wire

import (
	"cmp"
	"errors"
	"io"
	"math"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/bastion/internal/prefetch"
)

// usualFrame is the size of a renewal, or a little more.
const usualFrame = 64

// A socket is the TCP connection at the bottom of a Conn, under TLS or any
// other wrapper. It is an ordinary net.Conn until the greeting is over. Then it
// can be made never to block, which is how wrappers that know nothing of it
// come to be written inline, and read by a Poller.
type socket struct {
	*net.TCPConn // closed once the socket is polled
	raw          syscall.RawConn
	owner        *Conn     // nil until the greeting is over
	progress     *progress // may be nil; it belongs to the reader
	reading      rawCall   // likewise
	doRead       func(fd uintptr) bool
	doWrite      func(fd uintptr)

	mu      sync.Mutex
	room    int    // for unsent; zero while writes block
	unsent  []byte // what the kernel has yet to take
	polled  *polled
	fd      int // once it is polled, its descriptor; then -1 once that is closed
	writing rawCall
}

// WrapSocket marks a TCP connection as the bottom of a Conn. Wrappers around the
// result should give it back from a NetConn method, as tls.Conn does.
func WrapSocket(nc net.Conn) net.Conn {
	if tcp, ok := nc.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			s := &socket{TCPConn: tcp, raw: raw}
			s.doRead = s.read
			s.doWrite = s.writing.write
			return s
		}
	}
	return nc
}

func (s *socket) setNonblocking(room int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.room = room
}

// belongTo gives the socket to a Conn, whose parts it completes.
func (s *socket) belongTo(c *Conn) {
	s.owner = c
	c.parts.Add(s.raw)
	c.parts.AddFirstField(s.raw)
}

func (s *socket) reportTo(p *progress) { s.progress = p }

func (s *socket) Read(p []byte) (n int, err error) {
	if s.polled != nil { // set by the one reader, before it reads again
		n, err = s.polled.read(p)
	} else {
		n, err = s.awaitBytes(p)
	}
	s.progress.read(n)
	return n, err
}

// A rawCall has the arguments and results of a function that a RawConn runs. A closure would be allocated for each.
type rawCall struct {
	bytes []byte
	n     int
	err   error
}

func (s *socket) read(fd uintptr) (done bool) {
	c := &s.reading
	if c.err != nil { // it has been waiting
		s.owner.Prefetch()
		prefetch.Slice(c.bytes[:min(len(c.bytes), usualFrame)])
	}
	c.n, c.err = rawIO(unix.SYS_RECVFROM, int(fd), c.bytes)
	return !errors.Is(c.err, unix.EAGAIN)
}

func (c *rawCall) write(fd uintptr) { c.n, c.err = tryWrite(int(fd), c.bytes) }

// awaitBytes is TCPConn.Read, by way of rawIO.
func (s *socket) awaitBytes(p []byte) (int, error) {
	r := &s.reading
	r.bytes = p
	err := s.raw.Read(s.doRead)
	r.bytes = nil
	switch {
	case err != nil:
		return 0, s.readError(errors.Unwrap(err))
	case r.err != nil:
		return 0, s.readError(os.NewSyscallError("read", r.err))
	case r.n == 0 && len(p) > 0:
		return 0, io.EOF
	}
	return r.n, nil
}

func (s *socket) readError(cause error) error {
	return &net.OpError{Op: "read", Net: "tcp", Source: s.LocalAddr(), Addr: s.RemoteAddr(), Err: cause}
}

func (s *socket) Write(p []byte) (n int, err error) {
	s.mu.Lock()
	if s.room == 0 {
		s.mu.Unlock()
		return s.TCPConn.Write(p)
	}
	defer s.mu.Unlock()
	switch {
	case len(s.unsent) > s.room:
		err = ErrBacklog
	case len(s.unsent) > 0:
	case s.polled != nil:
		n, err = tryWrite(s.fd, p)
	default:
		n, err = s.tryWrite(p)
	}
	if err != nil {
		return 0, err
	}
	s.unsent = append(s.unsent, p[n:]...)
	return len(p), nil
}

func (s *socket) tryWrite(p []byte) (n int, err error) {
	s.writing = rawCall{bytes: p}
	closed := s.raw.Control(s.doWrite)
	s.writing.bytes = nil
	return s.writing.n, cmp.Or(closed, s.writing.err)
}

func (s *socket) backlogged() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.unsent) > 0
}

// inFlight is Conn.inFlight. If bytes wait in the kernel and none is on the
// network, it is the peer that is not reading, and the link has nothing to bear.
func (s *socket) inFlight(writing bool) (yes bool) {
	s.inspect(func(fd int) {
		info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		nearby := err == nil && time.Duration(info.Min_rtt)*time.Microsecond < distantRTT
		yes = nearby && (info.Unacked > 0 || writing && info.Notsent_bytes == 0)
	})
	return yes
}

func (s *socket) roundTrip() (least time.Duration) {
	s.inspect(func(fd int) {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil && info.Min_rtt != math.MaxUint32 {
			least = time.Duration(info.Min_rtt) * time.Microsecond
		}
	})
	return least
}

func (s *socket) isUnreachable() (yes bool) {
	s.inspect(func(fd int) {
		info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		yes = err == nil && (info.Retransmits > 0 || info.State != unix.BPF_TCP_ESTABLISHED)
	})
	return yes
}

// acknowledgeNow has the kernel send any acknowledgement that it is putting off.
func (s *socket) acknowledgeNow() {
	s.inspect(func(fd int) {
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 1) // it only saves time
	})
}

// failIfStuckFor has the kernel break the connection once what was sent has gone unacknowledged for so long.
func (s *socket) failIfStuckFor(d time.Duration) {
	s.inspect(func(fd int) {
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(d.Milliseconds())) // it fails only if closed
	})
}

// limitUnsent has the kernel count the socket as writable only while it holds under half of so many bytes that it has yet to send.
func (s *socket) limitUnsent(bytes int) {
	s.inspect(func(fd int) {
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bytes) // without it the socket's buffer is the limit
	})
}

// awaitRoom waits until the socket is writable, or has failed, and reports whether it had to wait.
// A write would not show that: the kernel adds up to 64 KiB to what it holds before it looks at the limit.
func (s *socket) awaitRoom() (waited bool) {
	hasRoom := func(fd int) bool {
		n, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}, 0)
		waited = waited || n == 0
		return n > 0 || err != nil
	}
	p := s.poller()
	if p == nil {
		_ = s.raw.Write(func(fd uintptr) bool { return hasRoom(int(fd)) }) // if it is closed, the next write says so
		return waited
	}
	for room := false; ; {
		s.inspect(func(fd int) { room = hasRoom(fd) })
		if room || p.awaitEvent() != nil {
			return waited
		}
	}
}

func (s *socket) unread() (yes bool) {
	s.inspect(func(fd int) {
		n, err := unix.IoctlGetInt(fd, unix.SIOCINQ)
		yes = err == nil && n > 0
	})
	return yes
}

// inspect calls ask with the descriptor. If that is closed it passes -1, or does not call.
func (s *socket) inspect(ask func(fd int)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.polled != nil {
		ask(s.fd)
	} else {
		_ = s.raw.Control(func(fd uintptr) { ask(int(fd)) }) // it fails only if closed
	}
}

// drain waits until the kernel has taken all that was written.
func (s *socket) drain() (err error) {
	for err == nil && s.backlogged() {
		if p := s.poller(); p != nil {
			err = p.awaitWritable()
			continue
		}
		closed := s.raw.Write(func(fd uintptr) bool {
			s.mu.Lock()
			defer s.mu.Unlock()
			err = s.push(int(fd))
			return err != nil || len(s.unsent) == 0
		})
		if s.poller() == nil { // or it was closed only to be polled
			err = cmp.Or(closed, err)
		}
	}
	return err
}

// push offers the kernel what is unsent. It is used under s.mu.
func (s *socket) push(fd int) error {
	n, err := tryWrite(fd, s.unsent)
	if s.unsent = s.unsent[n:]; len(s.unsent) == 0 {
		s.unsent = nil
	}
	return err
}

func (s *socket) poller() *polled {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.polled
}

func (s *socket) Close() error {
	err := s.TCPConn.Close() // first, so that it cannot come to be polled after we have looked
	if p := s.poller(); p != nil {
		return p.close()
	}
	return err
}

// tryWrite returns how much of p the kernel took without waiting.
func tryWrite(fd int, p []byte) (int, error) {
	n, err := rawIO(unix.SYS_SENDTO, fd, p)
	if errors.Is(err, unix.EAGAIN) {
		return 0, nil
	}
	return n, err
}

// rawIO receives or sends on a socket that never blocks; read and write would go through the kernel's
// checks for files as well. It does not tell the Go runtime, which would wake a thread to watch over the call.
func rawIO(call uintptr, fd int, p []byte) (int, error) {
	n, _, errno := unix.RawSyscall6(call, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), 0, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}
