package master_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/tuning"
	"github.com/tallowmere/bastion/internal/version"
)

// These are far more than the processor's caches hold, and yet quick to make.
const (
	benchSessions = 300_000
	benchWriters  = 30_000 // the first sessions
	benchLockers  = 2_000  // likewise
	benchFiles    = 2_000_000
	benchCached   = 1_000_000 // the first files
	benchLinks    = 80
)

// A changeBench gives a master the changes of the region workload, and has its log carry that workload's new interests.
type changeBench struct {
	*cell
	dice    *rand.Rand
	tokens  []uint64 // the last are closed first
	request uint64
	claims  [][2]uint64 // by token and request, oldest first
	acks    []*pb.Uplink
	noise   []byte
	spent   map[string]time.Duration
	applied int
}

func benchPath(file int) string { return fmt.Sprintf("/lab/region/files/%d/%d", file/250, file) }

func benchOpen(nonce uint64) *pb.Open {
	return &pb.Open{Nonce: nonce, Principal: &pb.Principal{Name: "worker"}}
}

func newChangeBench(b *testing.B, cacheLease time.Duration) *changeBench {
	reserve.Do(func() { tuning.ReserveHugePages(8 << 30) })
	r := &changeBench{cell: newCell(b), dice: rand.New(rand.NewPCG(1, 0)), noise: make([]byte, 256<<20)}
	r.state = state.New()
	r.state.Apply(0, &pb.Batch{Version: version.Cell.Newest})
	admin := r.force(&pb.Command{Open: &pb.Open{Principal: administrator}}).Opened.Token
	r.forceChange(admin, txn(&pb.Op{Kind: pb.Op_WRITE, Path: pb.ListDir + "/fleet", Parents: true, Contents: []byte("worker\n")}))
	r.forceChange(admin, txn(&pb.Op{Kind: pb.Op_SET_ACL, Path: "/", Acl: &pb.ACL{Read: "fleet", Write: "fleet"}}))
	for file := range benchFiles {
		r.forceChange(admin, r.write(file))
	}
	for i := range uint64(benchSessions) {
		token := r.force(&pb.Command{Open: benchOpen(i)}).Opened.Token
		r.tokens = append(r.tokens, token)
		r.forceChange(token, r.join())
	}
	for range benchSessions / 100 {
		r.state.Apply(r.term, &pb.Batch{Version: version.Cell.Newest, Basis: r.state.Sum(), AddedInterests: r.interests(1000)})
	}
	for range 100_000 {
		token := r.tokens[r.dice.IntN(benchLockers)]
		r.forceChange(token, r.acquire())
		r.claims = append(r.claims, [2]uint64{token, r.request})
	}
	r.saveChanges()
	r.term++
	r.log = nil
	r.leases = &pb.Leases{Session: int64(time.Hour), Cache: int64(cacheLease), Grace: int64(pb.DefaultGrace)}
	r.force(&pb.Command{Leases: r.leases})
	r.master = master.New(r.now, r.state.Epoch(r.term), r.state, master.Config{Leases: r.leases}, nil, &master.WaitHistory{})
	for l := range master.LinkID(benchLinks) {
		r.master.LinkUp(r.now, l)
	}
	r.spent = map[string]time.Duration{}
	r.millisecond(nil, nil)
	r.millisecond(nil, nil)
	for _, token := range r.tokens {
		r.receive(master.Screen(r.uplink(token, &pb.Uplink{KeepAlives: &pb.KeepAlives{Sessions: []uint64{token}, Stamps: []int64{1}}})))
	}
	return r
}

// force applies a command without the master.
func (r *changeBench) force(c *pb.Command) state.Outcome {
	return r.state.Apply(r.term, &pb.Batch{Epoch: r.state.Epoch(r.term), Version: version.Cell.Newest, Time: 1, Basis: r.state.Sum(), Commands: []*pb.Command{c}})[0]
}

func (r *changeBench) forceChange(token uint64, change *pb.Change) {
	r.request++
	c := &pb.Command{Session: token, Request: r.request, Change: change}
	c.Invalidated = r.state.Touches(c)
	if err := r.force(c).Reply.Error; err != nil && err.Code != pb.Code_BUSY {
		r.t.Fatal(err)
	}
	if r.request%1000 == 0 {
		r.saveChanges()
	}
}

func (r *changeBench) saveChanges() {
	for !r.state.PrepareChanges() {
		continue
	}
	r.state.TakeChanges()
	r.state.Saved()
}

func (r *changeBench) write(file int) *pb.Change {
	return txn(&pb.Op{Kind: pb.Op_WRITE, Path: benchPath(file), Parents: r.tokens == nil, Contents: make([]byte, 50+r.dice.IntN(600))})
}

func (r *changeBench) join() *pb.Change {
	path := fmt.Sprintf("/lab/region/groups/%d/%d", r.dice.IntN(2000), r.request)
	return txn(&pb.Op{Kind: pb.Op_CREATE, Path: path, Parents: true, Ephemeral: true, Contents: make([]byte, 200)})
}

func (r *changeBench) acquire() *pb.Change {
	lock := r.dice.IntN(400_000)
	return &pb.Change{Acquire: &pb.Acquire{Path: fmt.Sprintf("/lab/region/locks/%d/%d", lock/1000, lock), Create: true}}
}

// interests returns new ones, a third of them in names that have few cachers.
func (r *changeBench) interests(n int) (all []*pb.Interest) {
	for i := range n {
		file := r.dice.IntN(20_000)
		if i%3 == 0 || r.spent != nil {
			file = r.dice.IntN(benchCached)
		}
		all = append(all, &pb.Interest{Session: r.tokens[r.dice.IntN(len(r.tokens))], Name: benchPath(file), Number: 1})
	}
	return all
}

func (r *changeBench) uplink(token uint64, up *pb.Uplink) *pb.Uplink {
	up.Epoch = r.master.Epoch()
	up.Tracker = token%benchLinks + 1
	up.Tracked = true
	up.ProxyId = up.Tracker
	return up
}

func (r *changeBench) receive(up master.Screened) {
	r.master.ReceiveScreened(r.now, master.LinkID(up.Tracker-1), up)
}

// calls returns those of one millisecond, each in a batch of its own, as they come from many proxies.
func (r *changeBench) calls(uncachedWrites int) (all []*pb.Uplink) {
	send := func(token uint64, request *pb.Request) {
		r.request++
		request.Id = r.request
		request.Checksum = request.ComputeChecksum()
		up := &pb.Uplink{}
		if err := up.UnmarshalVT(pb.Encode(r.uplink(token, &pb.Uplink{Calls: []*pb.Call{{Session: token, Request: request}}}))); err != nil {
			r.t.Fatal(err)
		}
		all = append(all, up)
	}
	for range uncachedWrites {
		send(r.tokens[r.dice.IntN(benchWriters)], &pb.Request{Change: r.write(benchCached + r.dice.IntN(benchFiles-benchCached))})
	}
	worker := func() uint64 { return r.tokens[r.dice.IntN(benchSessions/2)] }
	for range 4 {
		send(worker(), &pb.Request{Change: r.write(20_000 + r.dice.IntN(benchCached-20_000))})
	}
	for range 2 {
		locker := r.tokens[r.dice.IntN(benchLockers)]
		send(locker, &pb.Request{Change: r.acquire()})
		r.claims = append(r.claims, [2]uint64{locker, r.request})
		send(r.claims[0][0], &pb.Request{Change: &pb.Change{Lane: 1, Release: r.claims[0][1]}})
		r.claims = r.claims[1:]
	}
	send(0, &pb.Request{Open: benchOpen(r.request)})
	send(worker(), &pb.Request{Change: r.join()})
	send(r.tokens[len(r.tokens)-1], &pb.Request{Change: &pb.Change{Close: true}})
	r.tokens = r.tokens[:len(r.tokens)-1]
	return all
}

func (r *changeBench) timed(stage string, step func()) {
	began := time.Now()
	step()
	r.spent[stage] += time.Since(began)
}

func (r *changeBench) millisecond(calls []*pb.Uplink, interests []*pb.Interest) {
	r.now = r.now.Add(time.Millisecond)
	part := int(r.now/clock.Instant(time.Millisecond)) % 64 * (len(r.noise) / 64)
	for i := part; i < part+len(r.noise)/64; i += 64 {
		r.noise[i]++ // the rest of a replica uses the caches too
	}
	var screened []master.Screened
	for _, up := range calls {
		screened = append(screened, master.Screen(up))
	}
	r.timed("receive", func() {
		for _, up := range screened {
			r.master.Deliver(r.now, master.LinkID(up.Tracker-1), up)
		}
		for r.master.Collect(r.now) {
		}
	})
	for _, up := range r.acks {
		r.receive(master.Screen(up))
	}
	r.acks = nil
	for _, entry := range r.log {
		batch := r.master.Committed(entry)
		batch.AddedInterests = interests
		var plan *state.Plan
		var outcomes []state.Outcome
		r.timed("prepare", func() { plan = r.state.Plan(r.term, batch) })
		r.timed("apply", func() { outcomes = r.state.Install(plan) })
		r.timed("finish", func() { r.master.Applied(r.now, outcomes) })
		r.applied += len(outcomes)
	}
	r.log = r.log[:0]
	if r.now%clock.Instant(tick) < clock.Instant(time.Millisecond) {
		r.timed("tick", func() { r.master.Tick(r.now) })
	}
	r.timed("propose", func() {
		r.master.Propose(r.now, func(entry []byte) bool {
			r.log = append(r.log, entry)
			return true
		})
		r.master.Flush(r.acknowledge)
	})
	if r.now%clock.Instant(100*time.Millisecond) < clock.Instant(time.Millisecond) {
		r.timed("save", r.saveChanges)
	}
}

func (r *changeBench) acknowledge(_ master.LinkID, d *pb.Downlink) {
	for _, replies := range d.Replies {
		if err := replies.Reply.Error; err != nil && err.Code != pb.Code_BUSY && err.Code != pb.Code_UNKNOWN_OUTCOME { // two may meet in a lane
			r.t.Fatal(err)
		}
	}
	for _, f := range d.Fanouts {
		acks := &pb.Acks{Ack: &pb.Ack{Epoch: d.Epoch, Id: f.Invalidation.Id}, Sessions: f.Sessions}
		r.acks = append(r.acks, r.uplink(f.Sessions[0], &pb.Uplink{Acks: []*pb.Acks{acks}}))
	}
}

// BenchmarkChanges is for how long a change keeps the coordinator at each stage, when memory is cold. An iteration is a
// tenth of a second of the region workload, and it reports the median. Run it with -benchtime 30x.
func BenchmarkChanges(b *testing.B) {
	r := newChangeBench(b, time.Hour/2)
	for _, uncachedWrites := range []int{16, 46, 500} {
		b.Run(fmt.Sprint("writes=", uncachedWrites), func(b *testing.B) {
			r.t = b
			runtime.GC()
			costs := map[string][]float64{}
			for b.Loop() {
				var calls [100][]*pb.Uplink
				var interests [100][]*pb.Interest
				for i := range calls {
					calls[i], interests[i] = r.calls(uncachedWrites), r.interests(50)
				}
				clear(r.spent)
				r.applied = 0
				for i := range calls {
					r.dice.Shuffle(len(calls[i]), func(j, k int) { calls[i][j], calls[i][k] = calls[i][k], calls[i][j] })
					r.millisecond(calls[i], interests[i])
				}
				var all float64
				for stage, spent := range r.spent {
					costs[stage] = append(costs[stage], float64(spent)/float64(r.applied))
					all += float64(spent) / float64(r.applied)
				}
				costs["change"] = append(costs["change"], all)
			}
			for stage, all := range costs {
				slices.Sort(all)
				b.ReportMetric(all[len(all)/2], "ns/"+stage)
			}
			b.ReportMetric(float64(r.applied)/100, "changes/ms")
		})
	}
}
