package consensus

import (
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

func TestDistanceIsTheNetworksAndNotABusyMachines(t *testing.T) {
	var p path
	now := clock.Instant(1)
	ping := func(micros time.Duration) {
		now = now.Add(pingEvery)
		p.sent(now)
		p.answered(now.Add(micros*time.Microsecond), now)
	}
	for range 5 {
		for _, micros := range []time.Duration{150, 700, 900, 200, 1000} {
			if ping(micros); p.distance >= 500*time.Microsecond {
				t.Fatalf("a busy neighbour is %v away", p.distance)
			}
		}
	}
	for range 10 {
		ping(2600)
	}
	if p.distance < 2400*time.Microsecond || p.distance > p.roundTrip {
		t.Errorf("a replica whose answers take %v is %v away", p.roundTrip, p.distance)
	}
}
