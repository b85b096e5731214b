package bastion

import (
	"context"
	"errors"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/dial"
	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/dialer"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

// A connector makes a client's connections.
type connector struct {
	*dialer.Dialer
	past *pastSeen
	// looksUpAhead is false if the dialer is the application's, and so has its own idea of names.
	looksUpAhead bool
	connected    func(addr string, welcome *pb.Welcome) // see wire.Errand
	replaced     func(why error)                        // likewise
}

// newConnector completes the caller from the options.
func newConnector(caller dial.Caller, o options) (connector, error) {
	caller.Zone = o.zone
	caller.Placement = dial.Placement(o.placement)
	caller.Certified = o.certified
	past, principal := &pastSeen{revision: &wire.Seen{}}, o.principal
	hello := func() *pb.Hello {
		hello := &pb.Hello{Principal: principal}
		hello.Seen = past.revision.Load() // mutant:R2-hello
		return hello
	}
	observe := func(_ *dial.Dialer, g dialer.Greeting) {
		if g.Welcome.GetWentBack() {
			past.refusal.Store(g.Welcome.Error)
		}
	}
	d, err := dialer.New(caller, dialer.Transport{Dial: o.dial, LookUp: o.lookUp, Hello: hello, Observe: observe})
	return connector{Dialer: d, past: past, looksUpAhead: o.lookUp != nil}, err
}

// lookUpAhead begins to look up every name that may have to be dialled. See wire.LookUpAhead.
func (k connector) lookUpAhead(core *dial.Dialer, _ clock.Instant) {
	if k.looksUpAhead {
		wire.LookUpAhead(core.Names())
	}
}

// stayConnected keeps the session on some connection until ctx ends. It
// calls giveUp whenever there is reason to, and goes on trying.
func (d *driver) stayConnected(ctx context.Context, k connector, giveUp func(error)) {
	defer close(d.stopped)
	k.Start(ctx)
	k.OnReplaced(func(why error) {
		k.past.replaced.Store(&why)
		if k.replaced != nil {
			k.replaced(why)
		}
		giveUp(why)
		d.step(d.session.Expire)
	})
	refused := func(why error) {
		if errors.Is(why, ErrPermission) {
			k.past.refusal.Store(pb.Errorf(pb.Code_PERMISSION, "%v", why))
		}
		giveUp(why)
	}
	for {
		conn, err := k.Connect(refused)
		if err != nil {
			d.dialErr = k.Stop()
			return
		}
		k.Tell(k.lookUpAhead)
		if k.connected != nil {
			k.connected(conn.Addr, conn.Welcome)
		}
		d.useConnection(ctx, &link{connector: k, cell: conn.Welcome.Cell, cellID: conn.Welcome.CellId}, conn.Conn, conn.Welcome.TakesFragments)
	}
}

// A link passes what happens on one connection to the connector. Most frames need not touch that.
type link struct {
	seen        uint64        // as the connector knows it
	hasSession  bool          // likewise
	lease       time.Duration // likewise
	wasRenewed  bool
	unreachable []string // the replicas that the proxy has just said that it cannot reach

	connector
	cell   string // of its server
	cellID uint64
}

func (d *driver) useConnection(ctx context.Context, l *link, conn *wire.Conn, takesFragments bool) {
	conn.PrefetchWith(d, l, l.past)
	defer conn.Close()
	defer context.AfterFunc(ctx, conn.Hangup)()
	conn.OnProgress(func() { d.step(func(now clock.Instant) { d.session.Receive(now, &pb.ServerFrame{Receiving: true}) }) })
	d.step(func(now clock.Instant) {
		if d.session.Secret() != 0 {
			d.reconnects++
			l.hasSession = true
		}
		d.conn = conn
		d.link = l
		d.session.Connected(now)
		if takesFragments {
			d.session.AllowFragments()
		}
	})
	for f := new(pb.ServerFrame); conn.Receive(f) == nil; f.Reset() {
		d.receive(f)
	}
	d.step(func(clock.Instant) {
		d.session.Disconnected()
		d.conn = nil
		d.link = nil
	})
}

// receive takes a frame from the present connection.
func (d *driver) receive(f *pb.ServerFrame) {
	if f.Pong || f.Renewal != nil {
		d.awaitsVouch.Store(f.AwaitsVouch)
	}
	d.step(func(now clock.Instant) {
		d.session.Receive(now, f)
		d.link.received(f, d.session.Secret(), d.session.Seen(), d.session.Granted())
	})
}

// received takes a frame, and the session's secret, highest revision and length of lease after it.
func (l *link) received(f *pb.ServerFrame, secret, seen uint64, lease time.Duration) {
	l.unreachable = f.Unreachable
	if lease != l.lease {
		l.lease = lease
		l.Tell(func(core *dial.Dialer, _ clock.Instant) { core.Granted(lease) })
	}
	if seen > l.seen {
		l.seen = seen
		l.past.revision.Note(seen)
	}
	if !l.hasSession && secret != 0 {
		l.hasSession = true
		l.Opened(secret, l.cell, l.cellID)
	}
	if f.Renewal != nil {
		l.past.refusal.Store(nil)
	}
	if !l.wasRenewed && f.Renewal != nil {
		l.wasRenewed = true
		l.Tell(func(core *dial.Dialer, _ clock.Instant) { core.Renewed() })
	}
	if len(f.Replicas) > 0 {
		l.Tell(func(core *dial.Dialer, _ clock.Instant) { core.LearnReplicas(f.Replicas) })
		l.Tell(l.lookUpAhead)
	}
	if f.Replaced != nil {
		l.Tell(func(core *dial.Dialer, _ clock.Instant) { core.Leave(dial.ToldOfReplacement(f.Replaced)) })
	}
	if f.Move != nil {
		l.Tell(func(core *dial.Dialer, now clock.Instant) { core.Move(now, f.Move) })
	}
}

// search starts or stops a search, as the session asks.
func (l *link) search(search session.Search, isLate bool) {
	if search == session.NoSearch {
		return
	}
	l.Tell(func(core *dial.Dialer, now clock.Instant) {
		core.Search(search, l.unreachable)
		if isLate {
			core.Hurry(now)
		}
	})
}
