package sim

// In these seeds every proxy also runs a zk.Front, and the clients are ZooKeeper's: zkclient.go. They are held to
// ZooKeeper's guarantees, against the history in zkledger.go. In a quarter of the seeds only masters fail, and then no session
// may end, and nobody may be disconnected but a client that its server has not read in time.

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tallowmere/bastion/internal/budget"
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/relay"
	"github.com/tallowmere/bastion/internal/core/zk"
	"github.com/tallowmere/bastion/internal/core/zk/jute"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/zkpacket"
)

// The seeds above ZooKeeperSeeds, up to lastZooKeeperSeed, have ZooKeeper's clients.
const (
	ZooKeeperSeeds    = 80_000_000
	lastZooKeeperSeed = 90_000_000
)

// The paths of those seeds.
const (
	ZKMoved       Path = "ZooKeeper session moved"
	ZKFenced      Path = "write of a ZooKeeper session's earlier connection refused"
	ZKToldExpired Path = "ZooKeeper client told that its session has expired"
	ZKFired       Path = "ZooKeeper watch fired"
	ZKFiredLate   Path = "ZooKeeper watch fired as it was set again"
	ZKUnread      Path = "ZooKeeper client that was not being read"
	ZKStarved     Path = "ZooKeeper client gave up a server that had not read it"
	ZKRun         Path = "several writes of a ZooKeeper client in one command"
)

func (s settings) forZooKeeper(d rng) settings {
	shipped := s.forLiveness(d)
	if d.chance(0.25) {
		s = shipped
	}
	s.zkClients = s.clients
	s.clients = 0
	s.founders = s.replicas
	s.bounds = shipped.bounds
	s.timing.grace = 2 * recoveryLimit // so no session may be given it
	s.storm = d.about(15 * time.Second)
	s.outage *= 2
	s.replicaFaultsOnly = false
	s.operatorMistakes = false
	s.withACLs = false
	s.neighbour = noNeighbour
	return s
}

func (w *world) startZKClients() {
	for i := range w.settings.zkClients {
		w.zkClients = append(w.zkClients, newZKClient(w, w.newMachine(fmt.Sprint("z", i+1))))
	}
}

// withZKFaults replaces the faults that strike Bastion's own clients.
func (s *storm) withZKFaults(all []fault) []fault {
	some := func() *zkClient { return pick(s.rng, s.world.zkClients...) }
	return append(slices.DeleteFunc(all, func(f fault) bool { return strings.HasPrefix(f.name, "client") || strings.Contains(f.name, "lease") }),
		fault{"client pause", func() { s.processes.pause(&some().process) }},
		fault{"client cut off", func() { s.world.cut(s.network.across([]*machine{some().machine}, s.net.machines)) }},
		fault{"client moves", func() { c := some(); c.post(c.disconnect) }},
		fault{"client moves", func() { c := some(); c.post(c.disconnect) }},
		fault{"client crash", func() { c := some(); c.post(c.forgetSession) }},
	)
}

// loseMasters takes the place of the storm.
func (w *world) loseMasters() {
	for range 3 {
		w.pass(w.about(4 * time.Second))
		m := w.master()
		if m == nil || slices.ContainsFunc(w.proxies, func(p *proxy) bool { return p.host == m }) {
			w.handOver()
			continue
		}
		w.count("replica crash")
		m.crash(w.chance(0.5))
		w.pass(serviceLimit)
		m.start()
	}
}

// A zkPort drives a proxy's front, and is its zk.Outbox.
type zkPort struct {
	*proxy
	front *zk.Front
	open  map[zk.ConnID]*zkConn
	steps []func(clock.Instant) // what the front and the relay have for each other
}

// zkWordGoodFor is for how long, by its own clock, a server may go by the master's word on a lease.
const zkWordGoodFor = 250 * time.Millisecond

// zkLongestUnread is longer than any client's timeout.
const zkLongestUnread = 8 * time.Second

// A zkConn notes the origin of its machine's clock at several moments. That falls whenever the clock has stood still.
type zkConn struct {
	*end
	asked      []zkAsked                // every packet that has been read, in order
	answered   int                      // so many of those
	keepAlives map[int64]clock.Instant  // as each was sent, by stamp
	checks     map[uint64]clock.Instant // likewise, by id
	words      []zkWord                 // the recent ones
	unread     [][]byte                 // the packets that have come since the server stopped reading
	stoppedAt  time.Duration            // the true time at which it first did, or zero once it has caught up
}

// A zkAsked is a packet as it was read.
type zkAsked struct {
	origin clock.Instant
	lateAt time.Duration // the true time, if the server had stopped reading when it came
}

// hasStarved reports whether the server has left a packet unread for so long that it may not have had the master's answer yet.
func (c *zkConn) hasStarved(packet int, now, allowance time.Duration) bool {
	if packet >= len(c.asked) {
		return c.unread != nil && now-c.stoppedAt >= allowance*3/4 // the rest is for the packet's journey
	}
	return c.asked[packet].lateAt != 0 && now-c.asked[packet].lateAt < allowance
}

// A zkWord is the master's answer on a lease.
type zkWord struct{ origin, cameAt clock.Instant }

func (p *proxy) openZKPort() {
	port := &zkPort{proxy: p, open: map[zk.ConnID]*zkConn{}}
	port.front = zk.New(port, zk.DefaultMount, budget.Server{}, p.rand.Uint64)
	p.zk = port
	p.settle = port.flush
	port.tick()
}

func (p *zkPort) tick() {
	p.later(zk.TickEvery, func() {
		p.post(func(now clock.Instant) {
			p.front.Tick(now)
			p.tick()
		})
	})
}

func (p *zkPort) flush(now clock.Instant) {
	for more := true; more; more = more || len(p.steps) > 0 {
		steps := p.steps
		p.steps = nil
		for _, step := range steps {
			step(now)
		}
		more = p.front.Flush(now)
		p.relay.Flush()
	}
}

func (p *zkPort) accept(e *end) *zkConn {
	c := &zkConn{end: e, keepAlives: map[int64]clock.Instant{}, checks: map[uint64]clock.Instant{}}
	p.lastClient++
	id := zk.ConnID(p.lastClient)
	e.broken = func(clock.Instant) { p.front.Disconnect(id) }
	e.receive = func(now clock.Instant, packet []byte) {
		first, err := jute.ReadConnect(packet)
		must(err)
		c.asked = []zkAsked{{origin: p.origin}}
		p.open[id] = c
		p.front.Connect(now, id, zk.Caller{Principal: &pb.Principal{Name: "z", Role: pb.Principal_ADMIN}}, first)
		e.receive = func(now clock.Instant, packet []byte) { p.receive(id, packet, now) }
	}
	return c
}

// receive now and then stops reading a connection, as a server does that has no room for the next request.
func (p *zkPort) receive(id zk.ConnID, packet []byte, cameAt clock.Instant) {
	c := p.open[id]
	switch {
	case c == nil:
	case c.unread != nil:
		c.unread = append(c.unread, packet)
	case xidOf(packet) != zkpacket.PingXid && p.phase != calm && p.chance(0.002):
		c.unread = [][]byte{packet}
		c.stoppedAt = cmp.Or(c.stoppedAt, p.now)
		p.later(p.upTo(zkLongestUnread), func() { p.post(func(clock.Instant) { p.resume(id, cameAt) }) })
	default:
		p.read(id, packet, cameAt)
	}
}

func (p *zkPort) resume(id zk.ConnID, stoppedAt clock.Instant) {
	c := p.open[id]
	if c == nil || c.closed {
		return
	}
	packets := c.unread
	c.unread = nil
	first := len(c.asked)
	for _, packet := range packets {
		p.receive(id, packet, stoppedAt)
	}
	for i := first; i < len(c.asked); i++ {
		c.asked[i].lateAt = p.now
	}
	if c.unread == nil {
		c.stoppedAt = 0
	}
}

func (p *zkPort) read(id zk.ConnID, packet []byte, cameAt clock.Instant) {
	q, err := jute.ReadRequest(packet)
	must(err)
	c := p.open[id]
	c.asked = append(c.asked, zkAsked{origin: p.origin})
	p.front.FromClient(id, q, cameAt)
}

// Hurry does nothing, since a server that has stopped reading here has no memory for anybody.
func (*zkPort) Hurry(zk.ConnID) {}

func (p *zkPort) Unreachable(id zk.ConnID) bool {
	return !p.net.reachable(p.machine, p.open[id].peer.owner.machine)
}

// Unread is false of a client that is cut off, as a real server learns from its kernel.
func (p *zkPort) Unread(id zk.ConnID) bool {
	c := p.open[id]
	if c.unread == nil || p.Unreachable(id) {
		return false
	}
	p.reach(ZKUnread)
	return true
}

func (p *zkPort) fromRelay(id relay.ClientID, f *pb.ServerFrame) {
	p.steps = append(p.steps, func(now clock.Instant) {
		if c := p.open[zk.ConnID(id)]; c != nil {
			c.noteWords(now, f)
		}
		p.front.FromRelay(zk.ConnID(id), f)
	})
}

func (c *zkConn) noteQuestions(origin clock.Instant, f *pb.ClientFrame) {
	c.keepAlives[f.KeepAlive] = origin
	for _, r := range f.Requests {
		if _, isRepeat := c.checks[r.Id]; !isRepeat && r.ZkRead != nil && len(r.ZkRead.Ops) == 0 {
			c.checks[r.Id] = origin
		}
	}
}

func (c *zkConn) noteWords(now clock.Instant, f *pb.ServerFrame) {
	c.words = slices.DeleteFunc(c.words, func(w zkWord) bool { return now.Sub(w.cameAt) > zkWordGoodFor })
	if f.Renewal != nil {
		c.words = append(c.words, zkWord{c.keepAlives[f.Renewal.KeepAlive], now})
	}
	for _, r := range f.Replies {
		if origin, isCheck := c.checks[r.Id]; isCheck && r.Error == nil {
			c.words = append(c.words, zkWord{origin, now})
		} else if r.Opened != nil {
			c.words = append(c.words, zkWord{c.asked[0].origin, now})
		}
	}
}

func xidOf(packet zkpacket.Reader) int { return packet.Int() }

// ToClient puts the true time of the decision to send in place of the packet's length. No server can tell a slow packet from a stop of its
// clock after it has asked the master. So such a stop is part of the journey, if the answer is fresh and the stop followed the packet's request.
func (p *zkPort) ToClient(id zk.ConnID, packet []byte) {
	c := p.open[id]
	since := p.origin
	for _, w := range c.words {
		if p.reading.now.Sub(w.cameAt) <= zkWordGoodFor {
			since = max(since, w.origin)
		}
	}
	if xidOf(packet[jute.LengthSize:]) != zkpacket.EventXid {
		if c.answered == len(c.asked) {
			p.fail("Z3", "%s sends %s an answer that it has not asked for", p.name, c.peer.owner.name)
		}
		since = min(since, c.asked[c.answered].origin)
		c.answered++
	}
	decidedAt := p.reading.at - since.Sub(p.origin)
	p.open[id].sendBytes(append(zkpacket.Fields{uint64(decidedAt)}.Encode(), packet[jute.LengthSize:]...), false)
}

func (p *zkPort) Backlogged(zk.ConnID) bool { return p.chance(0.02) }
func (*zkPort) Finished(zk.ConnID, int)     {}

func (p *zkPort) Hangup(id zk.ConnID, why error) {
	p.note("%s hangs up on %s: %v", p.name, p.open[id].peer.owner.name, why)
	p.emit(p.open[id].hangUp)
	delete(p.open, id)
	p.steps = append(p.steps, func(clock.Instant) { p.relay.Disconnect(relay.ClientID(id)) })
}

func (p *zkPort) Join(id zk.ConnID, who zk.Caller, secret, seen uint64) {
	p.steps = append(p.steps, func(clock.Instant) {
		p.relay.Connect(relay.ClientID(id), who.Principal, secret)
		p.relay.SetClientSeen(relay.ClientID(id), seen)
	})
}

func (p *zkPort) ToRelay(id zk.ConnID, f *pb.ClientFrame) {
	p.open[id].noteQuestions(p.origin, f)
	p.steps = append(p.steps, func(now clock.Instant) {
		if p.now < p.refusingTill && len(f.Requests) > 0 {
			p.front.FromRelay(id, &pb.ServerFrame{Replies: []*pb.Reply{{Id: f.Requests[0].Id, Error: refusal}}})
			return
		}
		p.relay.FromClient(now, relay.ClientID(id), f)
		p.tickSoon()
	})
}
