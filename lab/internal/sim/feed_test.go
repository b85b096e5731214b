package sim

import (
	"runtime"
	"testing"
)

func TestSeedsWithFeeds(t *testing.T) {
	count, few := uint64(48), testing.Short() || raceDetector
	if few {
		count = 6
	}
	s := Sweep(t.Context(), FeedSeeds+1, FeedSeeds+count, runtime.GOMAXPROCS(0), func(v *Violation) { t.Error(v) })
	for _, path := range []Path{FeedChange, FeedFailover, FeedMissed, FeedFilled} {
		if !few && s.Reached[path].Seeds == 0 {
			t.Errorf("no seed reached %q", path)
		}
	}
}
