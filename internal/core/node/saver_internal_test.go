package node

import (
	"testing"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// However many entries come within the time for which a busy cell puts its Save off, none of their events is dropped.
func TestASaveIsNotPutOffUntilEventsAreDropped(t *testing.T) {
	st, now := state.New(), clock.Instant(1)
	s := saver{saveAt: now}
	for index := uint64(1); index < 1000; index++ {
		b := &pb.Batch{Commands: []*pb.Command{{Open: &pb.Open{Principal: &pb.Principal{Name: "root", Role: pb.Principal_ADMIN}}}}}
		for range 400 {
			b.Commands = append(b.Commands, &pb.Command{Act: &pb.Act{Id: 1}})
		}
		st.NoteEventsOf(index)
		st.Apply(0, b)
		if st.UntakenRevisions() >= busyRevisions && s.due(now, st) {
			break
		}
	}
	if events := st.TakeChanges().Events; events.AfterIndex != 0 || len(events.List) <= 400*busyRevisions {
		t.Errorf("the Save has %d events, and lacks those through entry %d", len(events.List), events.AfterIndex)
	}
}
