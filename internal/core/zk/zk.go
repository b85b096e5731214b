// Package zk translates between ZooKeeper's clients and a relay. The nodes themselves, with their versions
// and ACLs, are in the replicated state. A Front has only what belongs to a connection, so it may die at any moment.
//
// Each connection is one client of the relay, with a session that caches nothing. Six rules give ZooKeeper's guarantees:
//
//   - Z1, lease.go: a client is sent nothing unless its session is sure to outlast its belief that it is connected.
//   - Z2, session.go: a connection first attaches to its session, which fences the earlier ones.
//   - Z3, call.go: it has one call at the master at a time: a run of its writes, or a run of its reads. Pings wait their turn.
//   - Z4, deliver.go: a reply goes out after the events up to its zxid, and before any later one.
//   - Z5, pages.go: an answer is of one moment, however many calls it takes.
//   - Z6, rights.go: a watch that may have missed an event for want of a right fires late, or its connection is closed.
//
// events.go follows the cell's changes, and watch.go finds whom they concern. memory.go shares the memory.
package zk

import (
	"net/netip"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/budget"
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/share"
	"github.com/tallowmere/bastion/internal/core/zk/jute"
	"github.com/tallowmere/bastion/internal/pb"
)

// DefaultMount is the cell's path for ZooKeeper's root.
const DefaultMount = "/zookeeper"

// TickEvery is how often to call Tick. It is also the pause before a refused call is sent again.
const TickEvery = 50 * time.Millisecond

// A Tick looks at minSweep connections, or more if it would otherwise take over sweepTicks to come round.
const (
	minSweep   = 64
	sweepTicks = int(margin / 2 / TickEvery)
)

// A ConnID names one client's connection, and the relay's client that stands for it. It is never used again.
type ConnID uint64

// A Caller is who has connected.
type Caller struct {
	Principal *pb.Principal
	Certified bool // TLS has proved the principal
	Addr      netip.AddrPort
}

// An Outbox takes what a Front does. It must not block or call back.
type Outbox interface {
	// ToClient sends a packet, which other connections may share.
	ToClient(id ConnID, packet []byte)
	// Backlogged reports whether the client has yet to take much that it was sent.
	Backlogged(id ConnID) bool
	// Unread reports whether the server has stopped reading from a client that is still connected.
	Unread(id ConnID) bool
	// Unreachable reports whether the client's machine has ended the connection, or is overdue in acknowledging a packet.
	Unreachable(id ConnID) bool
	// Hurry has an unread client go before those that have more time.
	Hurry(id ConnID)
	// Finished says that requests of so much Cost are no longer held. Stop reading from a client that has many unfinished, or whose principal has.
	Finished(id ConnID, cost int)
	// Hangup closes a connection once it has sent what it has, and removes its client from the relay. The error is nil at an ordinary end.
	Hangup(id ConnID, why error)

	// Join adds the connection's client to the relay, with the secret of its session and the revision that it has seen, if any.
	Join(id ConnID, who Caller, secret, seen uint64)
	ToRelay(id ConnID, f *pb.ClientFrame)
}

// A Front is the state of one server's ZooKeeper port. It is not safe for concurrent use.
type Front struct {
	out   Outbox
	mount string
	nonce func() uint64
	now   clock.Instant

	conns    map[ConnID]*conn
	sessions map[uint64]*conn // the last to have attached to each
	ordered  []*conn          // the same in the order of the sweep, with those that have closed since it passed
	delayed  []*conn          // those that the next Tick must advance
	ready    []*conn          // those that Flush must advance
	streams  map[streamKey]*stream
	behind   []*stream // those that have fetched more than they have offered

	readers map[string][]*conn // by principal, those that wait for room in results
	results *share.Pool
	events  *share.Pool // for hits
	watches *share.Pool
	cutOff  bool // the relay's last pong said so
}

// New returns a front with no connections. The nonces must be unguessable, since sessions' passwords are made from them.
func New(out Outbox, mount string, b budget.Server, nonce func() uint64) *Front {
	return &Front{
		out: out, mount: mount, nonce: nonce,
		conns: map[ConnID]*conn{}, sessions: map[uint64]*conn{}, streams: map[streamKey]*stream{},
		readers: map[string][]*conn{}, results: share.NewPool(b.Calls()), events: share.NewPool(b.ZooKeeperQueue()), watches: share.NewPool(b.ZooKeeperWatches()),
	}
}

// Connect takes a connection's first packet. Like FromClient and FromRelay it leaves the sending to Flush.
func (f *Front) Connect(now clock.Instant, id ConnID, who Caller, first jute.Connect) {
	f.now = now
	c := &conn{front: f, id: id, who: who, first: first, connectedAt: now, identities: identitiesOf(who)}
	f.conns[id] = c
	f.ordered = append(f.ordered, c)
	c.begin()
}

// FromClient takes any later packet, which may have lain unread since cameAt.
func (f *Front) FromClient(id ConnID, q *jute.Request, cameAt clock.Instant) {
	if c := f.conns[id]; c != nil {
		c.hearPacket(cameAt)
		c.enqueue(q)
		c.wake()
	}
}

// FromRelay takes what the relay has sent to a connection's client.
func (f *Front) FromRelay(id ConnID, frame *pb.ServerFrame) {
	c := f.conns[id]
	if c == nil {
		return
	}
	if frame.Pong || frame.CutOff {
		f.cutOff = frame.CutOff
	}
	c.isToldToLeave = c.isToldToLeave || frame.CutOff && !frame.Pong
	c.takeLeaseFrame(frame)
	for _, reply := range frame.Replies {
		c.takeReply(reply)
	}
	if frame.Ended {
		c.sessionEnded()
	}
	c.wake()
}

// Disconnect takes the end of a connection. Its session is the master's business. But some
// clients hang up as soon as they have asked for a close, and that is still carried out.
func (f *Front) Disconnect(id ConnID) {
	switch c := f.conns[id]; {
	case c == nil:
	case c.isClosing():
		c.hasHungUp = true
		c.wake()
	default:
		c.close(nil)
	}
}

// Close hangs up on everybody.
func (f *Front) Close() {
	for _, c := range f.ordered {
		c.close(nil)
	}
}

// Flush sends all that may be sent. The time must be fresh, for it decides whether leases allow that (Z1).
// If it reports that there is more to send, call it again once the other inputs have had a turn.
func (f *Front) Flush(now clock.Instant) (more bool) {
	f.now = now
	f.behind = slices.DeleteFunc(f.behind, (*stream).offerSome)
	for i := 0; i < len(f.ready); i++ { // the list may grow
		c := f.ready[i]
		f.ready[i] = nil
		c.isReady = false
		c.advance()
	}
	f.ready = f.ready[:0]
	f.admitReaders()
	return len(f.ready) > 0 || slices.ContainsFunc(f.behind, (*stream).hasRoom)
}

// Tick sends refused calls again, and closes the connections that cannot be served here. It ends with a Flush.
func (f *Front) Tick(now clock.Instant) {
	f.now = now
	for _, c := range f.delayed {
		c.isDelayed = false
		c.wake()
	}
	f.delayed = nil
	f.sweep()
	f.makeRoomForEvents()
	f.Flush(now)
}

// sweep looks at the next part of the connections.
func (f *Front) sweep() {
	pinged := false
	for range min(len(f.ordered), max(minSweep, len(f.ordered)/sweepTicks)) {
		c := f.ordered[0]
		f.ordered[0] = nil
		f.ordered = f.ordered[1:]
		if why := c.hopeless(); why != nil || c.phase == closed {
			c.close(why)
			continue
		}
		f.ordered = append(f.ordered, c)
		c.renewUnread()
		if !pinged && c.waited() > TickEvery {
			pinged = true
			f.out.ToRelay(c.id, &pb.ClientFrame{Ping: true, Routine: true})
		}
	}
}

// Stats are a front's figures, for the four-letter commands.
type Stats struct {
	Connections, Outstanding, Watches int
	Bytes                             int    // that are charged for results, events and watches
	Zxid                              uint64 // the highest that a present connection has been sent
}

// Stats takes time for each connection.
func (f *Front) Stats() Stats {
	s := Stats{Connections: len(f.conns), Bytes: f.results.Used() + f.events.Used() + f.watches.Used()}
	for _, c := range f.ordered {
		s.Outstanding += len(c.queue)
		s.Watches += len(c.watches)
		s.Zxid = max(s.Zxid, c.zxid)
	}
	return s
}
