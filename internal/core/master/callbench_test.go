package master_test

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// A proxy sends what it has gathered once in so many milliseconds.
const benchTurn = 3

// A callBench adds to a changeBench the reads, checks and KeepAlives of the region workload's burst, and watchers that read again.
type callBench struct {
	*changeBench
	gathered [benchLinks][3]pb.Uplink // leases, reads and changes
	grants   []*pb.Sequencer
	entries  uint64
	renewed  int
	noiseAt  int
}

func newCallBench(b *testing.B) *callBench {
	r := &callBench{changeBench: newChangeBench(b, time.Second)}
	for _, claim := range r.claims[len(r.claims)-10_000:] {
		if c := r.state.Session(claim[0]).Claim(claim[1]); c != nil {
			r.grants = append(r.grants, c.Sequencer())
		}
	}
	r.master.SetSpace(master.Space{Cap: state.Footprint{Disk: 1 << 40, Memory: 1 << 40}})
	r.master.SetWallClock(time.Now)
	for range 1200 { // until the cache leases are this master's own
		r.millisecond()
	}
	return r
}

func (r *callBench) query(token uint64, request *pb.Request) {
	r.request++
	request.Id = r.request
	request.Checksum = request.ComputeChecksum()
	up := &r.gathered[token%benchLinks][1]
	up.Reads = true
	up.Calls = append(up.Calls, &pb.Call{Session: token, Request: request})
}

// gather makes the requests of one millisecond.
func (r *callBench) gather() {
	worker := func() uint64 { return r.tokens[r.dice.IntN(benchSessions/2)] }
	for range 500 {
		const stride = 100_003
		r.renewed++
		token := r.tokens[r.renewed%benchSessions*stride%benchSessions%len(r.tokens)]
		up := &r.gathered[token%benchLinks][0]
		if up.KeepAlives == nil {
			up.KeepAlives = &pb.KeepAlives{}
		}
		up.KeepAlives.Sessions = append(up.KeepAlives.Sessions, token)
		up.KeepAlives.Stamps = append(up.KeepAlives.Stamps, int64(r.now))
	}
	for range 45 {
		r.query(worker(), &pb.Request{Read: &pb.Read{Name: benchPath(r.dice.IntN(benchCached))}})
	}
	for range 11 {
		r.query(worker(), &pb.Request{Read: &pb.Read{Name: benchPath(r.dice.IntN(benchCached)), Interest: 1, First: true}})
	}
	for range 20 {
		r.query(worker(), &pb.Request{Check: r.grants[r.dice.IntN(len(r.grants))]})
	}
	for _, one := range r.calls(43) {
		up := &r.gathered[one.Tracker-1][2]
		up.Calls = append(up.Calls, one.Calls...)
	}
}

// arrivals returns the batches of the proxies whose turn it is, as they are decoded.
func (r *callBench) arrivals() (all []master.Screened) {
	for l := int(r.now/clock.Instant(time.Millisecond)) % benchTurn; l < benchLinks; l += benchTurn {
		r.gathered[l][0].Echo = r.now%clock.Instant(pb.Heartbeat) < clock.Instant(benchTurn*time.Millisecond)
		for kind := range r.gathered[l] {
			up := &pb.Uplink{}
			if err := up.UnmarshalVT(pb.Encode(r.uplink(uint64(l), &r.gathered[l][kind]))); err != nil {
				r.t.Fatal(err)
			}
			all = append(all, master.Screen(up))
			r.gathered[l][kind] = pb.Uplink{}
		}
	}
	return all
}

// stage times a step that has a core of its own, and so finds nothing of the last step's in the nearest caches.
func (r *callBench) stage(name string, step func()) {
	const nearBytes = 1 << 20
	r.noiseAt = (r.noiseAt + nearBytes) % len(r.noise)
	for i := r.noiseAt; i < r.noiseAt+nearBytes; i += 64 {
		r.noise[i]++
	}
	r.timed(name, step)
}

func (r *callBench) millisecond() {
	r.now = r.now.Add(time.Millisecond)
	r.gather()
	arrivals := r.arrivals()
	r.stage("receive", func() {
		for _, up := range arrivals {
			r.master.Deliver(r.now, master.LinkID(up.Tracker-1), up)
		}
		for r.master.Collect(r.now) {
		}
	})
	for _, entry := range r.log {
		r.apply(entry)
	}
	r.log = r.log[:0]
	var sent []*pb.Downlink
	r.stage("propose", func() {
		if r.now%clock.Instant(tick) < clock.Instant(time.Millisecond) {
			r.master.Tick(r.now)
		}
		r.master.Propose(r.now, func(entry []byte) bool {
			r.log = append(r.log, entry)
			return true
		})
		r.master.Flush(func(_ master.LinkID, d *pb.Downlink) { sent = append(sent, d) })
	})
	for _, d := range sent {
		r.hear(d)
		d.Recycle()
	}
	for _, f := range r.master.TakeFetches() {
		for _, file := range f.Files {
			file.SetFound(make([]byte, file.Size()))
		}
		f.Deliver()
	}
	if r.now%clock.Instant(100*time.Millisecond) < clock.Instant(time.Millisecond) {
		r.saveChanges()
	}
}

func (r *callBench) apply(entry []byte) {
	r.entries++
	r.state.NoteEventsOf(r.entries)
	var plan *state.Plan
	var outcomes []state.Outcome
	r.stage("plan", func() {
		r.state.Settle()
		plan = r.state.Plan(r.term, r.master.Committed(entry))
	})
	r.stage("install", func() {
		r.state.Prefetch(plan)
		outcomes = r.state.Install(plan)
	})
	r.timed("finish", func() { r.master.Applied(r.now, outcomes) })
	r.applied += len(outcomes)
}

// hear has each cacher acknowledge, and read the name again.
func (r *callBench) hear(d *pb.Downlink) {
	for _, replies := range d.Replies {
		if code := replies.Reply.Error.GetCode(); code == pb.Code_OVERLOADED || code == pb.Code_PERMISSION || code == pb.Code_INVALID {
			r.t.Fatal(replies.Reply.Error)
		}
	}
	for _, f := range d.Fanouts {
		up := &r.gathered[f.Sessions[0]%benchLinks][0]
		up.Acks = append(up.Acks, &pb.Acks{Ack: &pb.Ack{Epoch: d.Epoch, Id: f.Invalidation.Id}, Sessions: f.Sessions})
		for _, token := range f.Sessions {
			r.query(token, &pb.Request{Read: &pb.Read{Name: f.Invalidation.Name, Interest: 1, Wait: true, Known: r.state.Lookup(f.Invalidation.Name).Version()}})
		}
	}
}

// BenchmarkCalls is for what each change of a region's burst costs the master's own logic, with the reads and KeepAlives that
// come beside it. An iteration is a tenth of a second, and it reports the median. Run it with -benchtime 50x.
func BenchmarkCalls(b *testing.B) {
	r := newCallBench(b)
	runtime.GC()
	costs := map[string][]float64{}
	for b.Loop() {
		clear(r.spent)
		r.applied = 0
		for range 100 {
			r.millisecond()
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
}
