package master_test

import (
	"fmt"
	"math"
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
	hurries bool // each step is told to leave all that it can
	shards  []int
	step    func(int) bool
}

func (r *lazyRunner) Start(shards []int, step func(int) bool) {
	r.shards, r.step = append(r.shards, shards...), step
}

func (r *lazyRunner) Wake(shard int) {
	r.shards = append(r.shards, shard)
}

func (r *lazyRunner) IsStopping() bool { return r.hurries }

func (r *lazyRunner) Notify(_, _ bool) {}

func (r *lazyRunner) Stop() {
	for _, shard := range r.shards {
		for !r.stalled && r.step(shard) {
		}
	}
	r.shards = nil
}

// newGatheringRig returns a rig whose master gathers work for its shards as a large one does, and two sessions.
func newGatheringRig(t *testing.T) (r *rig, a, b uint64) {
	r = newRig(t, version.Floor)
	r.shards = master.Shards{Count: 2, LightLoad: master.NeverLight, Runner: &r.runner}
	r.takeOver()
	tokens := r.sessions("p", 2)
	return r, tokens[0], tokens[1]
}

func (r *rig) keepAlive(sessions ...uint64) {
	keepAlives := &pb.KeepAlives{Sessions: sessions, Stamps: make([]int64, len(sessions))}
	r.master.Receive(r.now, link, &pb.Uplink{Epoch: r.master.Epoch(), Tracker: 1, Tracked: true, KeepAlives: keepAlives})
}

// renewals runs the shards, and returns how many are then sent in the short form, and those in the long.
func (r *rig) renewals() (short int, long []*pb.SessionRenewal) {
	r.master.StartShards()
	r.master.StopShards()
	r.flush(func(_ master.LinkID, d *pb.Downlink) {
		short += len(d.Renewed.GetSessions())
		long = append(long, d.Renewals...)
	})
	return short, long
}

// introduce has the master learn of the proxy, so that the shards can take its KeepAlives by themselves.
func (r *rig) introduce(session uint64) {
	r.keepAlive(session)
	r.tick(tick)
	r.master.StopShards()
}

func TestShardsRenewWithoutTheCoordinatorUpToTheirBound(t *testing.T) {
	r, a, b := newGatheringRig(t)
	r.introduce(a)
	r.keepAlive(a, b)
	r.master.StartShards()
	r.runner.Stop()
	if answers := r.master.Answers().Take(nil); len(answers) != 1 || len(answers[0].Batch.Renewed.Sessions) != 2 {
		t.Errorf("the shards' answers are %v", answers)
	}
	r.runner.stalled = true
	taken := 0
	for up := (&pb.Uplink{Epoch: r.master.Epoch(), KeepAlives: &pb.KeepAlives{Sessions: []uint64{a}, Stamps: []int64{1}}}); taken < 10_000; taken++ {
		if !r.master.Deliver(r.now, link, master.Screen(up)) {
			break
		}
	}
	if taken < 1000 || taken > 5000 {
		t.Errorf("%d KeepAlives are left waiting", taken)
	}
	if !r.master.Deliver(r.now, link, master.Screen(&pb.Uplink{Epoch: r.master.Epoch(), Calls: []*pb.Call{{}}})) {
		t.Error("they leave no room for a call")
	}
}

func TestCallsHaveAStepThoughLeasesNeverEnd(t *testing.T) {
	r, a, _ := newGatheringRig(t)
	r.introduce(a)
	r.keepAlive(slices.Repeat([]uint64{a}, 5000)...)
	read := r.send(a, &pb.Request{Read: &pb.Read{Name: "/f"}})
	r.master.Receive(r.now, link, &pb.Uplink{Epoch: r.master.Epoch(), Calls: r.unsent})
	for steps := 0; r.replies[read] == nil; steps++ {
		if steps == 200 {
			t.Fatal("the read had no step")
		}
		r.keepAlive(slices.Repeat([]uint64{a}, 200)...)
		r.master.StartShards()
		r.runner.step(r.runner.shards[0])
		for _, a := range r.master.Answers().Take(nil) {
			r.hear(a.Batch)
		}
		if r.replies[read] != nil && steps < 10 {
			t.Error("it overtook the leases")
		}
	}
}

// A lease that the master counted from before its KeepAlive came could end before the client's did (L2).
func TestLeaseIsCountedFromAfterItsKeepAliveCame(t *testing.T) {
	r, a, _ := newGatheringRig(t)
	r.introduce(a)
	const late = 100 * time.Millisecond
	up := &pb.Uplink{Epoch: r.master.Epoch(), KeepAlives: &pb.KeepAlives{Sessions: []uint64{a}, Stamps: []int64{1}}}
	r.master.Deliver(r.now.Add(late), link, master.Screen(up)) // the coordinator has yet to read the clock again
	if n, _ := r.renewals(); n != 1 {
		t.Fatalf("%d sessions were renewed", n)
	}
	for end := r.now.Add(late + pb.DefaultSessionLease); r.now.Add(tick) < end; {
		if r.tick(tick); r.state.Session(a) == nil {
			t.Fatalf("it expired %v early", end.Sub(r.now))
		}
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
	r.introduce(cacher)
	r.send(cacher, &pb.Request{Read: &pb.Read{Name: "/f", Interest: 1}})
	r.finish()
	r.send(writer, &pb.Request{Change: txn(&pb.Op{Kind: pb.Op_WRITE, Path: "/f"})})
	r.turn()
	r.master.StopShards()
	r.keepAlive(cacher)
	r.master.StartShards()
	r.master.Collect(r.now) // which begins the invalidation while the shards run
	if short, long := r.renewals(); short != 0 || len(long) != 1 || len(long[0].Renewal.Unacknowledged) != 1 {
		t.Errorf("there were %d short renewals, and these: %v", short, long)
	}
}

func TestGatheredReadNeedsNoTick(t *testing.T) {
	r, a, _ := newGatheringRig(t)
	r.send(a, &pb.Request{Read: &pb.Read{Name: "/f"}})
	r.turn()
	for range 2 { // in one its shard is woken, and in the next the answer is taken
		r.now = max(r.now, min(r.master.ProposeAt(), r.now.Add(time.Millisecond)))
		r.turn()
	}
	if r.open != 0 {
		t.Error("the read was not answered within two turns")
	}
}

func TestListedInvalidationDoesNotStopTheShards(t *testing.T) {
	r, cacher, writer := newGatheringRig(t)
	r.introduce(cacher)
	r.send(cacher, &pb.Request{Read: &pb.Read{Name: "/f", Interest: 1}})
	r.finish()
	if r.beginWrite(writer, "/f"); r.master.AreShardsStopped() {
		t.Error("they have been stopped")
	}
	if n := r.master.Backlog().Invalidations; n != 1 {
		t.Errorf("%d invalidations have begun", n)
	}
}

// beginWrite has a shard admit a write, and the coordinator take it while the shards run.
func (r *rig) beginWrite(session uint64, path string) {
	r.master.StopShards()
	r.send(session, &pb.Request{Change: txn(&pb.Op{Kind: pb.Op_WRITE, Path: path})})
	r.master.Receive(r.now, link, &pb.Uplink{Epoch: r.master.Epoch(), Calls: r.unsent})
	r.unsent = nil
	r.master.StartShards()
	r.runner.Stop()
	r.master.Collect(r.now)
}

// C10: its proxy would pass on the renewal, and only then hear that the name must go.
func TestNoRenewalOvertakesAWideInvalidation(t *testing.T) {
	r, writer, cacher := newGatheringRig(t)
	r.wideFrom = 1
	r.master.StopShards()
	r.interested([]uint64{cacher}, 1)
	r.takeOver()
	r.introduce(cacher)
	r.master.Tick(r.now) // so that nothing is left for the KeepAlive to wait behind
	r.renewals()
	r.beginWrite(writer, numbered(0))
	r.now = r.now.Add(time.Millisecond)
	r.keepAlive(cacher)
	r.master.StartShards()
	r.runner.Stop()
	isTold := false
	r.flush(func(_ master.LinkID, d *pb.Downlink) {
		isTold = isTold || len(d.Fanouts) > 0 && d.Fanouts[0].Wide != nil
		if len(d.Renewed.GetSessions()) > 0 && !isTold {
			t.Error("the renewal came first")
		}
	})
	if !isTold {
		t.Error("there was no wide invalidation")
	}
}

func TestWideInvalidationNeedsNoStop(t *testing.T) {
	r, writer, cacher := newGatheringRig(t)
	r.wideFrom = 1
	r.master.StopShards()
	r.interested([]uint64{cacher}, 1)
	r.takeOver()
	for end := r.now.Add(2 * pb.DefaultCacheLease); r.now < end; { // the last master's proxies are unknown
		r.now = r.now.Add(pb.Heartbeat)
		r.keepAlive(writer, cacher)
		r.master.Tick(r.now)
		r.turn()
	}
	r.master.Tick(r.now)
	r.renewals()
	r.beginWrite(writer, numbered(0))
	runShards := func() {
		r.now = r.now.Add(time.Millisecond)
		r.master.Collect(r.now)
		r.master.StartShards()
		r.runner.Stop()
		if r.master.Collect(r.now); r.master.AreShardsStopped() {
			t.Fatal("the shards have been stopped")
		}
	}
	runShards()
	ack := &pb.Uplink{Epoch: r.master.Epoch(), ProxyId: 1, Tracker: 1, Echo: true} // the rest of it waits for a Tick
	for _, a := range r.master.Answers().Take(nil) {
		for _, f := range a.Batch.Fanouts {
			ack.WideAcks = append(ack.WideAcks, f.Invalidation.Id)
		}
	}
	if len(ack.WideAcks) != 1 {
		t.Fatalf("the shard sent %d wide invalidations", len(ack.WideAcks))
	}
	var ended master.Stats
	r.master.RecordStatsIn(&ended)
	r.master.Deliver(r.now, link, master.Screen(ack))
	if runShards(); ended.InvalidationsEnded != 1 {
		t.Error("its acknowledgement did not end it")
	}
}

func TestRemovalOvertakesNoGatheredRead(t *testing.T) {
	r, a, _ := newGatheringRig(t)
	var forgets []*pb.Forget
	for i := range 2000 { // whose interests fill more than one entry, and are posted in several parts
		name := fmt.Sprintf("/%0200d/%0200d", i, i)
		forgets = append(forgets, &pb.Forget{Name: name, Interest: 1})
		r.send(a, &pb.Request{Read: &pb.Read{Name: name, Interest: 1, First: true}})
	}
	r.send(a, &pb.Request{Forgets: forgets[len(forgets)-1:]})
	r.master.StopShards()
	r.master.Receive(r.now, link, &pb.Uplink{Epoch: r.master.Epoch(), Calls: r.unsent})
	r.unsent = nil
	for r.master.StartShards(); r.runner.step(r.runner.shards[0]); { // the coordinator takes whatever is posted at once
		r.master.Collect(r.now)
	}
	r.finish()
	if n := r.state.Size().Interests; n != len(forgets)-1 {
		t.Errorf("%d interests are left, of %d", n, len(forgets))
	}
}

func TestStepsThatMustYieldTakeOneCallEachAndLoseNone(t *testing.T) {
	r, a, _ := newGatheringRig(t)
	r.introduce(a)
	var ids []uint64
	for i := range 5 {
		write := txn(&pb.Op{Kind: pb.Op_WRITE, Path: fmt.Sprint("/", i)})
		write.Lane = uint32(i)
		ids = append(ids, r.send(a, &pb.Request{Change: write}), r.send(a, &pb.Request{Read: &pb.Read{Name: "/absent"}}))
	}
	r.master.Receive(r.now, link, &pb.Uplink{Epoch: r.master.Epoch(), Calls: r.unsent})
	r.unsent = nil
	r.runner.hurries = true
	steps := 1
	for r.master.StartShards(); r.runner.step(r.runner.shards[0]); {
		steps++
	}
	if steps < len(ids) {
		t.Errorf("%d calls took only %d steps", len(ids), steps)
	}
	r.finish()
	for _, id := range ids {
		if reply := r.replies[id]; reply == nil || reply.Error != nil {
			t.Errorf("call %d has the reply %v", id, reply)
		}
	}
}

func TestRevalidationSeesAChangeThatBeganWhileShardsRan(t *testing.T) {
	r, cacher, writer := newGatheringRig(t)
	r.send(cacher, &pb.Request{Read: &pb.Read{Name: "/changing", Interest: 1}})
	r.send(cacher, &pb.Request{Read: &pb.Read{Name: "/still", Interest: 2}})
	r.finish()
	entries := []*pb.Revalidate_Entry{{Name: "/changing", Interest: 1}, {Name: "/still", Interest: 2}}
	r.beginWrite(writer, "/changing")
	id := r.send(cacher, &pb.Request{Revalidate: &pb.Revalidate{Entries: entries}})
	r.until("the revalidation", func() bool { return r.replies[id] != nil })
	if good := r.replies[id].Revalidated.GetGood(); !slices.Equal(good, []bool{false, true}) {
		t.Errorf("these entries are good: %v", good)
	}
}

// A slowStarter ignores wakings until its Start has returned, and has something happen just before that.
type slowStarter struct {
	lazyRunner
	meanwhile  func()
	isStarting bool
}

func (r *slowStarter) Start(shards []int, step func(int) bool) {
	r.isStarting = true
	r.meanwhile()
	r.isStarting = false
	r.lazyRunner.Start(shards, step)
}

func (r *slowStarter) Wake(shard int) {
	if !r.isStarting {
		r.lazyRunner.Wake(shard)
	}
}

func TestBatchThatComesAsTheShardsStartWakesItsShard(t *testing.T) {
	runner := &slowStarter{meanwhile: func() {}}
	r := newRig(t, version.Floor)
	r.shards = master.Shards{Count: 2, LightLoad: master.NeverLight, Runner: runner}
	r.takeOver()
	sess := r.sessions("p", 1)[0]
	r.introduce(sess)
	r.now = r.now.Add(tick)
	runner.meanwhile = func() { r.keepAlive(sess) }
	r.master.StartShards()
	if len(runner.shards) == 0 {
		t.Error("no shard was woken")
	}
}

func TestLightLoadNeedsNoThreadAndHeavyLoadDoes(t *testing.T) {
	r := newRig(t, version.Floor)
	r.shards = master.Shards{Count: 2, LightLoad: 100, Runner: &r.runner}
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

func TestShardSaysNothingOnceTheStateIsDamaged(t *testing.T) {
	r, a, _ := newGatheringRig(t)
	r.introduce(a)
	r.keepAlive(a)
	r.state.ReportDamage("a test has said so")
	r.master.StartShards()
	r.runner.Stop()
	if answers := r.master.Answers().Take(nil); len(answers) > 0 {
		t.Errorf("it says %v", answers)
	}
}

// F6: the next master would not wait for that proxy.
func TestShardServesNoProxyThatTheRosterHasDropped(t *testing.T) {
	r, a, _ := newGatheringRig(t)
	r.wideFrom = 1
	r.takeOver()
	r.introduce(a)
	for end := r.now.Add(5 * pb.DefaultCacheLease); r.now < end; { // in which it only answers heartbeats
		r.now = r.now.Add(pb.Heartbeat)
		r.master.Receive(r.now, link, &pb.Uplink{Epoch: r.master.Epoch(), ProxyId: 1, Tracker: 1, Echo: true})
		r.master.Tick(r.now)
		r.turn()
	}
	r.master.Tick(r.now)
	r.keepAlive(a)
	if short, long := r.renewals(); short+len(long) > 0 {
		t.Error("a session was renewed before the log had a roster with its proxy")
	}
}

// P11: a replica whose coordinator does not come round for an election timeout falls silent.
func TestBacklogDoesNotProlongATurn(t *testing.T) {
	const batches, perBatch = 200, 100
	for _, count := range []int{1, 2} { // a machine with two cores has one shard, and no thread for it
		r := newRig(t, version.Floor)
		r.shards = master.Shards{Count: count, LightLoad: math.MaxInt, Runner: &r.runner}
		r.takeOver()
		sess := r.sessions("p", 1)[0]
		for range batches {
			for range perBatch {
				r.send(sess, &pb.Request{Read: &pb.Read{Name: "/f"}})
			}
			r.master.Deliver(r.now, link, master.Screen(&pb.Uplink{Epoch: r.master.Epoch(), Calls: r.unsent, Reads: true}))
			r.unsent = nil
		}
		more := r.master.Collect(r.now)
		r.master.Tick(r.now)
		r.flush(func(_ master.LinkID, d *pb.Downlink) { r.hear(d) })
		if answered := batches*perBatch - r.open; answered > 1000 || !more {
			t.Errorf("with %d shards, one turn answered %d reads, and left more: %v", count, answered, more)
		}
		r.finish()
	}
}
