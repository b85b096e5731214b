// Package dialer runs a dial.Dialer against real sockets, for clients, new proxies and commands.
// Each attempt has a goroutine. At rest it has none, and only its lookout's timer.
package dialer

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/dial"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

// A Transport is how servers are reached.
type Transport struct {
	// Dial makes a connection, and puts it in TLS if need be. The dialer under that must be one that Paced has returned.
	Dial wire.Dialer
	// LookUp is nil if the dialer is an application's, and so has its own idea of names.
	LookUp wire.LookUp
	// Hello returns a hello that lacks only the cell, the zone and the session.
	Hello func() *pb.Hello
	// Observe, unless it is nil, follows each step, and is told if that was the end of an attempt. It must not call the Dialer.
	Observe func(*dial.Dialer, Greeting)
}

// A Greeting is an attempt that has ended.
type Greeting struct {
	Addr    string
	Welcome *pb.Welcome // a refusal too
	Local   net.Addr    // our end of the connection; nil unless the server let us in
	Err     error
}

// A Connection is one that a server of the right cell has let in.
type Connection struct {
	*wire.Conn
	Welcome *pb.Welcome
	Addr    string // that was dialled
}

// A Dialer makes one connection after another. It hangs up the present one when it has found a better.
type Dialer struct {
	transport Transport
	tasks     sync.WaitGroup

	signOfLifeAt atomic.Int64 // as of the last step
	onSignOfLife func()       // may be nil

	mu       sync.Mutex
	core     *dial.Dialer
	ctx      context.Context // of attempts and look-ups; nil unless it has been started
	secret   uint64
	attempts []*attempt
	spare    int // sockets, as counted in spareSockets
	timer    *time.Timer
	timerAt  clock.Instant
	present  *wire.Conn    // the last that Connect returned
	next     Connection    // one that it has yet to return
	changed  chan struct{} // nil unless Connect is waiting

	lookout    *Lookout    // nil unless there is a session
	onReplaced func(error) // nil once it has been called
}

// New returns a Dialer that has yet to be started. It fails if the caller's cell or zone is malformed.
func New(caller dial.Caller, t Transport) (*Dialer, error) {
	caller.LooksUp = t.LookUp != nil
	caller.MayHaveMore = mayHaveMore
	core, err := dial.New(caller, rand.Uint64())
	if err != nil {
		return nil, err
	}
	return &Dialer{transport: t, core: core}, nil
}

// Successor returns a Dialer for the session after this one's. It keeps to the same cell.
func (d *Dialer) Successor() *Dialer {
	d.mu.Lock()
	defer d.mu.Unlock()
	return &Dialer{transport: d.transport, onSignOfLife: d.onSignOfLife, core: d.core.Successor(rand.Uint64())}
}

// Start lets it dial, for one session. When ctx has ended, call Stop.
func (d *Dialer) Start(ctx context.Context) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.ctx = ctx
}

// OnReplaced has end called, once and on a goroutine of its own, if the cell's restoration is found serving. Call it after each Start.
func (d *Dialer) OnReplaced(end func(why error)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.onReplaced = end
}

// Stop waits until nothing of it is left running, and returns why it had no connection, if it knows. It may be started again.
func (d *Dialer) Stop() (why error) {
	defer d.tasks.Wait()
	var lookout *Lookout
	defer func() { lookout.Stop() }() // without the lock, for which it may be waiting
	d.mu.Lock()
	defer d.mu.Unlock()
	lookout, d.lookout = d.lookout, nil
	why = d.core.Explain()
	d.core.Reset()
	d.countSpareSockets()
	for _, a := range d.attempts {
		a.close()
	}
	d.attempts = nil
	d.dropNext()
	d.wakeAt(0, clock.Never)
	d.ctx = nil
	d.secret = 0
	d.present = nil
	return why
}

// Connect returns the next connection, once the last has ended. It fails only when the context of Start ends.
// It calls refused whenever there is reason to give up, and goes on trying.
func (d *Dialer) Connect(refused func(error)) (Connection, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.present = nil
	if d.next.Conn == nil && d.ctx.Err() == nil {
		now := clock.Now()
		d.core.Disconnected(now)
		d.act(now, Greeting{})
	}
	for ctx := d.ctx; d.next.Conn == nil || ctx.Err() != nil; {
		if err := d.core.Refusal(); err != nil {
			refused(err)
		}
		if ctx.Err() != nil {
			return Connection{}, ctx.Err()
		}
		changed := make(chan struct{})
		d.changed = changed
		d.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
		d.mu.Lock()
	}
	next := d.next
	d.next = Connection{}
	d.present = next.Conn
	return next, nil
}

// Opened says that a session has been opened, by the cell of that name and id. Every later hello names both.
func (d *Dialer) Opened(secret uint64, cell string, id uint64) {
	d.step(func(now clock.Instant) {
		d.secret = secret
		d.lookout = StartLookout(d.ctx, d.core.Opened(now, cell, id), d.transport, func(why error) {
			d.step(func(clock.Instant) { d.core.Leave(why) })
		})
		if d.next.Conn != nil { // its hello named neither
			d.dropNext()
			d.core.Disconnected(now)
		}
	})
}

// SignOfLifeAt is the core's. It takes no lock.
func (d *Dialer) SignOfLifeAt() clock.Instant { return clock.Instant(d.signOfLifeAt.Load()) }

// OnSignOfLife has f called at each, here and in successors. Call it before Start.
func (d *Dialer) OnSignOfLife(f func()) { d.onSignOfLife = f }

// Tell gives the core news of the present connection, unless that is being replaced.
func (d *Dialer) Tell(news func(*dial.Dialer, clock.Instant)) {
	d.step(func(now clock.Instant) {
		if d.next.Conn == nil {
			news(d.core, now)
		}
	})
}

func (d *Dialer) dropNext() {
	if d.next.Conn != nil {
		d.next.Close()
		d.next = Connection{}
	}
}

// step runs f on the core, and then does what the core asks.
func (d *Dialer) step(f func(now clock.Instant)) { d.stepAfter(Greeting{}, f) }

func (d *Dialer) stepAfter(g Greeting, f func(now clock.Instant)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.ctx != nil && d.ctx.Err() == nil { // a greeting that was cut short is no sign that its server is silent
		now := clock.Now()
		f(now)
		d.act(now, g)
	}
}

func (d *Dialer) act(now clock.Instant, g Greeting) {
	for action, ok := d.core.Next(now); ok; action, ok = d.core.Next(now) {
		d.do(action)
	}
	d.countSpareSockets()
	d.wakeAt(now, d.core.Deadline())
	at := int64(d.core.SignOfLifeAt())
	if before := d.signOfLifeAt.Swap(at); at != before && d.onSignOfLife != nil {
		d.onSignOfLife()
	}
	if why, end := d.core.Replaced(), d.onReplaced; why != nil && end != nil {
		d.onReplaced = nil
		d.tasks.Go(func() { end(why) })
	}
	if d.transport.Observe != nil {
		d.transport.Observe(d.core, g)
	}
	if d.changed != nil && (d.next.Conn != nil || d.core.Refusal() != nil) {
		close(d.changed)
		d.changed = nil
	}
}

func (d *Dialer) wakeAt(now, at clock.Instant) {
	d.timerAt = at
	switch {
	case at == clock.Never && d.timer == nil:
	case at == clock.Never:
		d.timer.Stop()
		d.timer = nil
	case d.timer == nil:
		d.timer = time.AfterFunc(at.Sub(now), d.ring)
	default:
		d.timer.Reset(at.Sub(now))
	}
}

func (d *Dialer) ring() {
	d.step(func(now clock.Instant) { d.core.RanLate(max(now.Sub(d.timerAt), 0)) })
}
