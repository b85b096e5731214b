package state

import (
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

func TestStateRemembersWhatItsLatestMastersSkipped(t *testing.T) {
	const masters = pb.MaxGaps + 8
	s := New()
	for term := uint64(1); term <= masters; term++ {
		for _, to := range []uint64{10 * term, 10 * term, 10*term + 1, 5} { // only the first has any effect
			s.Apply(term, &pb.Batch{Epoch: term, Version: SkipVersion, SkipTo: to})
		}
	}
	var saved cellMeta
	if err := saved.restore(pb.Encode(s.meta.record())); err != nil || saved.revision != 10*masters {
		t.Fatalf("it is saved at revision %d; %v", saved.revision, err)
	}
	for revision := range uint64(10*masters + 20) {
		isRecent := revision > 10*(masters-pb.MaxGaps) && revision < 10*masters
		if want := isRecent && revision%10 != 0; saved.gaps.Has(revision) != want {
			t.Errorf("whether revision %d was skipped: got %v", revision, !want)
		}
	}
}
