package trust

// When a proxy is lost, thousands of its clients come at once, each with half a
// millisecond of arithmetic. Go runs goroutines in turn, so if all were let
// loose a KeepAlive would wait behind them (L5). Instead only a few compute at
// a time. One that waits for its caller has no place among those few, so a
// caller who stalls keeps nobody out. A stranger can make its own handshake a
// hundred times more expensive than an honest one, so addresses share time, not turns.

import (
	"bytes"
	"context"
	"errors"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/bastion/internal/net/fair"
)

// maxWait is under the second after which a client first tries another address.
// In a crowd, work begun later than that would be done for nobody.
const maxWait = 700 * time.Millisecond

// fewHandshakes are no crowd. If so few wait that long, the machine has stalled or is starved. Callers then
// allow more time at each try, and to refuse them would only have it do the same work again.
const fewHandshakes = 16

// A firstStepQueue has the handshakes that wait to begin their arithmetic.
type firstStepQueue struct {
	*fair.CPUScheduler
	waiting atomic.Int32
}

// crowdedAlert is TLS's internal_error, which package tls sends for errBusy. It tells a caller that the server
// runs and has no time for it, at no cost in arithmetic. The caller then slows down, and its session waits on (L6).
var crowdedAlert = []byte{21, 3, 3, 0, 2, 2, 80}

// A ration allows fewHandshakes in each second.
type ration struct {
	mu    sync.Mutex
	since time.Time
	taken int
}

func (r *ration) take(now time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if now.Sub(r.since) >= time.Second {
		r.since = now
		r.taken = 0
	}
	r.taken++
	return r.taken <= fewHandshakes
}

var errBusy = errors.New("too many handshakes are waiting")

// newScheduler has room for a quarter of the threads. A crowd takes two schedulers.
func newScheduler() *fair.CPUScheduler { return fair.NewCPUScheduler(max(1, runtime.GOMAXPROCS(0)/4)) }

// A pacedConn holds a place in a scheduler from the end of one read to the start of
// the next. After end it is a plain connection.
type pacedConn struct {
	net.Conn
	ctx   context.Context // ends when the handshake is given up; nil after end
	from  fair.Owner
	then  *fair.CPUScheduler // for all steps but the one that begin starts
	leave func()             // nil unless it is in a scheduler

	ifServer *fair.CPUScheduler // replaces then, if the first bytes offer serverProtocol; nil after those
}

// newPacedConn paces from the first byte, since even to parse a caller's hello takes time if thousands come at once.
func newPacedConn(ctx context.Context, nc net.Conn, steps *fair.CPUScheduler) *pacedConn {
	return &pacedConn{Conn: nc, ctx: ctx, from: fair.Address(nc.RemoteAddr().String()), then: steps}
}

// NetConn gives package wire the socket.
func (c *pacedConn) NetConn() net.Conn { return c.Conn }

// begin waits for a place in first. Other steps take one in c.then, so that a
// handshake that has been paid for does not queue behind new ones.
func (c *pacedConn) begin(first *firstStepQueue) error {
	wait := handshakeTimeout
	if first.waiting.Add(1) > fewHandshakes {
		wait = maxWait
	}
	defer first.waiting.Add(-1)
	ctx, cancel := context.WithTimeout(c.ctx, wait)
	defer cancel()
	c.leaveScheduler()
	c.leave = first.Enter(ctx, c.from)
	if c.leave == nil {
		return errBusy
	}
	return nil
}

func (c *pacedConn) Read(p []byte) (int, error) {
	c.leaveScheduler()
	n, err := c.Conn.Read(p)
	if c.then != nil && n > 0 {
		if c.ifServer != nil && bytes.Contains(p[:n], []byte(serverProtocol)) { // to parse them would take a turn among the crowd
			c.then = c.ifServer
		}
		c.ifServer = nil
		c.leave = c.then.Enter(c.ctx, c.from)
		if c.leave == nil {
			return 0, errBusy
		}
	}
	return n, err
}

func (c *pacedConn) leaveScheduler() {
	if c.leave != nil {
		c.leave()
		c.leave = nil
	}
}

func (c *pacedConn) end() {
	c.leaveScheduler()
	c.ctx, c.from, c.then = nil, fair.Owner{}, nil
}
