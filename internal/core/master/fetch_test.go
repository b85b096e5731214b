package master_test

import (
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

func TestReadsWhoseContentsCrowdEachOtherOutAreFetchedAtMostTwice(t *testing.T) {
	r := newRig(t, 4)
	r.state = state.NewWith(state.ContentsLimits{}) // so only the last to be fetched is in memory
	r.shards = master.Shards{Count: 2, RunFrom: 1, Runner: &r.runner}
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

func TestContentsAreFetchedWhileAnInterestCommits(t *testing.T) {
	for _, storeIsSlow := range []bool{false, true} {
		r := newRig(t, 4)
		r.state = state.NewWith(state.ContentsLimits{})
		r.takeOver()
		sess, contents := r.sessions("p", 1)[0], []byte("contents")
		r.must(sess, txn(&pb.Op{Kind: pb.Op_WRITE, Path: "/a", Contents: contents}))
		r.state.TakeChanges()
		r.state.Saved()
		r.send(sess, &pb.Request{Read: &pb.Read{Name: "/a", Interest: 1}})
		r.master.Receive(r.now, link, &pb.Uplink{Epoch: r.master.Epoch(), Calls: r.unsent})
		r.unsent = nil
		fetches := r.master.NextFetches(2)
		if len(fetches) != 1 {
			t.Fatalf("%d fetches began before the interest was proposed", len(fetches))
		}
		if storeIsSlow {
			for range 10 {
				r.turn()
			}
			if again := r.master.NextFetches(2); r.open != 1 || len(again) != 0 {
				t.Fatalf("%d reads wait, and %d more fetches began", r.open, len(again))
			}
		}
		fetches[0].Found = contents
		r.master.Fetched(r.now, fetches[0])
		r.until("the answer", func() bool { return r.open == 0 })
	}
}
