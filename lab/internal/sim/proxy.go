package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/relay"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	proxyTick       = 10 * ms
	rediscoverEvery = 250 * ms
	// maxSavedBatches is how many batches a proxy keeps, to replay some day.
	maxSavedBatches = 64
)

var refusal = pb.Errorf(pb.Code_OVERLOADED, "the proxy is full")

// A proxy drives a relay, and is its relay.Outbox.
type proxy struct {
	process
	host *replica // the one that it is embedded in, or nil

	savedBatches []*pb.Uplink
	acks         []*pb.Acks    // the first that it passed on in each epoch
	refusingTill time.Duration // it acts as if it were full
	greetingTill time.Duration // it is working on handshakes

	serves     *world // by mistake, the other cell; nil until it has found one
	id         uint64
	relay      *relay.Relay
	router     *relay.Router
	linked     []*pb.Address // the members that the router was last given, which can be older than the relay's
	links      []*proxyLink
	conns      map[relay.ClientID]*end
	lastClient relay.ClientID
	ticking    bool
	zk         *zkPort // nil, but see zookeeper.go
}

func newProxy(w *world, i int) *proxy {
	p := &proxy{process: process{world: w}}
	spare := w.settings.liveness && i == w.settings.proxies-1 // no gray failure of a replica may take every proxy with it
	if i < w.settings.founders && !w.settings.replicaFaultsOnly && !spare && w.chance(0.4) {
		p.host = w.replicas[i]
		p.machine = p.host.machine
	} else {
		p.machine = w.newMachine(fmt.Sprint("p", i+1))
	}
	p.settle = func(clock.Instant) { p.relay.Flush() }
	return p
}

func (p *proxy) start() {
	if p.up || p.host != nil && !p.host.up {
		return
	}
	p.launch()
	p.relay, p.links, p.conns, p.ticking = relay.New(p), nil, map[relay.ClientID]*end{}, false
	p.relay.ShareReadsFrom(2 * p.settings.alwaysWideFrom)
	p.relay.FixNotice(time.Duration(p.settings.alwaysWideFrom*(p.settings.clients%3)) * 100 * time.Millisecond)
	if p.settings.alwaysWideFrom > 0 && p.settings.clients%2 == 0 {
		p.relay.LimitInterests(2 * p.settings.clients) // so that sessions keep becoming untracked
	}
	p.linked = nil
	p.id = p.rand.Uint64() | 1
	p.router, p.serves = relay.NewRouter(p.relay, proxyLinks{p}, p.id), nil
	if p.settings.zkClients > 0 {
		p.openZKPort()
	}
	p.tickLinks()
	if p.host == nil {
		p.register()
		p.discover(0)
		return
	}
	p.serves = p.world
	p.linkTo(p.host.node.Replicas())
}

// discover learns which cell this is from the first replica that is in touch with a master.
func (p *proxy) discover(attempt int) {
	names := memberNames(p.settings.replicas + 1)
	p.later(p.about(redialPause/2), func() {
		r := p.addresses[names[attempt%len(names)]]
		if !p.canAsk(r) {
			p.discover(attempt + 1)
			return
		}
		cell, replicas := r.node.Cell(), r.node.Replicas()
		p.post(func(clock.Instant) {
			p.serves = r.world
			p.belongTo(cell, replicas)
			p.rediscover(0)
		})
	})
}

// rediscover asks for the members at the addresses that the proxy was given, whenever it has no master.
func (p *proxy) rediscover(attempt int) {
	names := memberNames(p.settings.replicas + 1)
	p.later(rediscoverEvery, func() {
		p.rediscover(attempt + 1)
		r := p.addresses[names[attempt%len(names)]]
		if p.paused || p.relay.Master() != "" || !p.canAsk(r) || r.node.Cell() != p.relay.Cell() {
			return
		}
		replicas := r.node.Replicas()
		p.post(func(clock.Instant) {
			sameName := func(a, b *pb.Address) bool { return a.Name == b.Name }
			if p.relay.Master() == "" && !slices.EqualFunc(p.linked, replicas, sameName) {
				p.belongTo(p.relay.Cell(), replicas)
			}
		})
	})
}

// canAsk reports whether a replica, which may be nil, would answer a hello and say that it has a master.
func (p *proxy) canAsk(r *replica) bool {
	return r != nil && r.up && !r.paused && p.net.reachable(p.machine, r.machine) && r.reachesMaster()
}

// reachesMaster stands in for the proxy that every real replica has.
func (r *replica) reachesMaster() bool {
	m := r.master()
	sameCell := m != nil && r.node.Cell() == m.node.Cell() // replicas that were prepared again may have founded another
	return sameCell && listed(r.node.Replicas(), m.member) && r.location.addresses[m.member] == m
}

func (p *proxy) belongTo(cell uint64, replicas []*pb.Address) {
	p.relay.BelongTo(cell)
	p.linkTo(replicas)
}

func (p *proxy) linkTo(replicas []*pb.Address) {
	p.linked = replicas
	p.router.Connect(replicas)
}

func (p *proxy) crash(powerCut bool) {
	if p.up {
		p.halt(powerCut)
	}
}

// addressBook returns where the members' addresses lead from this proxy's machine.
func (p *proxy) addressBook() map[string]*replica {
	if p.host != nil {
		return p.host.location.addresses
	}
	return p.addresses
}

// accept takes a client's connection.
func (p *proxy) accept(e *end, who *pb.Principal, secret uint64, zone string) {
	p.lastClient++
	id := p.lastClient
	e.receive = func(now clock.Instant, frame []byte) {
		f := &pb.ClientFrame{}
		must(f.UnmarshalVT(frame))
		p.refuse(e, f)
		p.relay.FromClient(now, id, f)
		p.tickSoon()
	}
	e.broken = func(clock.Instant) {
		p.relay.Disconnect(id)
		delete(p.conns, id)
	}
	p.post(func(clock.Instant) {
		p.conns[id] = e
		p.relay.Connect(id, who, secret)
		p.relay.SetClientZone(id, zone)
	})
}

// refuse stands in for a relay that is at its bounds, which would take too long to reach.
func (p *proxy) refuse(e *end, f *pb.ClientFrame) {
	if p.now < p.refusingTill {
		for _, r := range f.Requests {
			e.peer.owner.ledger.unrefused[sending{e.peer.owner, r.Id}]-- // the client's cell may not be the proxy's
			e.send(&pb.ServerFrame{Replies: []*pb.Reply{{Id: r.Id, Error: refusal}}, NoRoom: true}, false)
		}
		f.Requests = nil
	}
}

// tickSoon skips the ticks that would find nothing to do.
func (p *proxy) tickSoon() {
	if p.ticking {
		return
	}
	p.ticking = true
	p.later(p.upTo(proxyTick), func() {
		p.post(func(now clock.Instant) {
			p.ticking = false
			p.relay.Tick(now)
		})
	})
}

func (p *proxy) ToClient(id relay.ClientID, f *pb.ServerFrame, urgent bool) {
	if p.zk != nil {
		p.zk.fromRelay(id, f)
		return
	}
	p.conns[id].send(f, urgent)
}

func (p *proxy) ToReplica(name string, batch *pb.Uplink) {
	if len(p.savedBatches) < maxSavedBatches {
		p.savedBatches = append(p.savedBatches, batch)
	} else if p.chance(0.2) {
		p.savedBatches[p.rand.IntN(maxSavedBatches)] = batch
	}
	for _, acks := range batch.Acks {
		if acks.Ack.Id <= maxSavedBatches && len(p.acks) < 8*maxSavedBatches {
			p.acks = append(p.acks, acks)
		}
	}
	p.router.Send(name, batch)
}

// replay sends the master batches of long ago, as if they were meant for it.
// A proxy is not trusted with time, so this must do no harm (F3).
func (p *proxy) replay(clock.Instant) {
	for _, old := range p.savedBatches {
		if p.chance(0.5) {
			p.sendAgain(&pb.Uplink{KeepAlives: old.KeepAlives, Acks: old.Acks, Calls: old.Calls})
		}
	}
}

// replayAcks is likely to name a round that is open, for each master counts from one (C7).
func (p *proxy) replayAcks(clock.Instant) { p.sendAgain(&pb.Uplink{Acks: p.acks}) }

func (p *proxy) sendAgain(batch *pb.Uplink) {
	if l := p.claimed(p.relay.Master()); l != nil && l.to.up {
		p.reach(Replayed)
		batch.Epoch, batch.ProxyId = l.to.status.Epoch, p.id
		l.conn.send(batch, !batch.IsBulk())
	}
}
