package replica

import (
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

// A snapshot is slow once it has fallen slowSnapshotAfter behind slowSnapshotRate. Another sender may then do better.
const (
	slowSnapshotRate  = 8 << 20 // bytes a second
	slowSnapshotAfter = 2 * time.Second
)

var errSlowSnapshot = errors.New("it came too slowly from a follower, so the master will send the next")

// An incomingSnapshot is a connection that knows how far its sender lags. Only the time
// spent waiting for bytes counts, so a slow receiver does not blame the sender.
type incomingSnapshot struct {
	Conn     io.ReadWriteCloser
	segments *segmentReader // that same one, or nil if the sender's release has none
	sender   string
	transfer uint64
	received *atomic.Uint64 // the gate's

	// restarts counts the transfers just before this one that gave way though they were moving. The next sender's link
	// may be no wider, so each leaves a sixteenth of slowSnapshotRate, and doubles slowSnapshotAfter.
	restarts int

	term         uint64 // of the master that asked for it
	fromFollower bool

	mu           sync.Mutex
	lag          time.Duration
	waitingSince clock.Instant // zero between reads
}

func (s *incomingSnapshot) Read(p []byte) (int, error) {
	if isSlow, _ := s.judge(clock.Now()); isSlow && s.fromFollower {
		return 0, errSlowSnapshot
	}
	s.beginRead(clock.Now())
	n, err := s.Conn.Read(p)
	s.endRead(clock.Now(), n)
	s.received.Add(uint64(n))
	return n, err
}

func (s *incomingSnapshot) Write(p []byte) (int, error) { return s.Conn.Write(p) }

func (s *incomingSnapshot) beginRead(now clock.Instant) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.waitingSince = now
}

func (s *incomingSnapshot) endRead(now clock.Instant, bytes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	allowed := time.Duration(bytes) * time.Second / (slowSnapshotRate >> (4 * s.restarts))
	waited := min(now.Sub(s.waitingSince), allowed+slowSnapshotAfter/2) // one interruption does not make a link slow
	s.lag = max(s.lag+waited-allowed, 0)
	s.waitingSince = 0
}

// judge reports whether the transfer should give way to another, and whether its bytes are still coming.
func (s *incomingSnapshot) judge(now clock.Instant) (isSlow, isMoving bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var wait time.Duration
	if s.waitingSince != 0 {
		wait = now.Sub(s.waitingSince)
	}
	limit := slowSnapshotAfter << s.restarts
	isSilent := wait > slowSnapshotAfter // a narrow link is no excuse for that
	return isSilent || s.lag+wait > limit, !isSilent && wait < limit/2
}

// maxSnapshotRestarts leaves 32 KiB a second, which is less than a replica's other messages need.
const maxSnapshotRestarts = 2

// A snapshotGate lets in one snapshot at a time.
type snapshotGate struct {
	mu        sync.Mutex
	current   *incomingSnapshot // nil while none is coming
	notBefore clock.Instant
	restarts  int // for the next transfer

	received atomic.Uint64 // bytes, of all transfers so far
}

// admit refuses a second sender, who tries again. The first goes on through a change of master,
// unless it is slow or broken: it may be cut off, and would keep us waiting.
func (g *snapshotGate) admit(now clock.Instant, s *incomingSnapshot) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case now < g.notBefore:
	case g.current == nil:
		g.current = s
		s.received = &g.received
		s.restarts = g.restarts
		g.restarts = 0
	case s.term >= g.current.term:
		g.displaceIfSlow(now)
	}
	return g.current == s
}

func (g *snapshotGate) displaceIfSlow(now clock.Instant) {
	isSlow, isMoving := g.current.judge(now)
	if segments := g.current.segments; segments != nil && segments.isBroken() {
		isSlow, isMoving = true, false
	}
	if !isSlow {
		return
	}
	g.restarts = g.current.restarts
	if isMoving {
		g.restarts = min(g.restarts+1, maxSnapshotRestarts)
	}
	_ = g.current.Conn.Close() // its reader reports that
}

// resume gives the present transfer a new connection, if it is the one named: see segmentReader.resume.
func (g *snapshotGate) resume(sender string, transfer uint64, conn io.ReadWriteCloser) (released <-chan struct{}) {
	g.mu.Lock()
	defer g.mu.Unlock()
	s := g.current
	if s == nil || s.segments == nil || s.sender != sender || s.transfer != transfer {
		return nil
	}
	return s.segments.resume(conn)
}

// end lets in the next snapshot from a given time on.
func (g *snapshotGate) end(notBefore clock.Instant) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.current = nil
	g.notBefore = notBefore
}
