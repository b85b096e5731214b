package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/consensus"
	"github.com/tallowmere/bastion/internal/master"
	"github.com/tallowmere/bastion/internal/node"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/state"
)

const (
	snapshotTimeout = 3 * time.Second
	// On probeLink the simulator asks a master something at every tick, to learn
	// whether it would answer. Clients alone would leave long gaps.
	probeLink = master.LinkID(0)
)

// A replica drives a node, and is its node.Effects.
type replica struct {
	process
	disk  disk
	seeds []*pb.Address
	run
}

// A run is what a replica has from one start to the next crash.
type run struct {
	timing    timing
	node      *node.Node
	links     map[master.LinkID]*end
	lastLink  master.LinkID
	peers     []*pb.Address // those that it has connections to
	refreshAt clock.Instant
	ticking   bool // a tick is in the inbox

	// The rest is for the oracles.
	state, incoming *state.State
	log             logFile // as it will be once the disk has caught up
	status          *pb.ReplicaStatus
	owed            uint64     // what had been revealed when it started
	served          bool       // it has spoken as master in this step
	granted         *pb.Leases // in this step, if any
}

func address(name string) *pb.Address { return &pb.Address{Name: name, Addr: name + ":1"} }

func listed(addresses []*pb.Address, name string) bool {
	return slices.ContainsFunc(addresses, func(a *pb.Address) bool { return a.Name == name })
}

func (w *world) foundCell() {
	var seeds []*pb.Address
	var members []consensus.Member
	for i := range w.settings.replicas + 1 {
		r := &replica{process: process{world: w, machine: w.newMachine(fmt.Sprint("r", i+1))}}
		r.settle = r.settleNode
		w.replicas, seeds = append(w.replicas, r), append(seeds, address(r.name))
		members = append(members, consensus.Member{Name: r.name, Addr: seeds[i].Addr})
	}
	for _, r := range w.replicas[:w.settings.replicas] {
		founding, err := consensus.Found(members[:w.settings.replicas], r.name, w.rand.Uint64(), 0)
		must(err)
		r.seeds, r.disk.store.at = seeds[:w.settings.replicas], founding
		r.disk.backups = []image{r.disk.image}
	}
	w.replicas[w.settings.replicas].seeds = seeds
}

func (w *world) replica(name string) *replica { return w.replicas[name[1]-'1'] }

func (r *replica) start() {
	if r.up {
		return
	}
	r.launch()
	t := r.settings.timing
	if r.settings.varied {
		t = r.settings.drawTiming(r.dice)
		r.note("%s has %+v", r.name, t)
	}
	found := r.disk.open()
	r.run = run{timing: t, links: map[master.LinkID]*end{}, state: r.disk.store.load(r.settings.room), log: r.disk.log, owed: r.ledger.revealed}
	r.status = &pb.ReplicaStatus{State: string(consensus.Unproven), Applied: found.Position.Index}
	var err error
	r.node, err = node.New(r.clockAt(r.now), node.Config{
		Consensus: consensus.Config{Name: r.name, Seed: r.rand.Uint64(), ElectionTimeout: t.election, LogBytes: t.logBytes},
		Leases:    t.leases(),
		Seeds:     r.seeds,

		MusterPart: r.settings.musterPart,
	}, found, r.state, r)
	must(err)
	r.node.LinkUp(r.clockAt(r.now), probeLink)
	r.tick()
	for _, p := range r.proxies {
		if p.host == r {
			p.start()
		}
	}
}

func (r *replica) crash(powerCut bool) {
	if !r.up {
		return
	}
	r.loseCache()
	r.halt(powerCut)
	r.run = run{}
	for _, p := range r.proxies {
		if p.host == r {
			p.crash(powerCut)
		}
	}
}

func (r *replica) tick() {
	r.later(r.settings.tick, r.tick)
	if r.ticking {
		return
	}
	r.ticking = true
	r.post(func(now clock.Instant) {
		r.ticking = false
		r.node.Tick(now)
		if epoch := r.status.Epoch; epoch != 0 {
			r.node.FromProxy(now, probeLink, &pb.Uplink{Epoch: epoch, KeepAlives: &pb.KeepAlives{Sessions: []uint64{0}, Stamps: []int64{0}}})
		}
		if now >= r.refreshAt {
			r.refreshAt, r.peers = now.Add(pb.Heartbeat), r.node.Replicas()
			r.node.Durable(r.disk.store.at.Index)
		}
	})
}

func (r *replica) settleNode(now clock.Instant) {
	r.served, r.granted = false, nil
	if r.node.Settle(now) {
		r.later(0, func() { r.post(func(clock.Instant) {}) })
	}
	r.observe(r.node.Status(now))
}

// observe tells the oracles what a step has done.
func (r *replica) observe(status *pb.ReplicaStatus) {
	for index := max(r.status.Applied, r.log.base) + 1; index <= status.Applied; index++ {
		r.ledger.applied(r, r.log.at(index))
	}
	if status.Epoch != 0 {
		r.ledger.inOffice(r, status.Epoch)
		r.ledger.reveal(status.Applied)
	}
	if status.State != string(consensus.Unproven) && r.disk.bad {
		if have := max(r.disk.log.last(), r.disk.store.at.Index); have < r.owed {
			r.fail("P7", "%s is proven with a disk that ends at %d, though %d was revealed before it started", r.name, have, r.owed)
		}
		r.reach(BadDiskRepaired)
		r.disk.bad = false
	}
	r.status = status
}

func (r *replica) written(now clock.Instant, w consensus.Write) {
	if w.Install {
		r.reach(SnapshotInstalled)
		r.state = r.incoming
	}
	r.node.Written(now, w)
}

// accept takes a proxy's connection.
func (r *replica) accept(e *end) {
	r.lastLink++
	link := r.lastLink
	e.receive = func(now clock.Instant, frame []byte) {
		up := &pb.Uplink{}
		must(up.UnmarshalVT(frame))
		r.node.FromProxy(now, link, up)
	}
	e.broken = func(clock.Instant) {
		r.node.LinkDown(link)
		delete(r.links, link)
	}
	r.post(func(now clock.Instant) {
		r.links[link] = e
		r.node.LinkUp(now, link)
	})
}

func (r *replica) ToPeer(m *pb.PeerMessage) {
	to := r.replica(m.To)
	if !listed(r.peers, to.name) && !listed(to.peers, r.name) {
		return // neither has called the other
	}
	r.emit(func() {
		r.net.datagram(r.machine, to.machine, func() {
			to.post(func(now clock.Instant) { to.node.FromPeer(now, m) })
		})
	})
}

func (r *replica) ToProxy(link master.LinkID, d *pb.Downlink) {
	if r.served = r.served || d.Epoch != 0; link == probeLink {
		return
	}
	if d.Epoch != 0 {
		r.note("%s says %v", r.name, d)
		r.ledger.overhear(r, d)
	}
	for _, f := range d.Fanouts {
		r.intercept(f)
	}
	r.links[link].send(d, !d.Bulk)
}

func (r *replica) Write(w consensus.Write) {
	if len(w.Entries) > 0 && w.Entries[0].GetIndex() <= r.log.last() {
		r.reach(LogOverwritten)
	}
	if r.log.append(w); w.Install || w.HardState.GetVote() != 0 {
		r.provoke(r)
	}
	r.emit(func() {
		r.disk.unsynced = append(r.disk.unsynced, w)
		r.writeLog()
	})
}

func (r *replica) Save(s node.Save) { r.emit(func() { r.writeStore(s) }) }

func (r *replica) Fetch(f *node.Fetch) { r.emit(func() { r.fetch(f) }) }

func (r *replica) Notice(text string) { r.note("%s: %s", r.name, text) }

func (r *replica) Warn(text string) { r.note("%s warns: %s", r.name, text) }

func (r *replica) Diverged(err error) { r.fail("P1", "%s: %v", r.name, err) }

func (r *replica) Halted(err error) { r.fail("P12", "%s: %v", r.name, err) }

func (r *replica) SendSnapshot(req consensus.SnapshotRequest) {
	to, view, boot, ended := r.replica(req.Header.To), r.disk.saved, r.boot, false
	end := func(ok bool) {
		if !ended && r.boot == boot {
			ended = true
			r.post(func(now clock.Instant) { r.node.SnapshotSent(now, req.Header.To, ok) })
		}
	}
	r.later(snapshotTimeout, func() { end(false) })
	r.after(r.upTo(50*r.settings.latency)+r.net.lateness(), func() {
		if !to.up || !r.net.reachable(r.machine, to.machine) {
			end(false)
			return
		}
		to.post(func(now clock.Instant) {
			if st := view.load(r.settings.room); to.node.OfferSnapshot(now, req.Header, view.at, st) {
				to.disk.staged, to.incoming = view, st
			}
			to.later(r.net.delay(), func() { end(true) })
		})
	})
}
