package state

import (
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

func TestEntryHasItsEffectBehindAllThatCanBeInFlight(t *testing.T) {
	s := New()
	s.Apply(0, &pb.Batch{Version: SumVersion})
	basis := s.Sum()
	for i := range MaxEntriesInFlight {
		if out := s.Apply(0, &pb.Batch{Basis: basis, Commands: []*pb.Command{{Open: &pb.Open{}}}}); out[0].Redo {
			t.Fatalf("behind %d others, it has no effect", i)
		}
	}
	if out := s.Apply(0, &pb.Batch{Basis: basis + 1, Commands: []*pb.Command{{Open: &pb.Open{}}}}); !out[0].Redo || s.Sessions.Len() != MaxEntriesInFlight {
		t.Error("an entry from another state has had an effect")
	}
}

// A command for a session that has ended changes no record, but its caller is answered.
func TestSumCoversOutcomesThatLeaveNoRecord(t *testing.T) {
	sumAfter := func(request uint64) uint64 {
		s := New()
		s.Apply(0, &pb.Batch{Version: SumVersion, Commands: []*pb.Command{{Session: 1, Request: request, Change: &pb.Change{Release: 1}}}})
		return s.Sum()
	}
	if sumAfter(1) == sumAfter(2) {
		t.Error("two different replies leave one sum")
	}
}

// Otherwise a later confirmation would let out what had been read from a wrong record before it was overwritten.
func TestSumCoversEarlierSums(t *testing.T) {
	sumAfter := func(graces ...int64) uint64 {
		s := New()
		for _, grace := range graces {
			s.Apply(0, &pb.Batch{Version: SumVersion, Commands: []*pb.Command{{Leases: &pb.Leases{Grace: grace}}}})
		}
		return s.Sum()
	}
	if sumAfter(1, 3) == sumAfter(2, 3) {
		t.Error("two different histories leave one sum")
	}
}
