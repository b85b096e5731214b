package fair

import (
	"context"
	"errors"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// A stranger is a caller that has not proved who it is. Its connection may last so long, and
// bring so many bytes: enough for a TLS handshake with a chain of several RSA certificates.
const (
	StrangerTime  = 10 * time.Second
	StrangerBytes = 16 << 10
)

// stalledAfter is longer than an honest stranger needs. After that it gives way to newer connections
// from its own address, since behind a load balancer that is everybody's.
const stalledAfter = 2 * time.Second

// ErrTooMuch is what Read returns once a connection has brought all that it may.
var ErrTooMuch = errors.New("the caller has sent more bytes than it may")

// Listener gives each connection one place in a pool of strangers, in the name of its
// address, and closes one that gets none or loses it. What it accepts is a *Conn.
// If listeners share a pool, an address has a share at each, so that to fill one does not close the other.
func Listener(l net.Listener, strangers *EvictingPool) net.Listener {
	return listener{l, l.Addr().String(), strangers}
}

type listener struct {
	net.Listener
	name      string
	strangers *EvictingPool
}

func (l listener) Accept() (net.Conn, error) {
	for {
		nc, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		c := &Conn{Conn: nc}
		c.Allow(StrangerBytes)
		c.ctx, c.cancel = context.WithCancel(context.Background())
		from := Address(nc.RemoteAddr().String())
		from.Group += " to " + l.name
		if c.move(l.strangers.TakeInLine(from, c.drop), time.AfterFunc(stalledAfter, c.stall)) {
			return c, nil
		}
		c.drop()
	}
}

// A Conn is a connection that holds a place in an EvictingPool until it is closed.
type Conn struct {
	net.Conn
	allowance atomic.Int64 // bytes that may still be read
	ctx       context.Context
	cancel    context.CancelFunc

	mu     sync.Mutex
	slot   *Allocation
	expiry *time.Timer // nil once it has been admitted

	isAnswered bool // see NoteAnswered; guarded by mu

	farewell atomic.Pointer[[]byte]
}

// ConnOf returns the Conn that nc is or wraps, or nil. Wrappers have a NetConn method, as tls.Conn does.
func ConnOf(nc net.Conn) *Conn {
	for {
		switch c := nc.(type) {
		case *Conn:
			return c
		case interface{ NetConn() net.Conn }:
			nc = c.NetConn()
		default:
			return nil
		}
	}
}

// NetConn returns the connection that was accepted.
func (c *Conn) NetConn() net.Conn { return c.Conn }

// Context ends when the connection is closed.
func (c *Conn) Context() context.Context { return c.ctx }

// Admit gives the connection a place in another pool, in its owner's name, and lifts a
// stranger's limits. If it gets no place it stays a stranger, and Admit reports false.
func (c *Conn) Admit(pool *EvictingPool, owner Owner) bool {
	admitted := c.move(pool.Take(owner, 1, c.drop), nil)
	if admitted {
		c.Allow(math.MaxInt64)
	}
	return admitted
}

// move takes over slot and expiry, whether or not it succeeds. Either may be nil.
func (c *Conn) move(slot *Allocation, expiry *time.Timer) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	moved := slot != nil && c.ctx.Err() == nil
	if moved {
		c.slot, slot = slot, c.slot
		c.expiry, expiry = expiry, c.expiry
	}
	slot.Release()
	if expiry != nil {
		expiry.Stop()
	}
	return moved
}

// KeepPlace is for a stranger whose handshake has begun to cost work. It gives way to no newer one of its address until it has stalled.
func (c *Conn) KeepPlace() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.slot.LeaveLine()
}

// NoteAnswered is for a stranger on whose handshake the server has spent its arithmetic. To evict it would waste
// that, and in a crowd either end may be slow. So it is not taken to have stalled, while there is room for such.
func (c *Conn) NoteAnswered() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.isAnswered = true
}

// TakeSecondPlace is for a stranger that holds more memory than one place stands for. That makes it the first of its address to be evicted.
func (c *Conn) TakeSecondPlace() {
	c.mu.Lock()
	slot := c.slot
	c.mu.Unlock() // an eviction takes it
	slot.Add(1)
}

// stall demotes a connection that is still a stranger's, and gives it the rest of its time.
func (c *Conn) stall() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.expiry != nil && c.ctx.Err() == nil {
		if !c.isAnswered || !c.slot.spare() {
			c.slot.Demote()
		}
		c.expiry = time.AfterFunc(StrangerTime-stalledAfter, c.drop)
	}
}

// Allow sets how many more bytes may be read.
func (c *Conn) Allow(bytes int64) { c.allowance.Store(bytes) }

func (c *Conn) Read(p []byte) (int, error) {
	allowance := c.allowance.Load()
	if allowance <= 0 {
		return 0, ErrTooMuch
	}
	n, err := c.Conn.Read(p[:min(int64(len(p)), allowance)])
	c.allowance.Add(int64(-n))
	return n, err
}

// Close gives back the connection's place.
func (c *Conn) Close() error {
	err := c.Conn.Close()
	c.cancel()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.slot.Release()
	if c.expiry != nil {
		c.expiry.Stop()
	}
	return err
}

// SetFarewell gives a few bytes to send if the connection loses its place, or nil for none. Set nil before anything is written.
func (c *Conn) SetFarewell(bytes *[]byte) { c.farewell.Store(bytes) }

func (c *Conn) drop() {
	if bytes := c.farewell.Swap(nil); bytes != nil {
		_, _ = c.Write(*bytes) // the socket's buffer is empty, so this does not wait
	}
	_ = c.Close() // it fails only if closed already
}
