package sim

import (
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

// The lease ends at 10, the grace period is 50, and the session expires at 100.
func TestOnlyAWholeGracePeriodOutOfReachExcusesAnExpiry(t *testing.T) {
	for name, test := range map[string]struct {
		pauses, isolations []span
		keepAlives         []time.Duration
		tookOffice         time.Duration
		excused            bool
	}{
		"pauses":                        {pauses: []span{{10, 40}, {45, 65}}, excused: true},
		"an isolation and then a pause": {pauses: []span{{30, 60}}, isolations: []span{{0, 40}}, excused: true},
		"an isolation that still lasts": {isolations: []span{{50, unended}}, excused: true},
		"one that began too late":       {isolations: []span{{51, unended}}},
		"both at once":                  {pauses: []span{{10, 50}}, isolations: []span{{20, 40}, {45, 59}}},
		"partly within the lease":       {isolations: []span{{0, 59}}},
		"partly before the term":        {isolations: []span{{10, 70}}, tookOffice: 21},
		"a KeepAlive in between":        {pauses: []span{{50, 90}}, isolations: []span{{10, 40}}, keepAlives: []time.Duration{45}},
	} {
		o := &masterTerm{
			master: &replica{process: process{pauses: test.pauses}}, from: test.tookOffice,
			longest: &pb.Leases{Grace: 50}, keepAlives: map[uint64][]time.Duration{1: test.keepAlives},
		}
		if got := o.missedGrace(1, span{10, 100}, test.isolations); got != test.excused {
			t.Errorf("%s: excused is %v", name, got)
		}
	}
}
