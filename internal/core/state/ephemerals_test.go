package state

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestEphemeralSetHoldsWhatAMapWouldInEachOfItsForms(t *testing.T) {
	var set ephemeralSet
	random, want := rand.New(rand.NewPCG(1, 1)), map[string]bool{}
	for _, size := range []int{1, 0, 2, 1, 3, 0, 1, maxEphemerals + 1, 1, 2, 0, 1, 0} {
		for len(want) < size {
			path := fmt.Sprint("/", random.Uint64())
			set.add(path)
			want[path] = true
		}
		set.remove("/absent")
		for _, path := range slices.Sorted(maps.Keys(want))[size:] {
			set.remove(path)
			delete(want, path)
		}
		paths := slices.Sorted(maps.Keys(want))
		if got := slices.Collect(set.from("")); !slices.Equal(got, paths) || set.len() != size {
			t.Fatalf("it has %d paths and counts %d, and should have %d", len(got), set.len(), size)
		}
		slices.Reverse(paths)
		if got := slices.Collect(set.nextToGo); !slices.Equal(got, paths[:min(size, maxEphemerals)]) {
			t.Fatalf("of %d paths, the wrong %d would go next", size, len(got))
		}
		if size == 0 && set != (ephemeralSet{}) {
			t.Fatal("an empty set holds memory")
		}
	}
}
