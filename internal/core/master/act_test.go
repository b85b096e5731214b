package master_test

import (
	"testing"

	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

func TestAnActIsLoggedOnceAndOnlyAtAVersionThatHasThem(t *testing.T) {
	act := &pb.Act{Id: 1, Purge: "/"}
	r := newRig(t, state.ActVersion)
	r.state.NoteEventsOf(1)
	for range 2 {
		if err := r.master.ProposeAct(r.now, act); err != nil {
			t.Fatal(err)
		}
		r.turn()
	}
	if events := r.state.TakeChanges().Events.List; len(events) != 1 {
		t.Errorf("the events are %v", events)
	}
}
