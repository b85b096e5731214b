package sim

import (
	"runtime"
	"testing"
)

func TestSeedsWithResults(t *testing.T) {
	count, few := uint64(24), testing.Short() || raceDetector
	if few {
		count = 4
	}
	s := Sweep(t.Context(), ResultSeeds+1, ResultSeeds+count, runtime.GOMAXPROCS(0), func(v *Violation) { t.Error(v) })
	for _, path := range []Path{SequentialMade, GuessAvoided, GuessMade, Added} {
		if !few && s.Reached[path].Seeds == 0 {
			t.Errorf("no seed reached %q", path)
		}
	}
}
