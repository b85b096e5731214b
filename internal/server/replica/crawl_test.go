package replica

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

func TestPongsAreDelayedOnlyWhileEveryReadingOfTheClockIsSlow(t *testing.T) {
	const ms, us = time.Millisecond, time.Microsecond
	synctest.Test(t, func(t *testing.T) {
		var m crawlMeter
		for _, c := range []struct {
			readings []time.Duration
			want     time.Duration
		}{
			{[]time.Duration{us}, 0},
			{[]time.Duration{9 * ms, 2 * ms, 500 * ms, 3 * ms}, readingsPerPass * 2 * ms},
			{[]time.Duration{500 * ms, 500 * ms, 500 * ms, us}, 0}, // as under a flood
			{[]time.Duration{time.Hour, time.Hour, time.Hour, time.Hour}, time.Second},
			{[]time.Duration{20 * us}, 0},
		} {
			left := c.readings
			m.measure(func() clock.Instant {
				time.Sleep(left[0])
				left = left[1:]
				return 1
			})
			if got := m.pongDelay(); got != c.want {
				t.Errorf("after readings of %v the delay is %v, not %v", c.readings, got, c.want)
			}
		}
	})
}
