package dialer

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"syscall"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/dial"
	"github.com/tallowmere/bastion/internal/net/trust"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

// freshHello is how long a hello stands though the caller has since seen more of its cell, on the connection that it
// still has. A server checks what it was told, so after a longer wait it might not notice that the cell has gone back (R2).
const freshHello = 4 * time.Second

var errOutdated = errors.New("the server answered a hello that is out of date")

// An attempt is a connection that the core has asked for, and has yet to use or close.
type attempt struct {
	dialer  *Dialer
	id      dial.ID
	addr    string
	cancel  context.CancelFunc
	isProbe bool

	mayGreet chan struct{} // is closed when the handshake may begin
	hello    *pb.Hello     // is filled in by then

	// These are set, under the Dialer's lock, once a server has let it in.
	conn    net.Conn
	welcome *pb.Welcome
}

// attemptKey is the key in a dial's context of its *attempt, which must pass through TLS's dialer to the one under it.
type attemptKey struct{}

// Paced wraps the dialer that is under TLS, so that a handshake waits until the core allows it.
func Paced(connect wire.Dialer) wire.Dialer {
	return func(ctx context.Context, addr string) (net.Conn, error) {
		nc, err := connect(ctx, addr)
		if err != nil {
			return nil, err
		}
		a, isPaced := ctx.Value(attemptKey{}).(*attempt)
		if !isPaced { // a lookout's
			return nc, nil
		}
		if a.isProbe {
			a.probe(ctx, nc)
			return nil, net.ErrClosed
		}
		remote := addr
		if tcp, ok := nc.RemoteAddr().(*net.TCPAddr); ok {
			remote = tcp.String()
		}
		a.dialer.step(func(now clock.Instant) { a.dialer.core.Connected(now, a.id, remote) })
		select {
		case <-a.mayGreet:
			return nc, nil
		case <-ctx.Done():
			_ = nc.Close() // nothing has been sent on it
			return nil, ctx.Err()
		}
	}
}

// probe closes the connection. It learns nothing from one that cannot be half closed.
func (a *attempt) probe(ctx context.Context, nc net.Conn) {
	defer nc.Close()
	defer context.AfterFunc(ctx, func() { _ = nc.Close() })()
	if half, ok := nc.(interface{ CloseWrite() error }); !ok || half.CloseWrite() != nil {
		return
	}
	if _, err := nc.Read(make([]byte, 1)); err == nil || errors.Is(err, io.EOF) {
		a.dialer.step(func(clock.Instant) { a.dialer.core.Awake(a.id) })
	}
}

// do is used under d.mu.
func (d *Dialer) do(action dial.Action) {
	i := slices.IndexFunc(d.attempts, func(a *attempt) bool { return a.id == action.Attempt })
	switch action.Verb {
	case dial.LookUp:
		d.lookUp(d.ctx, action.Addr)
	case dial.Connect:
		ctx, cancel := context.WithTimeout(d.ctx, dial.LongestAttempt) // for a dialer that plans by its deadline
		a := &attempt{dialer: d, id: action.Attempt, addr: action.Addr, cancel: cancel, mayGreet: make(chan struct{}), hello: d.transport.Hello()}
		d.attempts = append(d.attempts, a)
		d.tasks.Go(func() { a.run(ctx, action.Addr) })
	case dial.Probe:
		ctx, cancel := context.WithTimeout(d.ctx, dial.LongestAttempt)
		a := &attempt{dialer: d, id: action.Attempt, cancel: cancel, isProbe: true}
		d.attempts = append(d.attempts, a)
		d.tasks.Go(func() { _, _ = d.transport.Dial(context.WithValue(ctx, attemptKey{}, a), action.Addr) }) // Paced does the rest, and fails
	case dial.Greet:
		hello := d.attempts[i].hello
		hello.Cell = action.Cell
		hello.CellId = action.CellID
		hello.Zone = action.Zone
		hello.Session = d.secret
		hello.WantsAllProxies = action.WantsAllProxies
		close(d.attempts[i].mayGreet)
	case dial.Close:
		d.take(i).close()
	case dial.Use:
		a := d.take(i)
		a.cancel()
		d.dropNext()
		d.next = Connection{wire.NewConn(a.conn, wire.ClientLimits), a.welcome, a.addr}
		if d.present != nil {
			d.present.Hangup() // what was unanswered is sent again, as after any break (P8)
		}
	}
}

func (d *Dialer) take(i int) *attempt {
	a := d.attempts[i]
	d.attempts = slices.Delete(d.attempts, i, i+1)
	return a
}

func (d *Dialer) lookUp(ctx context.Context, name string) {
	d.tasks.Go(func() {
		servers := d.transport.LookUp(ctx, name)
		d.step(func(now clock.Instant) { d.core.Resolved(now, name, servers) })
	})
}

func (a *attempt) run(ctx context.Context, addr string) {
	d := a.dialer
	began := clock.Now()
	nc, welcome, err := wire.Dial(context.WithValue(ctx, attemptKey{}, a), d.transport.Dial, addr, a.hello)
	g := Greeting{Addr: addr, Welcome: welcome, Err: err}
	if err == nil {
		g.Local = nc.LocalAddr()
	}
	isKept := false
	if ctx.Err() == nil {
		d.stepAfter(g, func(now clock.Instant) {
			switch {
			case ctx.Err() != nil: // the core has just closed it
			case err == nil && now.Sub(began) > freshHello && a.hello.Seen < d.transport.Hello().Seen:
				d.core.Failed(now, a.id, errOutdated, false)
			case err == nil || welcome.GetError() != nil:
				a.conn = nc
				a.welcome = welcome
				isKept = true
				d.core.Answered(now, a.id, welcome)
			case errors.Is(err, syscall.EMFILE):
				d.core.Failed(now, a.id, err, false)
				d.core.Starved(now)
			default:
				d.core.Failed(now, a.id, err, trust.IsUntrusted(err))
			}
		})
	}
	if nc != nil && !isKept {
		_ = nc.Close()
	}
}

func (a *attempt) close() {
	a.cancel()
	if a.conn != nil {
		a.dialer.tasks.Go(func() { _ = a.conn.Close() }) // in TLS that writes, and so may block
	}
}
