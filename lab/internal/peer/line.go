package peer

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/bastion/lab/internal/system"
)

// The pause after a server has turned a client away is random, up to a bound
// that doubles each time.
const (
	firstBackoff = 50 * time.Millisecond
	lastBackoff  = 400 * time.Millisecond
)

// A Line is a session's one connection, to whichever server answers. It also
// knows how long an answer is worth waiting for.
type Line struct {
	life    *Life
	dial    system.Dialer
	timeout time.Duration

	mu       sync.Mutex
	addrs    []string // the next to try is first
	conn     *lineConn
	backoff  time.Duration
	lastWait time.Duration // for the latest answer
	troubled time.Time     // when patience first ran out since then
}

// NewLine returns a line that waits at least timeout for anything, and is
// closed when life ends.
func NewLine(life *Life, addrs []string, dial system.Dialer, timeout time.Duration) *Line {
	l := &Line{life: life, dial: dial, timeout: timeout, addrs: slices.Clone(addrs)}
	rand.Shuffle(len(addrs), func(i, j int) { l.addrs[i], l.addrs[j] = l.addrs[j], l.addrs[i] })
	context.AfterFunc(life.Context(), l.Hangup)
	return l
}

type lineConn struct {
	net.Conn
	heard atomic.Bool
}

func (c *lineConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 {
		c.heard.Store(true)
	}
	return n, err
}

// Dial connects to the next server that will have it.
func (l *Line) Dial(ctx context.Context) (net.Conn, error) {
	for l.life.Over(ctx) == nil {
		addr, backoff := l.next()
		time.Sleep(rand.N(backoff + 1))
		patience := l.Patience()
		attempt, cancel := context.WithTimeout(ctx, patience)
		conn, err := l.dial(attempt, addr)
		if err == nil {
			cancel()
			return l.adopt(conn, patience), nil
		}
		if attempt.Err() != nil {
			l.Unanswered()
		}
		cancel()
	}
	return nil, l.life.Over(ctx)
}

func (l *Line) next() (addr string, backoff time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.conn != nil && l.conn.heard.Load() {
		l.backoff = 0
	}
	addr, backoff = l.addrs[0], l.backoff
	l.conn, l.addrs, l.backoff = nil, append(l.addrs[1:], addr), min(max(2*backoff, firstBackoff), lastBackoff)
	return addr, backoff
}

// adopt gives a server some time to greet: a paused one's kernel still accepts.
func (l *Line) adopt(conn net.Conn, patience time.Duration) net.Conn {
	c := &lineConn{Conn: conn}
	l.mu.Lock()
	l.conn = c
	l.mu.Unlock()
	time.AfterFunc(patience, func() {
		if !c.heard.Load() && c.Close() == nil {
			l.Unanswered()
		}
	})
	if l.life.Err() != nil {
		l.Hangup()
	}
	return c
}

// Hangup closes the connection.
func (l *Line) Hangup() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.conn != nil {
		_ = l.conn.Close() // the library may have closed it first
	}
}

// Suspect returns a function that gives up on the server now in use. It does
// nothing if there is none, or if the line has since moved.
func (l *Line) Suspect() (leave func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	c := l.conn
	if c == nil || !c.heard.Load() {
		return func() {}
	}
	return func() { _ = c.Close() } // likewise
}

// Patience returns how long to wait for an answer. It grows while answers are
// slow or missing, or retries would finish off servers that are only busy.
func (l *Line) Patience() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	patience := max(l.timeout, 2*l.lastWait)
	if !l.troubled.IsZero() {
		patience = max(patience, time.Since(l.troubled)/2)
	}
	return min(patience, Renewal)
}

// Answered notes how long an answer took.
func (l *Line) Answered(wait time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lastWait, l.troubled = wait, time.Time{}
}

// Unanswered notes that patience has run out.
func (l *Line) Unanswered() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.troubled.IsZero() {
		l.troubled = time.Now()
	}
}
