package clock

import (
	"testing"
	"time"
)

func TestSleepCountsAndWallClockJumpsDoNot(t *testing.T) {
	var monotonic, wall, slept time.Duration
	asked := 0
	s := sleeper{suspended: func(_, _ int64) int64 {
		asked++
		return int64(slept)
	}}
	for _, step := range []struct {
		name               string
		awake, sleep, jump time.Duration
		asks               int
	}{
		{name: "time passes", awake: time.Second},
		{name: "the wall clock jumps ahead", jump: time.Hour, asks: 1},
		{name: "and back", jump: -48 * time.Hour, asks: 1},
		{name: "the machine sleeps", sleep: time.Minute, asks: 1},
		{name: "it sleeps, and wakes with its clock set back", sleep: time.Minute, jump: -time.Hour, asks: 1},
		{name: "time passes again", awake: time.Second},
	} {
		monotonic, slept, wall, asked = monotonic+step.awake, slept+step.sleep, wall+step.awake+step.sleep+step.jump, 0
		if got := s.at(int64(monotonic), int64(wall)).Sub(1); got != monotonic+slept || asked != step.asks {
			t.Errorf("%s: %v have passed, not %v; asked the kernel %d times, not %d", step.name, got, monotonic+slept, asked, step.asks)
		}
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
