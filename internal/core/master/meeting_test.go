package master_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/version"
)

// A lazyRunner does the shards' work only as they are stopped, and not at all while it is stalled.
type lazyRunner struct {
	stalled bool
	shards  []int
	step    func(int) bool
}

func (r *lazyRunner) Start(shards []int, step func(int) bool) { r.shards, r.step = shards, step }

func (r *lazyRunner) Stop() {
	for _, shard := range r.shards {
		for !r.stalled && r.step(shard) {
		}
	}
}

// newGatheringRig returns a rig whose master gathers work for its shards as a large one does, and two sessions.
func newGatheringRig(t *testing.T) (r *rig, a, b uint64) {
	r = newRig(t, version.Floor)
	r.shards = master.Shards{Count: 2, RunFrom: 1, Runner: &r.runner}
	r.takeOver()
	tokens := r.sessions("p", 2)
	return r, tokens[0], tokens[1]
}

func (r *rig) keepAlive(sessions ...uint64) {
	keepAlives := &pb.KeepAlives{Sessions: sessions, Stamps: make([]int64, len(sessions))}
	r.master.Receive(r.now, link, &pb.Uplink{Epoch: r.master.Epoch(), Tracker: 1, Tracked: true, KeepAlives: keepAlives})
}

// renewals runs the shards, and returns how many a Flush then sends in the short form, and those in the long.
func (r *rig) renewals() (short int, long []*pb.SessionRenewal) {
	r.master.StartShards()
	r.master.StopShards()
	r.master.Flush(func(_ master.LinkID, d *pb.Downlink) {
		short += len(d.Renewed.GetSessions())
		long = append(long, d.Renewals...)
	})
	return short, long
}

func TestKeepAlivesGatherUntilTheTickOrTheirBound(t *testing.T) {
	r, a, b := newGatheringRig(t)
	r.keepAlive(a, b)
	if n, _ := r.renewals(); n != 0 {
		t.Errorf("%d sessions were renewed before the Tick", n)
	}
	r.master.Tick(r.now)
	if n, _ := r.renewals(); n != 2 {
		t.Errorf("the Tick renewed %d sessions", n)
	}
	r.runner.stalled = true
	for range 10_000 {
		r.keepAlive(a)
	}
	if n, _ := r.renewals(); n < 5000 {
		t.Errorf("%d KeepAlives are left waiting", 10_000-n)
	}
}

func TestWaitingKeepAliveIsRenewedBeforeTheSweep(t *testing.T) {
	r, waiting, silent := newGatheringRig(t)
	r.keepAlive(waiting, silent)
	r.master.Tick(r.now)
	for lastTick := r.now.Add(pb.DefaultSessionLease - tick); r.now < lastTick; {
		r.tick(tick)
	}
	r.keepAlive(waiting)
	r.runner.stalled = true
	for range 20 {
		r.tick(tick)
	}
	r.runner.stalled = false
	r.until("the silent session's end", func() bool { return r.state.Session(silent) == nil })
	if r.state.Session(waiting) == nil {
		t.Error("a session expired while its KeepAlive waited for its shard")
	}
}

func TestWaitingKeepAliveCarriesALaterInvalidation(t *testing.T) {
	r, cacher, writer := newGatheringRig(t)
	r.send(cacher, &pb.Request{Read: &pb.Read{Name: "/f", Interest: 1}})
	r.finish()
	r.keepAlive(cacher)
	r.send(writer, &pb.Request{Change: txn(&pb.Op{Kind: pb.Op_WRITE, Path: "/f"})})
	r.turn()
	r.master.Tick(r.now)
	if short, long := r.renewals(); short != 0 || len(long) != 1 || len(long[0].Renewal.Unacknowledged) != 1 {
		t.Errorf("there were %d short renewals, and these: %v", short, long)
	}
}

func TestGatheredReadNeedsNoTick(t *testing.T) {
	r, a, _ := newGatheringRig(t)
	r.send(a, &pb.Request{Read: &pb.Read{Name: "/f"}})
	r.turn()
	for range 2 { // one meeting gives it to its shard, and the next takes the answer
		r.now = max(r.now, min(r.master.ProposeAt(), r.now.Add(time.Millisecond)))
		r.turn()
	}
	if r.open != 0 {
		t.Error("the read was not answered within two meetings")
	}
}

func TestChangeThatComesWhileShardsRunIsInvalidatedAfterTheirAnswers(t *testing.T) {
	r, cacher, writer := newGatheringRig(t)
	r.send(cacher, &pb.Request{Read: &pb.Read{Name: "/f", Interest: 1}})
	r.finish()
	r.keepAlive(cacher)
	r.master.Tick(r.now)
	r.master.StartShards()
	r.send(writer, &pb.Request{Change: txn(&pb.Op{Kind: pb.Op_WRITE, Path: "/f"})})
	r.master.Receive(r.now, link, &pb.Uplink{Epoch: r.master.Epoch(), Calls: r.unsent})
	if short, long := r.renewals(); short != 1 || len(long) != 0 {
		t.Errorf("the change touched a lease while the shards ran: there were %d short renewals, and these: %v", short, long)
	}
	if n := r.master.Backlog().Invalidations; n != 1 {
		t.Errorf("the meeting began %d invalidations", n)
	}
}

func TestRemovalOvertakesNoGatheredRead(t *testing.T) {
	r, a, _ := newGatheringRig(t)
	var forgets []*pb.Forget
	for i := range 600 { // whose interests fill more than one entry
		name := fmt.Sprintf("/%0200d/%0200d", i, i)
		forgets = append(forgets, &pb.Forget{Name: name, Interest: 1})
		r.send(a, &pb.Request{Read: &pb.Read{Name: name, Interest: 1, First: true}})
	}
	r.send(a, &pb.Request{Forgets: forgets[len(forgets)-1:]})
	r.master.Receive(r.now, link, &pb.Uplink{Epoch: r.master.Epoch(), Calls: r.unsent})
	r.unsent = nil
	r.finish()
	if n := r.state.Size().Interests; n != len(forgets)-1 {
		t.Errorf("%d interests are left, of %d", n, len(forgets))
	}
}

func TestGatheredRevalidationSeesALaterChange(t *testing.T) {
	r, cacher, writer := newGatheringRig(t)
	r.send(cacher, &pb.Request{Read: &pb.Read{Name: "/changing", Interest: 1}})
	r.send(cacher, &pb.Request{Read: &pb.Read{Name: "/still", Interest: 2}})
	r.finish()
	entries := []*pb.Revalidate_Entry{{Name: "/changing", Interest: 1}, {Name: "/still", Interest: 2}}
	id := r.send(cacher, &pb.Request{Revalidate: &pb.Revalidate{Entries: entries}})
	r.send(writer, &pb.Request{Change: txn(&pb.Op{Kind: pb.Op_WRITE, Path: "/changing"})})
	r.until("the revalidation", func() bool { return r.replies[id] != nil })
	if good := r.replies[id].Revalidated.GetGood(); !slices.Equal(good, []bool{false, true}) {
		t.Errorf("these entries are good: %v", good)
	}
}

func TestLightLoadNeedsNoThreadAndHeavyLoadDoes(t *testing.T) {
	r := newRig(t, version.Floor)
	r.shards = master.Shards{Count: 2, RunFrom: 1, LightLoad: 100, Runner: &r.runner}
	r.takeOver()
	sess := r.sessions("p", 1)[0]
	unanswered := func(reads int) int {
		r.runner.stalled = true
		for range reads {
			r.send(sess, &pb.Request{Read: &pb.Read{Name: "/f"}})
		}
		r.now = r.now.Add(time.Millisecond)
		r.turn()
		r.runner.stalled = false
		return r.open
	}
	for range 2 {
		if n := unanswered(2); n != 0 {
			t.Fatalf("%d of a few reads wait for a thread", n)
		}
		if n := unanswered(20); n != 20 {
			t.Fatalf("the coordinator answered %d of many reads", 20-n)
		}
		for range 4 {
			r.tick(tick)
		}
	}
}
