package history

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

func TestAnActWhileThereIsNoMasterOutlastsItsReplica(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, Config{})
		lost, late := r.members[0], r.members[2]
		r.cannotCommit.Store(true)
		late.stop()
		ctx, cancel := context.WithTimeout(t.Context(), beat/4) // for which an operator waits
		defer cancel()
		if lost.Note(ctx, "root", "vouched") == nil {
			t.Fatal("it was logged")
		}
		lost.stop()
		late.start()
		time.Sleep(2 * beat)
		r.members[1].restartEmpty()
		time.Sleep(2 * beat)
		late.Serve(t.Context(), &pb.HistoryCall{Act: &pb.Act{Id: 1, Detail: "a purge", Purge: "/keys"}})
		r.cannotCommit.Store(false)
		time.Sleep(beat)
		var got []string
		for _, act := range r.proposed.Range {
			got = append(got, act.(*pb.Act).Detail)
		}
		if !slices.Equal(got, []string{"vouched"}) {
			t.Errorf("%q are proposed", got)
		}
		late.mu.Lock()
		defer late.mu.Unlock()
		if len(late.unlogged) != 1 {
			t.Errorf("it keeps %v, and should keep no purge", late.unlogged)
		}
	})
}

func TestAKeptActIsGivenUpOnceItsEventHasBeenCopied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 2, Config{})
		r.save(put("/f", "v"))
		behind := r.members[1]
		behind.stop()
		r.save(change{op: pb.HistoryEvent_ADMIN, path: "/", act: 1})
		r.cannotCommit.Store(true)
		behind.start()
		behind.Serve(t.Context(), &pb.HistoryCall{Act: &pb.Act{Id: 1, Detail: "vouched"}})
		r.idle(3 * beat)
		behind.mu.Lock()
		defer behind.mu.Unlock()
		if len(behind.unlogged) > 0 {
			t.Error("it would log it again")
		}
	})
}
