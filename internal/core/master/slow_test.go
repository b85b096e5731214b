package master_test

import (
	"fmt"
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/version"
)

func TestListsOfSlowWritesSayWhenTheyAreCutShort(t *testing.T) {
	const listed = 32
	for _, files := range []int{listed, listed + 1} {
		r := newRig(t, version.Cell.Newest)
		tokens := r.sessions("alice", 2)
		for i := range files {
			r.send(tokens[0], &pb.Request{Read: &pb.Read{Name: fmt.Sprint("/", i), Interest: 1}})
		}
		r.finish()
		r.living = tokens[1:] // the cacher falls silent
		for i := range files {
			r.send(tokens[1], &pb.Request{Change: txn(&pb.Op{Kind: pb.Op_WRITE, Path: fmt.Sprint("/", i)})})
		}
		ask := func() *pb.SlowWrites {
			id := r.send(0, &pb.Request{Question: &pb.Question{SlowWrites: true}})
			r.turn()
			return r.replies[id].Diagnostics.SlowWrites
		}
		if slow := ask(); len(slow.Current) != listed || slow.MoreCurrent != (files > listed) {
			t.Errorf("of %d that wait it lists %d, and more is %t", files, len(slow.Current), slow.MoreCurrent)
		}
		r.finish()
		if slow := ask(); len(slow.Recent) != listed || slow.MoreRecent != (files > listed) {
			t.Errorf("of %d that have waited it lists %d, and more is %t", files, len(slow.Recent), slow.MoreRecent)
		}
	}
}
