package replica

import (
	"errors"
	"net"
	"sync"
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
	net.Conn
	term         uint64 // of the master that asked for it
	fromFollower bool

	mu           sync.Mutex
	lag          time.Duration
	waitingSince clock.Instant // zero between reads
}

func (s *incomingSnapshot) Read(p []byte) (int, error) {
	if s.fromFollower && s.isSlow(clock.Now()) {
		return 0, errSlowSnapshot
	}
	s.beginRead(clock.Now())
	n, err := s.Conn.Read(p)
	s.endRead(clock.Now(), n)
	return n, err
}

func (s *incomingSnapshot) beginRead(now clock.Instant) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.waitingSince = now
}

func (s *incomingSnapshot) endRead(now clock.Instant, bytes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	allowed := time.Duration(bytes) * time.Second / slowSnapshotRate
	s.lag = max(s.lag+now.Sub(s.waitingSince)-allowed, 0)
	s.waitingSince = 0
}

func (s *incomingSnapshot) isSlow(now clock.Instant) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	lag := s.lag
	if s.waitingSince != 0 {
		lag += now.Sub(s.waitingSince)
	}
	return lag > slowSnapshotAfter
}

// A snapshotGate lets in one snapshot at a time.
type snapshotGate struct {
	mu        sync.Mutex
	current   *incomingSnapshot // nil while none is coming
	notBefore clock.Instant
}

// admit refuses a second sender, who tries again. The first goes on through a change of master,
// unless it is slow: it may be cut off, and would keep us waiting.
func (g *snapshotGate) admit(now clock.Instant, s *incomingSnapshot) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case now < g.notBefore:
	case g.current == nil:
		g.current = s
	case s.term >= g.current.term && g.current.isSlow(now):
		_ = g.current.Close() // its reader reports that
	}
	return g.current == s
}

// end lets in the next snapshot from a given time on.
func (g *snapshotGate) end(notBefore clock.Instant) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.current = nil
	g.notBefore = notBefore
}
