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
// that doubles each time. A client for which no call waits pauses longer:
// ZooKeeper turns all away during an election, and their knocking would take the
// machine's every core.
const (
	firstBackoff = 50 * time.Millisecond
	lastBackoff  = 400 * time.Millisecond
	idleBackoff  = 3 * time.Second
)

// A Connection is a session's one connection, to whichever server answers. It also
// knows how long an answer is worth waiting for.
type Connection struct {
	life    *Lifetime
	dial    system.Dialer
	timeout time.Duration
	waiting atomic.Int64  // calls
	needed  chan struct{} // has a value if one has begun

	mu       sync.Mutex
	addrs    []string             // the next to try is first
	avoided  map[string]time.Time // until when, for having been silent
	conn     *serverConn
	backoff  time.Duration
	answered time.Time     // when the latest answer came
	lastWait time.Duration // for it
	troubled time.Time     // when a wait first timed out since then, or since a greeting
}

// NewConnection returns a connection that waits at least timeout for anything, and is
// closed when life ends.
func NewConnection(life *Lifetime, addrs []string, dial system.Dialer, timeout time.Duration) *Connection {
	l := &Connection{life: life, dial: dial, timeout: timeout, addrs: slices.Clone(addrs), avoided: map[string]time.Time{}, needed: make(chan struct{}, 1)}
	rand.Shuffle(len(addrs), func(i, j int) { l.addrs[i], l.addrs[j] = l.addrs[j], l.addrs[i] })
	context.AfterFunc(life.Context(), l.Hangup)
	return l
}

type serverConn struct {
	net.Conn
	connection *Connection
	addr       string
	reads      atomic.Uint64
}

func (c *serverConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 && c.reads.Add(1) == 1 {
		c.connection.greeted()
	}
	return n, err
}

// leave gives up on a silent server, unless the connection has already moved on.
func (c *serverConn) leave() {
	l := c.connection
	l.mu.Lock()
	current := l.conn == c
	l.mu.Unlock()
	if current {
		l.avoid(c.addr)
		_ = c.Close() // the library may have closed it first
	}
}

// Dial connects to the next server that will have it.
func (l *Connection) Dial(ctx context.Context) (net.Conn, error) {
	for l.life.Over(ctx) == nil {
		addr, backoff := l.next()
		time.Sleep(rand.N(backoff + 1))
		l.backOffIfIdle()
		timeout := l.Timeout()
		attempt, cancel := context.WithTimeout(ctx, timeout)
		conn, err := l.dial(attempt, addr)
		if err == nil {
			cancel()
			return l.adopt(&serverConn{Conn: conn, connection: l, addr: addr}, timeout), nil
		}
		if attempt.Err() != nil {
			l.avoid(addr)
		}
		cancel()
	}
	return nil, l.life.Over(ctx)
}

// Need says that a call waits for the connection, until done is called.
func (l *Connection) Need() (done func()) {
	l.waiting.Add(1)
	select {
	case l.needed <- struct{}{}:
	default:
	}
	return func() { l.waiting.Add(-1) }
}

// backOffIfIdle lets the clients that need a server go first.
func (l *Connection) backOffIfIdle() {
	for enough := time.After(rand.N(idleBackoff)); l.waiting.Load() == 0; {
		select {
		case <-l.needed:
		case <-enough:
			return
		case <-l.life.Context().Done():
			return
		}
	}
}

func (l *Connection) next() (addr string, backoff time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	i := max(slices.IndexFunc(l.addrs, func(addr string) bool { return time.Now().After(l.avoided[addr]) }), 0)
	addr, backoff = l.addrs[i], l.backoff
	l.addrs = append(slices.Delete(l.addrs, i, i+1), addr)
	l.conn, l.backoff = nil, min(max(2*backoff, firstBackoff), lastBackoff)
	return addr, backoff
}

// avoid passes over a silent server for a while, and has the next tried at once.
func (l *Connection) avoid(addr string) {
	l.Unanswered()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.avoided[addr], l.backoff = time.Now().Add(Renewal), 0
}

// adopt gives a server some time to greet: a paused one's kernel still accepts.
func (l *Connection) adopt(c *serverConn, timeout time.Duration) net.Conn {
	l.mu.Lock()
	l.conn = c
	l.mu.Unlock()
	c.awaitGreeting(timeout, time.Now().Add(Renewal))
	if l.life.Err() != nil {
		l.Hangup()
	}
	return c
}

// awaitGreeting is patient for longer while no call waits. After an election
// every client is greeted at once, and one that left would only queue again.
func (c *serverConn) awaitGreeting(timeout time.Duration, limit time.Time) {
	time.AfterFunc(timeout, func() {
		switch {
		case c.reads.Load() > 0:
		case c.connection.waiting.Load() > 0 || time.Now().After(limit):
			c.leave()
		default:
			c.awaitGreeting(timeout, limit)
		}
	})
}

func (l *Connection) greeted() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.backoff, l.troubled = 0, time.Time{}
}

// Hangup closes the connection.
func (l *Connection) Hangup() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.conn != nil {
		_ = l.conn.Close() // the library may have closed it first
	}
}

// Suspect returns a function that gives up on the server now in use, to be
// called when a wait has timed out. It does nothing if there is none, if it has
// since said anything, or if the connection has moved.
func (l *Connection) Suspect(timeout time.Duration) (leave func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	c := l.conn
	if c == nil || c.reads.Load() == 0 {
		return func() {}
	}
	reads, since := c.reads.Load(), time.Now()
	return func() {
		// If we are late, the answer may only be waiting for us to read it.
		if c.reads.Load() == reads && time.Since(since) < timeout+timeout/4 {
			c.leave()
		}
	}
}

// Timeout returns how long to wait for an answer. It grows while answers are
// slow or missing, or retries would finish off servers that are only busy.
func (l *Connection) Timeout() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	timeout := l.timeout
	silent := 0
	for _, until := range l.avoided {
		if time.Since(until) < Lease {
			silent++
		}
	}
	// One silent server has failed. Several are more likely busy, or we are.
	timeout <<= max(silent-1, 0)
	if time.Since(l.answered) < Renewal {
		timeout = max(timeout, 2*l.lastWait)
	}
	if !l.troubled.IsZero() {
		timeout = max(timeout, time.Since(l.troubled)/2)
	}
	return min(timeout, Renewal)
}

// Answered notes how long an answer took.
func (l *Connection) Answered(wait time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.answered, l.lastWait, l.troubled = time.Now(), wait, time.Time{}
}

// Unanswered notes that a wait has timed out.
func (l *Connection) Unanswered() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.troubled.IsZero() {
		l.troubled = time.Now()
	}
}
