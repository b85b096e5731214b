package master_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/version"
)

// all has every session make one request, and returns their IDs once all are answered.
func (r *rig) all(fleet []uint64, request func(i int) *pb.Request) (ids []uint64) {
	for i, session := range fleet {
		ids = append(ids, r.send(session, request(i)))
	}
	r.finish()
	return ids
}

func joinRequest(path string) *pb.Request {
	return &pb.Request{Change: txn(&pb.Op{Kind: pb.Op_CREATE, Path: path, Parents: true, Ephemeral: true})}
}

func claimRequest(a *pb.Acquire) *pb.Request { return &pb.Request{Change: &pb.Change{Acquire: a}} }

// settleIn gives each session an ephemeral file and some interests, and one in leaderEvery a lock with a delay.
func (r *rig) settleIn(fleet []uint64, leaderEvery int) (leaders []uint64) {
	r.all(fleet, func(i int) *pb.Request { return joinRequest(fmt.Sprint("/group", i/500, "/", i)) })
	r.interested(fleet, 11)
	for i := leaderEvery - 1; i < len(fleet); i += leaderEvery {
		leaders = append(leaders, fleet[i])
	}
	r.all(leaders, func(i int) *pb.Request {
		return claimRequest(&pb.Acquire{Path: fmt.Sprint("/shard", i), Create: true, LockDelay: int64(time.Second)})
	})
	return leaders
}

// Each herd may prepare its fleet, and returns what all its sessions then do at once.
var herds = []struct {
	name    string
	prepare func(r *rig, fleet []uint64) (run func())
}{
	{"write-one-name", everyone(func(int) *pb.Request { return &pb.Request{Change: txn(writeOp("/f", []byte("x")))} })},
	{"create-one-name", everyone(func(int) *pb.Request { return joinRequest("/d/leader") })},
	{"join-one-group", everyone(func(i int) *pb.Request { return joinRequest(fmt.Sprint("/d/", i)) })},
	{"make-own-directory", everyone(func(i int) *pb.Request { return joinRequest(fmt.Sprint("/d/", i, "/a/b/f")) })},
	{"try-one-lock", everyone(func(int) *pb.Request { return claimRequest(&pb.Acquire{Path: "/lock", Create: true}) })},
	{"take-own-lock", everyone(func(i int) *pb.Request { return claimRequest(&pb.Acquire{Path: fmt.Sprint("/", i), Create: true}) })},
	{"queue-and-give-up", func(r *rig, fleet []uint64) func() {
		return func() {
			claims := r.all(fleet, func(int) *pb.Request { return claimRequest(exclusive) })
			r.all(fleet, func(i int) *pb.Request { return &pb.Request{Change: &pb.Change{Release: claims[i]}} })
		}
	}},
	{"list-own-group", func(r *rig, fleet []uint64) func() {
		groups := len(fleet) / 500
		r.all(fleet, func(i int) *pb.Request { return joinRequest(fmt.Sprint("/group", i%groups, "/", i)) })
		return everyone(func(i int) *pb.Request { return &pb.Request{Read: &pb.Read{Name: fmt.Sprint("/group", i%groups, "/")}} })(r, fleet)
	}},
	{"close", func(r *rig, fleet []uint64) func() {
		r.settleIn(fleet, 10)
		return everyone(func(int) *pb.Request { return &pb.Request{Change: &pb.Change{Close: true}} })(r, fleet)
	}},
	{"expire", func(r *rig, fleet []uint64) func() {
		r.settleIn(fleet, 10)
		r.until("the first expiry", func() bool { return r.state.Sessions.Len() < len(fleet) })
		return func() { r.until("the last", func() bool { return r.state.Sessions.Len() == 0 }) }
	}},
}

func everyone(request func(i int) *pb.Request) func(*rig, []uint64) func() {
	return func(r *rig, fleet []uint64) func() { return func() { r.all(fleet, request) } }
}

// BenchmarkHerd reports what a master and its state spend on each session of a herd, which must not
// grow with the herd. "paced-s" is how long the master would let it take, were there no other limit.
func BenchmarkHerd(b *testing.B) {
	for _, herd := range herds {
		for _, sessions := range []int{25_000, 150_000} {
			b.Run(fmt.Sprint(herd.name, "/", sessions), func(b *testing.B) {
				for range b.N {
					b.StopTimer()
					r := newRig(b, version.Cell.Newest)
					run := herd.prepare(r, r.sessions("fleet", sessions))
					began := r.now
					r.most = peaks{}
					b.StartTimer()
					run()
					b.ReportMetric(r.now.Sub(began).Seconds(), "paced-s")
					b.ReportMetric(r.most.step.Seconds()*1000, "longest-step-ms")
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*sessions), "ns/session")
			})
		}
	}
}
