package zookeeper

import (
	"context"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/zk"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/proxy"
)

// A loop runs the front, and is its zk.Outbox.
type loop struct {
	*port
	front   *zk.Front
	clients map[zk.ConnID]*client
	packets wire.Outbox
	toRelay []relayed
	hungUp  []*client

	counts   figures
	loggedAt clock.Instant
}

// A relayed is a client's arrival at the relay, or a frame of its.
type relayed struct {
	client *client
	hello  *pb.Hello
	frame  *pb.ClientFrame
}

func newLoop(p *port) *loop {
	l := &loop{port: p, clients: map[zk.ConnID]*client{}}
	l.front = zk.New(l, p.Mount, p.Server.Budget(), nonce)
	l.publishFigures()
	return l
}

func (l *loop) run(ctx context.Context) {
	ticks := time.NewTicker(zk.TickEvery)
	defer ticks.Stop()
	seconds := time.NewTicker(time.Second)
	defer seconds.Stop()
	var inputs []input
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-l.inbox.wake:
		case <-ticks.C:
			l.front.Tick(clock.Now())
		case <-seconds.C:
			l.publishFigures()
		}
		inputs = l.inbox.take(inputs[:0])
		for _, in := range inputs {
			l.step(in)
		}
		clear(inputs)
		if more := l.front.Flush(clock.Now()); more {
			l.inbox.signal()
		}
		l.flush()
	}
	l.front.Close()
	l.flush()
}

func (l *loop) publishFigures() {
	f := l.counts
	f.Stats = l.front.Stats()
	l.figures.Store(&f)
}

func (l *loop) step(in input) {
	switch c := in.client; {
	case in.frame != nil:
		l.front.FromRelay(c.id, in.frame)
	case in.request != nil:
		l.counts.received++
		l.front.FromClient(c.id, in.request, in.cameAt)
	case in.first != nil:
		l.clients[c.id] = c
		l.front.Connect(clock.Now(), c.id, c.who, *in.first)
	default:
		l.front.Disconnect(c.id)
	}
}

func (l *loop) flush() {
	if len(l.toRelay)+len(l.hungUp) > 0 {
		l.Server.WithLocals(l.relay)
	}
	l.packets.Flush()
	for _, c := range l.hungUp {
		c.end()
	}
	l.hungUp = nil
	clear(l.toRelay)
	l.toRelay = l.toRelay[:0]
}

func (l *loop) relay(locals proxy.Locals) {
	l.shared.Store(locals.Shared())
	for _, r := range l.toRelay {
		c := r.client
		if r.hello == nil {
			locals.Send(c.relayID, r.frame)
			continue
		}
		c.relayID = locals.Connect(r.hello, c.who.Addr, func(f *pb.ServerFrame) { l.inbox.post(input{client: c, frame: f}) })
	}
	for _, c := range l.hungUp {
		if c.relayID != 0 {
			locals.Disconnect(c.relayID)
		}
	}
}

func (l *loop) ToClient(id zk.ConnID, packet []byte) {
	l.counts.sent++
	l.packets.Send(l.clients[id].conn, wire.Raw(packet), false)
}

func (l *loop) Backlogged(id zk.ConnID) bool {
	c := l.clients[id]
	isBacklogged := c.conn.Queued() >= window
	c.setSlow(&c.isSlowToRead, isBacklogged)
	return isBacklogged
}

func (l *loop) Unread(id zk.ConnID) bool        { return l.clients[id].isUnread() }
func (l *loop) Unreachable(id zk.ConnID) bool   { return l.clients[id].conn.Unreachable() }
func (l *loop) Hurry(id zk.ConnID)              { l.clients[id].hurry() }
func (l *loop) Finished(id zk.ConnID, cost int) { l.clients[id].finish(cost) }

// Hangup logs at most one reason a second. The client cannot be told it.
func (l *loop) Hangup(id zk.ConnID, why error) {
	c := l.clients[id]
	delete(l.clients, id)
	l.hungUp = append(l.hungUp, c)
	if now := clock.Now(); why != nil && now.Sub(l.loggedAt) > time.Second {
		l.loggedAt = now
		l.Logger.Warn("hanging up on a ZooKeeper client", "from", c.who.Addr, "principal", c.who.Principal.Name, "error", why)
	}
}

func (l *loop) Join(id zk.ConnID, who zk.Caller, secret, seen uint64) {
	l.toRelay = append(l.toRelay, relayed{client: l.clients[id], hello: &pb.Hello{Principal: who.Principal, Session: secret, Seen: seen}})
}

func (l *loop) ToRelay(id zk.ConnID, f *pb.ClientFrame) {
	l.toRelay = append(l.toRelay, relayed{client: l.clients[id], frame: f})
}
