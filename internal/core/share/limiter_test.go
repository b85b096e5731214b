package share

import (
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

func TestLimiterGivesEachKeyItsRateAndOneBurst(t *testing.T) {
	const perSecond, seconds = 50, 10
	var l Limiter[string]
	taken := map[string]int{}
	for ms := range seconds*1000 + 1 {
		now := clock.Instant(time.Hour).Add(time.Duration(ms) * time.Millisecond)
		for _, key := range []string{"a", "a", "b"} {
			if l.Take(now, key, Cost(1, perSecond), time.Second) {
				taken[key]++
			}
		}
	}
	if want := perSecond * (seconds + 1); taken["a"] != want || taken["b"] != want {
		t.Errorf("taken: %v, want %d each", taken, want)
	}
}

func TestLimiterForgetsOnlyThoseWhoOweNothing(t *testing.T) {
	var l Limiter[int]
	var now clock.Instant
	l.Charge(now, -1, time.Hour)
	for key := range 60_000 {
		l.Charge(now, key, 10*time.Millisecond)
		now = now.Add(time.Millisecond)
	}
	if debt := l.Debt(now, -1); len(l.buckets) > 100 || debt != 59*time.Minute {
		t.Errorf("with 10 in debt it has %d buckets, and the first owes %v", len(l.buckets), debt)
	}
}
