package sim

import (
	"slices"
	"strings"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/core/node"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// On probeLink the simulator asks a master something in every step, to learn
// whether it would answer. Clients alone would leave long gaps.
const probeLink = master.LinkID(0)

// A replica is a data directory on a machine of its own. While it is in use it
// drives a node, and is its node.Effects. Several may go by one member's name.
type replica struct {
	process
	member string // the name that it is started with
	disk   disk
	memory machineMemory
	inUse  bool // it is started again if it crashes
	// wrongUntil, unless zero, is the index past which a Save shows that no wrong state counts against it any more.
	wrongUntil uint64
	location   *world // whose addresses it calls; by mistake, that may be the other cell's
	run
}

// A run is what a replica has from one start to the next crash.
type run struct {
	timing    timing
	wallError time.Duration // how far its wall clock is ahead
	node      *node.Node
	stage     *node.ConsensusStage
	stages    *stages
	sharded   master.Shards
	links     map[master.LinkID]*end
	lastLink  master.LinkID
	seeds     []*pb.Address // the members that it was started with
	peering
	refreshAt clock.Instant
	alarmAt   clock.Instant
	ticking   bool // a tick is in the inbox

	isDropping bool // its state, for a snapshot

	outsideEchoAt time.Duration // when a proxy on another machine last answered it as master

	// The rest is for the oracles.
	state, incoming *state.State
	log             logFile // as it will be once the disk has caught up
	status          *pb.ReplicaStatus
	id              uint64        // of this run, once it has sent a message
	proof           admission     // the last that proved it, as its messages say
	vouched         bool          // and it has not been proven since
	spokeAt         time.Duration // when it last called on a member that could tell whether it is a stray
	mustHave        uint64        // what had been revealed when it, or the run whose proof it has, started
	served          time.Duration // when it made the newest answer that it has let out in this step
	granted         *pb.Leases    // in this step, if any; with no session lease if that was the session's own
	heard           []uint64      // the sessions whose KeepAlives it has taken in this step
	linkClaims      linkClaims    // which links have been replaced
	answered        bool          // it has let out an answer to a proxy in this step
	released        uint64        // the last term whose master it knows to have given up its lease
	counted         master.Stats  // as of the last refresh
}

func (w *world) foundCell(first store) {
	founders := memberNames(w.settings.founders)
	for _, name := range founders {
		r := w.newReplica(name)
		r.disk.image = w.prepare(name, founders, first)
		r.disk.backups, r.inUse, w.addresses[name] = []image{r.disk.image}, true, r
	}
	w.memberHistory.found(w.replicas[0].disk.store.at.Members())
	for _, r := range w.replicas {
		r.identify()
	}
}

// prepare returns what init or restore leaves in a founder's directory.
func (w *world) prepare(name string, founders []string, first store) image {
	var members []consensus.Member
	for _, a := range addressesOf(founders) {
		members = append(members, consensus.Member{Name: a.Name, Addr: a.Addr})
	}
	var err error
	options := consensus.FoundOptions{RequireProof: w.settings.requireProof, BadDisks: w.settings.badDisks, GuardsSoleVoters: w.settings.firstVersion == 0}
	if !w.settings.isFoundedUndated() {
		options.Date = w.trueTimeOfDay()
	}
	first.at, err = options.Found(members, name, w.rand.Uint64(), first.digest)
	must(err)
	return image{store: first}
}

// newReplica returns an empty directory that is not yet in use. In the trace,
// the second for member r1 is called r1', and so on.
func (w *world) newReplica(member string) *replica {
	primes := strings.Repeat("'", len(w.named(member)))
	r := &replica{process: process{world: w, machine: w.newMachine(member + primes)}, member: member, location: w}
	r.settle, r.hasReplica = r.settleNode, true
	w.replicas = append(w.replicas, r)
	return r
}

func (w *world) named(member string) []*replica {
	return w.replicasWhere(func(r *replica) bool { return r.member == member })
}

func (r *replica) start() {
	if r.up || !r.inUse {
		return
	}
	r.launch()
	r.outdateCopies()
	t := r.settings.timing
	if r.settings.varyTiming {
		t = r.settings.drawTiming(r.rng)
		r.note("%s has %+v", r.name, t)
	}
	found := r.disk.open()
	found.LeftWitness = r.maybeLeaveWitness()
	found.Witness = r.openWitness()
	r.run = run{timing: t, links: map[master.LinkID]*end{}, state: r.disk.store.load(r.settings), log: r.disk.log, mustHave: r.ledger.revealed}
	r.wallError = r.drawWallError()
	r.linkClaims = newLinkClaims()
	r.seeds, r.callers, r.peerConns = r.configuredMembers(), map[uint64]dialler{}, map[string]*replica{}
	r.status = &pb.ReplicaStatus{State: string(consensus.Unproven), Applied: found.Position.Index}
	r.sharded = r.shards(r)
	r.stages = r.newStages()
	var err error
	r.node, err = node.New(r.clockAt(r.now), node.Config{
		Consensus: consensus.Config{
			Name: r.member, Seed: r.rand.Uint64(), ElectionTimeout: t.election, Lease: t.lease, LogBytes: t.logBytes,
			SuspendAfter: r.settings.suspendAfter, CalendarSpeed: r.settings.calendarSpeed,
		},
		Leases:      t.leases(),
		Seeds:       r.seeds,
		LeaseBounds: r.settings.bounds,
		TimeOfDay:   r.timeOfDay,
		RaiseAfter:  r.settings.raiseAfter,

		AlwaysWideFrom: r.settings.alwaysWideFrom,
		FanoutRate:     r.settings.fanoutRate,
		SessionMemory:  r.settings.sessionMemory,
		Lock:           r.stages,
		Planner:        r.stages,
		Shards:         r.sharded,
	}, found, r.state, r)
	must(err)
	r.stage = r.node.ConsensusStage
	r.checkInheritedProof()
	if r.log.floor().index != 0 {
		r.reach(StartedRefilling)
	}
	if !r.settings.leavesEmptyDisks {
		r.node.VouchEmpty()
	}
	r.node.LinkUp(r.clockAt(r.now), probeLink)
	r.tick()
	for _, p := range r.proxies {
		if p.host == r {
			p.start()
		}
	}
}

// crash ends the process. A power cut ends the machine too, and with it the witness.
func (r *replica) crash(powerCut bool) {
	if r.up {
		r.endRun(powerCut)
	}
	if powerCut {
		r.memory = machineMemory{}
	}
}

func (r *replica) endRun(powerCut bool) {
	r.loseCache()
	r.forgetWrongState()
	if !powerCut {
		r.closePeerConnections()
	}
	r.memory.left, r.memory.lastRun.mustHave, r.memory.lastRun.vouched = r.disk.log.end(), r.mustHave, r.vouched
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
	r.repeatHeartbeats()
	if r.ticking {
		return
	}
	r.ticking = true
	r.post(func(now clock.Instant) {
		r.ticking = false
		r.node.Tick(now)
		if now >= r.refreshAt {
			r.refresh(now)
		}
	})
}

func (r *replica) refresh(now clock.Instant) {
	r.refreshAt = now.Add(pb.Heartbeat)
	r.countCaching(r.node.Metrics(now).Stats)
	r.node.Durable(r.disk.store.at.Index)
	if r.settings.lowSpace {
		r.measureSpace()
	}
	r.connect(r.node.Peers())
	for _, p := range r.proxies {
		if cell := r.node.Cell(); p.host == r && p.up && p.relay.Cell() != cell {
			replicas := r.node.Replicas()
			p.post(func(clock.Instant) { p.belongTo(cell, replicas) })
		}
	}
}

func (r *replica) settleNode(now clock.Instant) {
	r.served, r.answered, r.granted = 0, false, nil
	r.probe(now)
	if r.stages.process(now) {
		r.later(0, func() { r.post(func(clock.Instant) {}) })
	}
	r.setAlarm(now)
	r.observe(r.node.Status(now))
}

// probe asks a master something in every step, so that whatever else it says in that step
// leaves with an answer that shows when it was made. It may leave long afterwards (L1).
//
// But each answer takes a poll, so the followers' replies would bring probes without end.
// So after the first entry it asks only in the steps that follow a batch from a proxy, or a pause.
func (r *replica) probe(now clock.Instant) {
	wanted := r.wantsProbe || r.state.Version() == 0
	r.wantsProbe = false
	if epoch := r.status.Epoch; epoch != 0 && wanted {
		call := &pb.Call{Client: uint64(r.reading.at), Request: &pb.Request{Id: 1}}
		r.node.FromProxy(now, probeLink, &pb.Uplink{Epoch: epoch, Calls: []*pb.Call{call}})
	}
}

// observe tells the oracles what a step has done.
func (r *replica) observe(status *pb.ReplicaStatus) {
	for index := max(r.status.Applied, r.log.base) + 1; index <= status.Applied; index++ {
		r.ledger.applied(r, r.log.at(index))
	}
	r.ledger.endContacts(r, status.Epoch != 0)
	if status.Epoch != 0 {
		r.ledger.observeMaster(r, status.Epoch-r.ledger.state.Epoch(0))
		r.ledger.reveal(status.Applied)
	}
	if r.checkCell(); r.disk.bad && !r.vouched && takesPart(status) {
		r.checkCaughtUp()
		if r.isRepaired() {
			r.reach(BadDiskRepaired)
			r.disk.bad = false
		}
	}
	r.status = status
}

// countCaching takes a master's counters, for the paths that its answers do not tell apart.
func (r *replica) countCaching(now master.Stats) {
	count := func(p Path, times uint64) {
		for range times {
			r.reach(p)
		}
	}
	count(BecameBusy, now.BecameBusy-r.counted.BecameBusy)
	count(CalmedByReads, now.CalmedByReads-r.counted.CalmedByReads)
	count(CalmedByQuiet, now.CalmedByQuiet-r.counted.CalmedByQuiet)
	count(WatcherDelayed, now.WatchersDelayed-r.counted.WatchersDelayed)
	count(Invalidated, now.CachersInvalidated-r.counted.CachersInvalidated)
	r.counted = now
}

// checkCaughtUp is P7, for a replica that says that it is proven.
func (r *replica) checkCaughtUp() {
	if have := max(r.disk.log.last(), r.disk.store.at.Index, r.disk.log.floor().index); have < r.mustHave {
		r.fail("P7", "%s is proven with a disk that ends at %d, though %d was revealed before it started", r.name, have, r.mustHave)
	}
}

// takesPart reports whether a replica says that it counts in its cell, as one that is behind does.
func takesPart(status *pb.ReplicaStatus) bool {
	return !slices.Contains([]string{string(consensus.Unproven), string(consensus.Refused), node.StateHalted}, status.State)
}

func (r *replica) written(now clock.Instant, w consensus.Write) {
	if w.Install {
		r.reach(SnapshotInstalled)
	}
	if w.Install && w.Reset == nil {
		r.reach(ShortcutInstalled)
	}
	if w.ReplacesStore() {
		r.state, r.isDropping = r.incoming, false
		r.forgetWrongState()
	}
	r.stage.Written(now, w)
}

// accept takes a proxy's connection.
func (r *replica) accept(e *end) {
	r.lastLink++
	link := r.lastLink
	e.receive = func(now clock.Instant, frame []byte) {
		up, err := pb.DecodeUplink(frame)
		must(err)
		if up.Claim != nil {
			r.linkClaims.take(link, up.Claim)
		}
		if !r.linkClaims.replaced[link] {
			r.ledger.observeUplink(r, r.linkClaims.inUse[link].GetProxy(), &up.Uplink)
		}
		r.wantsProbe = r.wantsProbe || !up.IsAboutLink()
		r.stages.fromProxy(now, link, up)
	}
	e.broken = func(clock.Instant) {
		r.node.LinkDown(link)
		r.linkClaims.close(link)
		delete(r.links, link)
	}
	r.post(func(now clock.Instant) {
		r.links[link] = e
		r.node.LinkUp(now, link)
	})
}

func (r *replica) ToProxy(link master.LinkID, d *pb.Downlink) {
	if link == probeLink {
		for _, replies := range d.Replies {
			r.served = max(r.served, time.Duration(slices.Max(replies.Clients)))
		}
		return
	}
	if d.Epoch != 0 {
		r.note("%s says %v", r.name, d)
		r.ledger.observeDownlink(r, d)
		r.answered = true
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
	for _, e := range w.Entries {
		r.memberHistory.written(e)
	}
	if w.HardState.GetVote() != 0 && r.log.floor().index != 0 && !w.Install {
		r.reach(VotedRefilling)
	}
	if r.log.append(w); w.ReplacesStore() || w.HardState.GetVote() != 0 {
		r.maybeInjectAt(r)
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

func (r *replica) Halted(err error) { r.fail("P12", "%s: %v", r.name, err) }
