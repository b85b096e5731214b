package state

import (
	"testing"
	"time"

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

func TestNoClockTakesRevisionsOutOfTheirIncarnation(t *testing.T) {
	s := New()
	if err := s.Reincarnate(31); err != nil {
		t.Fatal(err)
	}
	var last uint64
	for _, year := range []int{1, 1970, 2027, 2091, 2093, 9999} {
		at := s.RevisionAt(time.Date(year, 1, 1, 0, 0, 0, 0, time.UTC))
		if at < last || Incarnation(at) != 31 || Incarnation(at+1<<47-1) != 31 || at >= 1<<53 {
			t.Errorf("the year %d stands for revision %#x", year, at)
		}
		last = at
	}
}
