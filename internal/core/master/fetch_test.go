package master_test

import (
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/version"
)

func TestReadsWhoseContentsCrowdEachOtherOutAreFetchedAtMostTwice(t *testing.T) {
	r := newRig(t, version.Floor)
	r.state = state.NewWith(state.ContentsLimits{}) // so only the last to be fetched is in memory
	r.shards = master.Shards{Count: 2, LightLoad: master.NeverLight, Runner: &r.runner}
	r.takeOver()
	sess, contents := r.sessions("p", 1)[0], []byte("contents")
	paths := []string{"/a", "/b", "/c", "/d"}
	for _, path := range paths {
		r.must(sess, txn(&pb.Op{Kind: pb.Op_WRITE, Path: path, Contents: contents}))
	}
	r.state.TakeChanges()
	r.state.Saved()
	phase := func() {
		for range 2 {
			r.now = r.now.Add(2 * time.Millisecond)
			r.turn()
		}
	}
	for _, path := range paths {
		r.send(sess, &pb.Request{Read: &pb.Read{Name: path}})
	}
	phase()
	for _, want := range []int{len(paths) - 1, 0} {
		for _, f := range r.master.NextFetches(len(paths)) {
			f.Found = contents
			r.master.Fetched(r.now, f)
		}
		if phase(); r.open != want {
			t.Fatalf("%d reads are unanswered, and not %d", r.open, want)
		}
	}
}
