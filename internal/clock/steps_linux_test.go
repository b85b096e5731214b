package clock

import (
	"testing"
	"time"
)

func TestOnlyForwardStepsOfTheWallClockAreCounted(t *testing.T) {
	for holdAt, reached := 0, true; reached; holdAt++ {
		m := &machine{holdAt: holdAt, holdFor: 5 * time.Second}
		meter := newStepMeter(func() time.Duration { return m.read(&m.wall) }, func() time.Duration { return m.read(&m.monotonic, &m.slept) })
		want := func(total time.Duration) {
			t.Helper()
			meter.observe(m.read(&m.wall) - m.read(&m.monotonic))
			if got := time.Duration(meter.total.Load()); got != total {
				t.Fatalf("held at reading %d, it counts %v, not %v", holdAt, got, total)
			}
		}
		m.suspend(time.Hour)
		want(0)
		m.wall -= time.Hour
		want(0)
		m.wall += time.Minute
		want(time.Minute)
		m.run(time.Hour)
		want(time.Minute)
		reached = m.readings >= holdAt
	}
}
