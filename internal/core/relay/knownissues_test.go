package relay

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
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

func TestKnownIssueHurriedNeighbourCapsAFleetInAnIdleCell(t *testing.T) {
	const sessions = 3000
	w := newTenants(sessions)
	w.hurry(bystander)
	w.ask(bystander, writeOf(1, nil))
	for id := range ClientID(sessions) {
		w.ask(id, writeOf(1, make([]byte, 1400)))
	}
	sent := 0
	for ms := range clock.Instant(100) { // the master takes each batch at once
		w.Tick(ms * clock.Instant(time.Millisecond))
		sent += len(w.callers())
		w.FromReplica("r1", &pb.Downlink{Epoch: 1, Taken: fullBatches, WaitedMicros: 1})
	}
	knownbug.Expect(t, func() error {
		if sent < 500 {
			return fmt.Errorf("%d writes a second were sent", 10*sent)
		}
		return nil
	})
}
