package relay

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// servedWithin is P10's limit.
const servedWithin = 5 * time.Second

// Other work keeps each call at the master for 100 ms. The last to arrive is the later client.
func TestKnownIssueLaterClientWaitsBehindItsFleetsLogins(t *testing.T) {
	f := newReturningZone(t)
	f.logins.quickest = time.Millisecond
	took, _ := f.logIn(3000+1, 0, 100*time.Millisecond)
	knownbug.Expect(t, func() error {
		if took > servedWithin {
			return fmt.Errorf("it logged in after %v", took)
		}
		return nil
	})
}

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
