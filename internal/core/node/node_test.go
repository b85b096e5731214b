package node_test

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/core/node"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

const link = master.LinkID(1)

// A cell is a few nodes whose network and disks take a millisecond.
type cell struct {
	t        *testing.T
	now      clock.Instant
	replicas []*replica
	syncTime time.Duration // what a Write takes, beyond that millisecond
	// network, if set, returns what arrives in place of a message, or nil to lose it.
	network func(*pb.PeerMessage) *pb.PeerMessage
	// snapshots lets them be sent. Otherwise one fails the test.
	snapshots bool
	savesHang bool
}

// A replica is a node, and its node.Effects.
type replica struct {
	*cell
	name    string
	node    *node.Node
	inbox   []func()
	paused  bool
	answers int // batches that it has sent as master

	state     *state.State // with no room for contents
	store     map[string][]byte
	saved     uint64             // the index that the store has reached
	position  consensus.Position // likewise
	witness   consensus.PrivateMemory
	logging   *consensus.Witness // this run's
	log       consensus.Disk     // but for the Position
	incoming  *state.State       // a snapshot that is being installed
	gaps      int                // of the Saves that have lost whole entries' events
	flushes   int                // that it has been asked for
	offered   *pb.PeerMessage    // the header of the last snapshot that it was sent
	readsHang bool
	hungRead  *node.Fetch    // the last
	served    []string       // the contents in its answers
	sent      []*pb.Downlink // as master
	pongs     []*pb.Downlink
	report    *pb.Report // the latest
	damage    error      // which fails a test that leaves it here
	halt      error      // likewise

	incomingAt consensus.Position

	planner       sleepyPlanner
	whileUnlocked func() // if set, is called whenever the coordinator gives up the lock
}

func newCell(t *testing.T) *cell { return newCellOf(t, 3) }

func newCellOf(t *testing.T, size int) *cell { return newCellWith(t, size, 0) }

// newCellWith starts every replica with the same --members, if any are given.
func newCellWith(t *testing.T, size int, electionTimeout time.Duration, seeds ...*pb.Address) *cell {
	c := &cell{t: t, now: 1}
	var members []consensus.Member
	for _, name := range []string{"a", "b", "c", "d", "e"}[:size] {
		members = append(members, consensus.Member{Name: name, Addr: name + ":1"})
	}
	leases := &pb.Leases{Session: int64(pb.DefaultSessionLease), Cache: int64(pb.DefaultCacheLease), Grace: int64(pb.DefaultGrace)}
	for i, m := range members {
		founding, err := consensus.Found(members, m.Name, uint64(i), 0)
		if err != nil {
			t.Fatal(err)
		}
		r := &replica{cell: c, name: m.Name, state: state.NewWith(state.ContentsLimits{}), store: map[string][]byte{}}
		t.Cleanup(func() {
			if err := errors.Join(r.damage, r.halt); err != nil {
				t.Error(err)
			}
		})
		cfg := node.Config{Consensus: consensus.Config{Name: m.Name, Seed: uint64(i), ElectionTimeout: electionTimeout}, Leases: leases, Seeds: seeds, RaiseAfter: raiseAfter, Lock: r}
		cfg.ThinEvents = func(state.ThinnedEvents, []*pb.HistoryEvent, int) state.ThinnedEvents { return nil }
		if strings.HasPrefix(t.Name(), "TestAnswersThatShardsMakeAside") {
			cfg.Shards = master.Shards{Count: 2, Runner: eagerRunner{}, LightLoad: master.NeverLight}
		}
		if strings.HasPrefix(t.Name(), "TestPlann") {
			cfg.Planner = &r.planner
		}
		r.position, r.logging = founding, consensus.NewWitness(&r.witness)
		if r.node, err = node.New(c.now, cfg, consensus.Disk{Position: founding, Witness: r.logging}, r.state, r); err != nil {
			t.Fatal(err)
		}
		r.node.LinkUp(c.now, link)
		c.replicas = append(c.replicas, r)
	}
	return c
}

// run runs the replicas that are not paused.
func (c *cell) run(d time.Duration) {
	for end := c.now.Add(d); c.now < end; {
		c.now = c.now.Add(time.Millisecond)
		for _, r := range c.replicas {
			if r.paused {
				continue
			}
			r.takeInbox()
			r.node.Tick(c.now)
			r.node.Process(c.now)
			r.node.WorkAhead()
		}
	}
}

func (r *replica) takeInbox() {
	inbox := r.inbox
	r.inbox = nil
	for _, input := range inbox {
		input()
	}
}

// awaitMaster runs them until one of them is master.
func (c *cell) awaitMaster() *replica {
	for end := c.now.Add(10 * time.Second); c.now < end; c.run(time.Millisecond) {
		for _, r := range c.replicas {
			if !r.paused && r.epoch() != 0 {
				return r
			}
		}
	}
	c.t.Fatal("no master was elected")
	return nil
}

func (r *replica) Lock() {}

func (r *replica) Unlock() {
	if r.whileUnlocked != nil {
		r.whileUnlocked()
	}
}

func (r *replica) epoch() uint64 { return r.node.Status(r.now).Epoch }

// answersKeepAlive puts one to the node, ahead of its inbox and its next tick.
func (r *replica) answersKeepAlive(epoch uint64) bool {
	before := r.answers
	r.node.FromProxy(r.now, link, &pb.Uplink{Epoch: epoch, KeepAlives: &pb.KeepAlives{Sessions: []uint64{1}, Stamps: []int64{1}}})
	r.node.Process(r.now)
	r.run(10 * time.Millisecond) // long enough to renew the lease
	return r.answers > before
}

func (r *replica) ToPeer(m *pb.PeerMessage) {
	if r.network != nil {
		m = r.network(m)
	}
	if m == nil {
		return
	}
	to := r.replicas[slices.IndexFunc(r.replicas, func(to *replica) bool { return to.name == m.To })]
	to.inbox = append(to.inbox, func() { to.node.FromPeer(r.now, m) })
}

// administer runs the cell until an operator's request is answered.
func (r *replica) administer(request *pb.AdminRequest) *pb.AdminReply {
	for askedAt := r.now; ; r.run(time.Millisecond) {
		if reply := r.node.Administer(r.now, askedAt, request); reply != nil {
			return reply
		}
	}
}

func (r *replica) ToProxy(_ master.LinkID, d *pb.Downlink) {
	if d.Report != nil {
		r.report = d.Report
	}
	if d.Pong {
		r.pongs = append(r.pongs, d)
	}
	if d.Epoch != 0 {
		r.answers++
		r.sent = append(r.sent, d)
	}
	for _, replies := range d.Replies {
		if a := replies.Reply.Answer; a != nil {
			r.served = append(r.served, string(a.Contents))
		}
	}
}

func (r *replica) Write(w consensus.Write) {
	r.appendToLog(w)
	due := r.now.Add(r.syncTime)
	var finish func()
	finish = func() {
		if r.now < due {
			r.inbox = append(r.inbox, finish)
			return
		}
		if w.ReplacesStore() {
			r.state, r.position = r.incoming, r.incomingAt
		}
		r.node.Written(r.now, w)
	}
	r.inbox = append(r.inbox, finish)
}

func (r *replica) Save(s node.Save) {
	if r.savesHang {
		return
	}
	if s.Flush {
		r.flushes++
	}
	if s.Changes.Events.AfterIndex != 0 {
		r.gaps++
	}
	r.saved, r.position = s.Position.Index, s.Position
	for record := range s.Changes.Records() {
		r.store[string(record.Key)] = record.Value
		if record.Delete {
			delete(r.store, string(record.Key))
		}
	}
	r.inbox = append(r.inbox, r.node.Saved)
}

func (r *replica) Fetch(f *node.Fetch) {
	for _, file := range f.Files {
		file.SetFound(r.store[file.Key()])
	}
	if !r.readsHang {
		r.inbox = append(r.inbox, func() { r.node.Fetched(r.cell.now, f) })
	} else {
		r.hungRead = f
	}
}

func (r *replica) SendSnapshot(req consensus.SnapshotRequest) {
	if !r.snapshots {
		r.t.Errorf("%s sends a snapshot", r.name)
		return
	}
	to := r.replicas[slices.IndexFunc(r.replicas, func(to *replica) bool { return to.name == req.Header.To })]
	to.offered = req.Header
	store, at, st := maps.Clone(r.store), r.position, r.loadStore()
	to.inbox = append(to.inbox, func() {
		if to.node.OfferSnapshot(r.now, req.Header, at, st) {
			to.store, to.incoming, to.incomingAt = store, st, at
		}
		r.inbox = append(r.inbox, func() { r.node.SnapshotSent(r.now, to.name, true) })
	})
}

func (r *replica) Warn(text string)   { r.t.Error(r.name, text) }
func (r *replica) Notice(text string) { r.t.Log(r.name, text) }
func (r *replica) Diverged(err error) { r.damage = err }
func (r *replica) Halted(err error)   { r.halt = err }

// L1: a master that wakes has heard of no successor, and no timer has yet made it
// step down. Only its lease stands between it and a stale answer. With real
// processes that lasts microseconds, so no test of them can be relied on to see it.
func TestMasterThatWakesPastItsLeaseSaysNothing(t *testing.T) {
	c := newCell(t)
	old := c.awaitMaster()
	epoch := old.epoch()
	if !old.answersKeepAlive(epoch) {
		t.Fatal("the master does not answer under its lease")
	}
	old.paused = true
	successor := c.awaitMaster()
	if old.answersKeepAlive(epoch) {
		t.Errorf("%s answers as master, though %s has taken over", old.name, successor.name)
	}
}

// The same goes for a renewal, which would let a client cache what the successor may change.
func TestMasterThatWakesPastItsLeaseRenewsNothing(t *testing.T) {
	c := newCell(t)
	c.writeFile()
	old := c.awaitMaster()
	renews := func() bool {
		before, keepAlives := old.answers, &pb.KeepAlives{Sessions: []uint64{old.state.Sessions.Slots()[0].Token}, Stamps: []int64{1}}
		old.node.FromProxy(c.now, link, &pb.Uplink{Epoch: old.epoch(), KeepAlives: keepAlives})
		old.node.Process(c.now)
		c.run(10 * time.Millisecond)
		return old.answers > before
	}
	if !renews() {
		t.Fatal("the master does not renew a session")
	}
	old.paused = true
	c.awaitMaster()
	if renews() {
		t.Error("it renews a session, though its successor has taken over")
	}
}

// The master's answer is held while it cannot commit, and it is deposed meanwhile. The
// acknowledgements of its earlier entries then arrive, which must not let the answer out.
func TestEarlierCommitDoesNotLetAnAnswerOut(t *testing.T) {
	c := newCell(t)
	old := c.awaitMaster()
	c.run(time.Second)
	var late []*pb.PeerMessage
	c.network = func(m *pb.PeerMessage) *pb.PeerMessage {
		if m.To == old.name && m.Kind == pb.PeerMessage_APPEND_REPLY && m.Term == old.node.Metrics(c.now).Term {
			late = append(late, m)
		}
		if m.To == old.name {
			return nil
		}
		return m
	}
	c.run(consensus.DefaultElectionTimeout)
	old.paused = true
	c.awaitMaster()

	applied := old.node.Status(c.now).Applied
	old.answersKeepAlive(old.epoch())
	for _, m := range late {
		old.node.FromPeer(c.now, m)
	}
	old.node.Process(c.now)
	if old.node.Status(c.now).Applied == applied || old.epoch() == 0 {
		t.Fatal("the old master was to commit its earlier entries, and stay master")
	}
	if old.answers > 0 {
		t.Error("it answered after its successor had taken over")
	}
}
