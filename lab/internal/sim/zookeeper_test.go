package sim

import (
	"runtime"
	"testing"
)

func TestSeedsWithZooKeeper(t *testing.T) {
	count := *seeds / 9
	if testing.Short() || raceDetector {
		count /= 10
	}
	s := Sweep(t.Context(), ZooKeeperSeeds+1, ZooKeeperSeeds+count, runtime.GOMAXPROCS(0), func(v *Violation) {
		t.Errorf("%v\nto see why: bastion-lab sim --seeds %d --trace", v, v.Seed)
	})
	for _, path := range []Path{ZKMoved, ZKFired, ZKFiredLate, ZKRun, ZKUnread} {
		if count >= 10 && s.Reached[path].Times == 0 {
			t.Errorf("no seed reached %q", path)
		}
	}
}
