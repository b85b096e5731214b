package proxy

import (
	"errors"
	"net/netip"
	"time"

	"github.com/tallowmere/bastion/internal/budget"
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/relay"
	"github.com/tallowmere/bastion/internal/pb"
)

// Locals are the clients that another port of this process keeps for its own callers, whom it has itself
// identified. Their frames are not encoded, so neither side may change one. Use it only within Proxy.WithLocals.
type Locals struct {
	p   *Proxy
	now clock.Instant
}

var errOnlyForLocals = errors.New("ZooKeeper's calls are taken only at a --zookeeper port, in its protocol")

// WithLocals runs f as one step of the proxy, so that all that it sends shares a batch.
func (p *Proxy) WithLocals(f func(Locals)) { p.step(func() { f(Locals{p, p.now}) }) }

// Budget returns how the process's memory is divided.
func (p *Proxy) Budget() budget.Server { return p.pacer.Budget }

// Connect adds a client. Deliver is called under the proxy's lock, and must not block.
func (l Locals) Connect(hello *pb.Hello, from netip.AddrPort, deliver func(*pb.ServerFrame)) relay.ClientID {
	p := l.p
	p.lastClient++
	id := p.lastClient
	p.locals[id] = deliver
	p.relay.Connect(id, hello.Principal, hello.Session)
	p.relay.SetClientSeen(id, hello.Seen)
	p.relay.SetClientZone(id, hello.Zone)
	p.relay.SetClientAddr(id, from)
	return id
}

// Send takes a client's frame.
func (l Locals) Send(id relay.ClientID, f *pb.ClientFrame) { l.p.relay.FromClient(l.now, id, f) }

// DeliverAll has the frames for every client given to deliver from now on, which saves a lookup for each. It is for a
// proxy that has only locals, whose own deliver may then be nil. It is called under the proxy's lock, and must not block.
// It may keep a frame with a renewal only by copying both.
func (l Locals) DeliverAll(deliver func(relay.ClientID, *pb.ServerFrame)) {
	l.p.deliverAll = deliver
	l.p.relay.LendRenewals()
}

// Handle returns a client's, which is good until Disconnect.
func (l Locals) Handle(id relay.ClientID) relay.Handle { return l.p.relay.Handle(id) }

// SendFrom is Send for a caller that has kept the client's Handle.
func (l Locals) SendFrom(client relay.Handle, f *pb.ClientFrame) {
	l.p.relay.FromHandle(l.now, client, f)
}

// TurnLength returns how long the proxy would now let frames gather, if these clients had sockets and so many had just spoken.
func (l Locals) TurnLength(spoke int) time.Duration {
	return l.p.poller.TurnLength(l.now, len(l.p.locals), spoke)
}

// Disconnect removes a client.
func (l Locals) Disconnect(id relay.ClientID) {
	l.p.relay.Disconnect(id)
	delete(l.p.locals, id)
}

// Shared reports whether busy principals are to be held back: see relay.Relay.Shared.
func (l Locals) Shared() bool { return l.p.relay.Shared() }
