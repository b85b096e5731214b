package master_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// regionSample returns a thousandth of lab/workloads/region.yaml just after all its workers
// have crashed and started again. The old sessions had run for long enough to cache 40 names each.
func regionSample(t *testing.T) *state.State {
	st, random, request := state.New(), rand.New(rand.NewPCG(1, 1)), uint64(0)
	apply := func(c *pb.Command) state.Outcome {
		request++
		c.Request = request
		c.Invalidated = st.Touches(c)
		out := st.Apply(0, &pb.Batch{Version: st.VersionToPropose(), Commands: []*pb.Command{c}})[0]
		if err := out.Reply.GetError(); err != nil {
			t.Fatal(err)
		}
		return out
	}
	open := func() uint64 {
		return apply(&pb.Command{Open: &pb.Open{Principal: &pb.Principal{Name: "workers", Role: pb.Principal_ADMIN}}}).Opened.Token
	}
	files, token := 0, open()
	path := func(i int) string { return fmt.Sprintf("/lab/addresses/%04d/%07d", i/1000, i) }
	create := func(n int, median, sigma float64, ephemeral bool) {
		for range n {
			size := min(int(median*math.Exp(sigma*random.NormFloat64())), 256<<10)
			op := &pb.Op{Kind: pb.Op_WRITE, Path: path(files), Parents: true, Ephemeral: ephemeral, Contents: make([]byte, size)}
			apply(&pb.Command{Session: token, Change: &pb.Change{Txn: &pb.Txn{Ops: []*pb.Op{op}}}})
			files++
		}
	}
	create(3000, 200, 0.5, false)
	create(6200, 300, 1, false)
	create(100, 2<<10, 1.2, false)
	create(8, 100<<10, 0.8, false)
	create(410, 0, 0, false)
	for i := range 160 {
		apply(&pb.Command{Session: token, Change: &pb.Change{Acquire: &pb.Acquire{Path: path(i)}}})
	}
	for i := range 2000 {
		token = open()
		create(1, 200, 0, true)
		for j := range uint64(12 + i%2*28) {
			st.Apply(0, &pb.Batch{AddedInterests: []*pb.Interest{{Session: token, Name: path(random.IntN(3300)), Number: 1000 + j}}})
		}
	}
	return st
}

func TestARegionFitsReplicasOf32GiB(t *testing.T) {
	const replica, scale = 32 << 30, 1000
	st, carried := regionSample(t), state.Footprint{Disk: replica / 4, Memory: replica / 8}
	size, limit := st.Size(), st.FileCap(carried)
	t.Logf("a thousandth is %+v, and the cap %+v", size, limit)
	if size.Footprint.Disk*scale > limit.Disk/10*9 || size.Footprint.Memory*scale > limit.Memory/10*9 {
		t.Error("the files leave under a tenth of the cap")
	}
	if !master.FitsByDefault(state.Weight{Disk: size.SessionDisk * scale, Memory: size.SessionMemory * scale}, carried) {
		t.Error("the sessions may cache no more")
	}
}
