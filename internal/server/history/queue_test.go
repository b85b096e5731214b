package history

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// stalledEvents returns those of a state that has had no Save for some 600,000, of which two are of /quiet.
func stalledEvents(t *testing.T) (events state.Events, index uint64) {
	st := state.New()
	apply := func(c *pb.Command) state.Outcome {
		index++
		st.ThinEventsIfFull(Thin)
		st.NoteEventsOf(index)
		out := st.Apply(0, &pb.Batch{Commands: []*pb.Command{c}})[0]
		if err := out.Reply.GetError(); err != nil {
			t.Fatal(err)
		}
		return out
	}
	token := apply(&pb.Command{Open: &pb.Open{Principal: administrator}}).Opened.Token
	write := func(value string, paths ...string) {
		txn := &pb.Txn{}
		for _, path := range paths {
			txn.Ops = append(txn.Ops, &pb.Op{Kind: pb.Op_WRITE, Path: path, Contents: []byte(value), Parents: true})
		}
		c := &pb.Command{Session: token, Request: index, Change: &pb.Change{Txn: txn}}
		c.Invalidated = apply(c).Touches // the first attempt only finds those
		apply(c)
	}
	write("good", "/quiet")
	write("bad", "/quiet")
	for i := range 6000 {
		var paths []string
		for n := range 100 {
			paths = append(paths, fmt.Sprintf("/busy/d%d/f%d-%d", i%50, i, n))
		}
		write("v", paths...)
	}
	return st.TakeChanges().Events, index
}

func TestASaveOfTooManyEventsLosesOnlyTheBusiestPaths(t *testing.T) {
	events, index := stalledEvents(t)
	if events.Earlier == nil {
		t.Fatalf("none are thinned, and those through entry %d have gone", events.AfterIndex)
	}
	kept, _ := events.Earlier()
	if len(kept) > 1<<16 {
		t.Errorf("%d events are kept", len(kept))
	}
	good := kept[slices.IndexFunc(kept, func(e *pb.HistoryEvent) bool { return e.Path == "/quiet" })].Revision
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1, Config{})
		m := r.members[0]
		r.index = index
		m.Record(Save{Events: events, Index: index})
		time.Sleep(beat)
		wantCounts(t, m, "/quiet", counts{pb.HistoryEvent_PUT: 2})
		wantContents(t, m, "/quiet", good, "good")
		if got := m.count("/busy"); got[pb.HistoryEvent_TRIMMED] == 0 {
			t.Errorf("nothing shows that /busy has lost events: %v", got)
		}
	})
}
