package state

import (
	"fmt"
	"math"
	"reflect"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

func TestRecentEpochsGoBackToTheLastChange(t *testing.T) {
	s := New()
	change := []*pb.Command{{Invalidated: []string{"/f"}}}
	for _, step := range []struct {
		what  string
		term  uint64
		batch *pb.Batch
		want  RecentEpochs
	}{
		{"an older version", 1, &pb.Batch{Epoch: 1, Version: HorizonVersion - 1, Commands: change}, RecentEpochs{}},
		{"the rise", 1, &pb.Batch{Epoch: 1, Version: HorizonVersion, TermClock: 10}, RecentEpochs{[]uint64{1}, 10}},
		{"an entry with no change", 1, &pb.Batch{Epoch: 1, TermClock: 20}, RecentEpochs{[]uint64{1}, 10}},
		{"a new master", 2, &pb.Batch{Epoch: 2, TermClock: 1}, RecentEpochs{[]uint64{2, 1}, 10}},
		{"another master's entry", 2, &pb.Batch{Epoch: 1, TermClock: 30, Commands: change}, RecentEpochs{[]uint64{2, 1}, 10}},
		{"a change", 2, &pb.Batch{Epoch: 2, TermClock: 5, Commands: change}, RecentEpochs{[]uint64{2}, 5}},
		{"a second epoch", 3, &pb.Batch{Epoch: 3, TermClock: 1}, RecentEpochs{[]uint64{3, 2}, 5}},
		{"a third", 5, &pb.Batch{Epoch: 5, TermClock: 1}, RecentEpochs{[]uint64{5, 3, 2}, 5}},
		{"a fourth", 6, &pb.Batch{Epoch: 6, TermClock: 1}, RecentEpochs{[]uint64{6, 5, 3, 2}, 5}},
		{"a fifth", 7, &pb.Batch{Epoch: 7, TermClock: 1}, RecentEpochs{[]uint64{7, 6, 5, 3}, 0}},
		{"a change with no time", 7, &pb.Batch{Epoch: 7, Commands: change}, RecentEpochs{[]uint64{7}, math.MaxInt64}},
	} {
		s.Apply(step.term, step.batch)
		if got := s.RecentEpochs(); !reflect.DeepEqual(got, step.want) {
			t.Fatalf("after %s they are %v, want %v", step.what, got, step.want)
		}
	}
}

func TestWaitsAreBoundedAndKeptOnlyFromTheirVersion(t *testing.T) {
	var names []string
	for i := range maxWaitBytes / waitOverhead {
		names = append(names, fmt.Sprintf("/%031d", i))
	}
	s := New()
	s.Apply(1, &pb.Batch{Epoch: 1, Version: HorizonVersion - 1, Age: 1000, Commands: []*pb.Command{{Leases: &pb.Leases{Cache: int64(time.Second)}}}})
	s.Apply(1, &pb.Batch{Epoch: 1, Waiting: names})
	if waits := s.Waits(1); len(waits) > 0 {
		t.Fatalf("it keeps %d waits, of which an earlier release would know nothing", len(waits))
	}
	s.Apply(1, &pb.Batch{Epoch: 1, Version: HorizonVersion, Waiting: names})
	s.Apply(1, &pb.Batch{Epoch: 1, Age: 1400})
	waits := s.Waits(1)
	if left := waits[0].Until.Sub(1); len(waits) != len(names)/2 || left != 602*time.Millisecond {
		t.Errorf("it keeps %d waits of %d, and the first has %v left", len(waits), len(names), left)
	}
}
