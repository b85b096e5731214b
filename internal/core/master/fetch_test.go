package master_test

import (
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/version"
)

func TestReadsWhoseContentsCrowdEachOtherOutAreFetchedOnce(t *testing.T) {
	r := newRig(t, version.Floor)
	r.state = state.NewWith(state.ContentsLimits{}) // so none is kept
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
	for _, f := range r.master.TakeFetches() {
		for _, file := range f.Files {
			file.SetFound(contents)
		}
		f.Deliver()
	}
	if phase(); r.open != 0 {
		t.Fatalf("%d reads are unanswered", r.open)
	}
}
