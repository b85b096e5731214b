package replica

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

func TestAlarmRingsForADeadlineThatHasPassed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAlarm()
		ringsAfter := func(at clock.Instant) time.Duration {
			began := time.Now()
			a.set(1000, at)
			select {
			case <-a.timer.C:
			case <-time.After(time.Second):
			}
			return time.Since(began)
		}
		for i, step := range []struct {
			at   clock.Instant
			want time.Duration
		}{{0, 0}, {0, retryAfter}, {1500, 500}, {1500, 500}, {clock.Never, time.Second}, {0, 0}} {
			if got := ringsAfter(step.at); got != step.want {
				t.Errorf("step %d: it rang after %v, not %v", i, got, step.want)
			}
		}
	})
}
