package clock

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestNowFollowsSimulatedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := Now()
		time.Sleep(time.Hour)
		if got := Now().Sub(began); got != time.Hour {
			t.Errorf("an hour took %v", got)
		}
	})
	if isSimulated(time.Now()) {
		t.Error("the real time is taken for a simulated one")
	}
}

func TestDriftMarginsCoverTheBound(t *testing.T) {
	const d = 12 * time.Second
	if slow := float64(LessDrift(d)) * (1 + MaxDrift); slow >= float64(d) {
		t.Errorf("a slow clock trusts a lease of %v for %v", d, time.Duration(slow))
	}
	if fast := float64(PlusDrift(d)) / (1 + MaxDrift); fast <= float64(d) {
		t.Errorf("a fast clock outwaits a lease of %v in %v", d, time.Duration(fast))
	}
}
