package agent

// The Go client already finds a server that is well, of the right cell and in the right zone. So the agent has no
// policy of its own for its callers' sessions: their calls go to that same server.

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

// A route is a server that the agent's client has taken. It stands until that takes another, even while the agent has
// no session, so that callers can renew theirs.
type route struct {
	addr    string
	welcome *pb.Welcome
	life    context.Context
	end     context.CancelFunc
}

const (
	// lateGreeting is how long a server may take to greet a caller's connection, or to answer on one that was kept, before we doubt it.
	lateGreeting = 100 * time.Millisecond
	// maxSilence is that of a server which the client has left. The gateway pings three times in it.
	maxSilence = 1500 * time.Millisecond
	// signLasts is longer than a client that crowded servers turn away waits between its handshakes.
	signLasts = 5 * time.Second
)

type router struct {
	// ask makes some call in the agent's own session. A client leaves a hung server soonest while a call of its own waits.
	ask    func(context.Context)
	asking atomic.Bool

	// cell ends if the cell's restoration is found serving. No caller's call may then reach the old cell.
	cell context.Context

	seen wire.Seen // by the agent's own client, and in its callers' sessions

	dial      wire.Dialer
	principal *pb.Principal
	latest    atomic.Pointer[route] // set before the first session opens

	signOfLifeAt atomic.Int64 // a clock.Instant; zero if there has been none since the latest route was taken
}

// follow ends the last route.
func (r *router) follow(addr string, welcome *pb.Welcome) {
	life, end := context.WithCancel(context.Background())
	if last := r.latest.Swap(&route{addr, welcome, life, end}); last != nil {
		last.end()
	}
	r.signOfLifeAt.Store(0)
}

func (r *router) noteSignOfLife() { r.signOfLifeAt.Store(int64(clock.Now())) }

func (r *router) hasFreshSignOfLife() bool {
	at := clock.Instant(r.signOfLifeAt.Load())
	return at != 0 && clock.Now().Sub(at) < signLasts
}

func (r *router) welcome(context.Context) *pb.Welcome { return r.latest.Load().welcome }

func (r *router) leftCell() uint64 {
	if r.cell.Err() == nil {
		return 0
	}
	return r.latest.Load().welcome.CellId
}

// connect greets the latest server as the agent's principal, whoever the hello names, and only if it is still of our cell (P13).
func (r *router) connect(ctx context.Context, hello *pb.Hello) (net.Conn, *pb.Welcome, error) {
	if why := context.Cause(r.cell); why != nil {
		return nil, nil, fmt.Errorf("the agent must be restarted: %v", why) //nolint:errorlint // the call may have been sent before
	}
	to := r.latest.Load()
	hello.Principal = r.principal // mutant:agent-principal
	hello.Seen = max(hello.Seen, r.seen.Load())
	hello.Cell = to.welcome.Cell
	hello.CellId = to.welcome.CellId
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	conn := &routedConn{}
	conn.watch(r.cell, to)
	defer context.AfterFunc(conn.life, cancel)()
	defer r.doubtIfLate(ctx)()
	nc, welcome, err := wire.Dial(ctx, r.dial, to.addr, hello)
	if err != nil {
		conn.end()
		// One server's refusal is not the cell's answer to the call, so the error must not have its kind.
		return nil, welcome, fmt.Errorf("the agent's server did not take the call: %v", err) //nolint:errorlint // as above
	}
	conn.Conn = nc
	conn.heardAt.Store(int64(clock.Now()))
	context.AfterFunc(conn.life, func() { _ = nc.Close() })
	return conn, welcome, nil
}

// life ends with the latest route.
func (r *router) life() context.Context { return r.latest.Load().life }

func (r *router) doubtIfLate(ctx context.Context) (stop func() bool) {
	return time.AfterFunc(lateGreeting, func() { r.doubt(ctx) }).Stop
}

func (r *router) doubt(ctx context.Context) {
	if r.asking.CompareAndSwap(false, true) {
		defer r.asking.Store(false)
		r.ask(ctx)
	}
}

// A routedConn is closed if its route has ended and its server is silent. The call can then be made again (P8).
// The end of the route is not enough: where all links are slow the client keeps moving, and no call would ever finish.
type routedConn struct {
	net.Conn
	heardAt atomic.Int64 // a clock.Instant
	life    context.Context
	end     func()
}

func (c *routedConn) watch(cell context.Context, on *route) {
	life, cancel := context.WithCancel(cell)
	c.heardAt.Store(int64(clock.Now()))
	left := func() time.Duration { return maxSilence - clock.Now().Sub(clock.Instant(c.heardAt.Load())) }
	forget := context.AfterFunc(on.life, func() {
		defer cancel()
		for left() > 0 && clock.Sleep(life, left()) {
			continue
		}
	})
	c.life = life
	c.end = func() {
		forget()
		cancel()
	}
}

func (c *routedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.heardAt.Store(int64(clock.Now()))
	return n, err
}

func (c *routedConn) Close() error {
	defer c.end()
	return c.Conn.Close()
}
