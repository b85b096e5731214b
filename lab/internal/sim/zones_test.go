package sim

import (
	"runtime"
	"testing"
)

func TestSeedsWithZones(t *testing.T) {
	count := *seeds / 16
	if testing.Short() || raceDetector {
		count /= 10
	}
	s := Sweep(t.Context(), ZoneSeeds+1, ZoneSeeds+count, runtime.GOMAXPROCS(0), func(v *Violation) {
		t.Errorf("%v\nto see why: bastion-lab sim --seeds %d --trace", v, v.Seed)
	})
	for _, path := range []Path{SpiltOver, CameHome} {
		if count >= 10 && s.Reached[path].Times == 0 {
			t.Errorf("no seed reached %q", path)
		}
	}
}
