package sim

import (
	"runtime"
	"testing"
)

func TestSeedsThatRaiseTheVersion(t *testing.T) {
	count := *seeds / 8
	if testing.Short() || raceDetector {
		count /= 10
	}
	s := Sweep(t.Context(), UpgradeSeeds+1, UpgradeSeeds+count, runtime.GOMAXPROCS(0), func(v *Violation) {
		t.Errorf("%v\nto see why: bastion-lab sim --seeds %d --trace", v, v.Seed)
	})
	if rose := s.Reached[VersionRose].Seeds; count >= 20 && rose < s.Seeds/3 {
		t.Errorf("the version rose in only %d seeds of %d", rose, s.Seeds)
	}
}
