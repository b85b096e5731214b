package session

import (
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

func TestAKeepAliveIsBroughtForwardOnlyALittleAndNeverPutOff(t *testing.T) {
	const ms = clock.Instant(time.Millisecond)
	for _, c := range []struct {
		now, renewAt, want clock.Instant
		every              time.Duration
	}{
		{now: 39 * ms, renewAt: 2039 * ms, want: 2033 * ms, every: 2 * time.Second},
		{now: 43 * ms, renewAt: 2043 * ms, want: 2043 * ms, every: 2 * time.Second},
		{now: 2035 * ms, renewAt: 2039 * ms, want: 2039 * ms, every: 2 * time.Second}, // it would seem to be late
		{now: 39 * ms, renewAt: 139 * ms, want: 139 * ms, every: 100 * time.Millisecond},
		{now: 39 * ms, renewAt: clock.Never, want: clock.Never}, // not yet open
	} {
		s := &Session{lease: lease{now: c.now, renewAt: c.renewAt, renewEvery: c.every}}
		if s.AlignKeepAlive(503 * time.Millisecond); s.lease.renewAt != c.want {
			t.Errorf("%+v: it renews at %d", c, s.lease.renewAt)
		}
	}
}
