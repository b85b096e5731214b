package relay

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// servedWithin is P10's limit.
const servedWithin = 5 * time.Second

func TestKnownIssueClientThatCouldReachTheMasterWaitsForItsTurn(t *testing.T) {
	const clients, oneIn = 4 * cellScouts, 1000
	f := newOutage(t, clients)
	began := f.time
	for len(f.clients.byID) > clients-clients/oneIn {
		if f.time.Sub(began) > time.Minute {
			t.Fatal("some were never told to try the replicas")
		}
		f.pingAll(func(id ClientID) bool { return id%oneIn == 0 })
	}
	knownbug.Expect(t, func() error {
		if waited := f.time.Sub(began) - scoutPeriod; waited > servedWithin {
			return fmt.Errorf("the last was told to stay for over %v", waited)
		}
		return nil
	})
}
