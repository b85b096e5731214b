package agent

// The Go client already finds a server that is well, of the right cell and in the right zone. So the agent has no
// policy of its own for its callers' sessions: each of their calls gets a connection to that same server.

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"time"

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

// lateGreeting is how long a server may take to greet a caller's connection before we doubt it.
const lateGreeting = 100 * time.Millisecond

type router struct {
	// ask makes some call in the agent's own session. A client leaves a hung server soonest while a call of its own waits.
	ask    func(context.Context)
	asking atomic.Bool

	dial      wire.Dialer
	principal *pb.Principal
	latest    atomic.Pointer[route] // set before the first session opens
}

// follow ends the calls on the last route, whose server may have hung. Each can be made again (P8).
func (r *router) follow(addr string, welcome *pb.Welcome) {
	life, end := context.WithCancel(context.Background())
	if last := r.latest.Swap(&route{addr, welcome, life, end}); last != nil {
		last.end()
	}
}

func (r *router) welcome(context.Context) *pb.Welcome { return r.latest.Load().welcome }

// connect greets the latest server as the agent's principal, whoever the hello names, and only if it is still of our cell (P13).
func (r *router) connect(ctx context.Context, hello *pb.Hello) (net.Conn, *pb.Welcome, error) {
	to := r.latest.Load()
	hello.Principal = r.principal // mutant:agent-principal
	hello.Cell = to.welcome.Cell
	hello.CellId = to.welcome.CellId
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(to.life, cancel)()
	defer time.AfterFunc(lateGreeting, func() { r.doubt(ctx) }).Stop()
	nc, welcome, err := wire.Dial(ctx, r.dial, to.addr, hello)
	if err != nil {
		// One server's refusal is not the cell's answer to the call, so the error must not have its kind.
		return nil, nil, fmt.Errorf("the agent's server did not take the call: %v", err) //nolint:errorlint // as above
	}
	return routedConn{nc, context.AfterFunc(to.life, func() { _ = nc.Close() })}, welcome, nil
}

func (r *router) doubt(ctx context.Context) {
	if r.asking.CompareAndSwap(false, true) {
		defer r.asking.Store(false)
		r.ask(ctx)
	}
}

// A routedConn is closed when its route ends.
type routedConn struct {
	net.Conn
	forget func() bool
}

func (c routedConn) Close() error {
	c.forget()
	return c.Conn.Close()
}
