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

func TestKnownIssueRoundTripThatGrowsALittleIsTakenForABusyMaster(t *testing.T) {
	const trip = 45 * time.Millisecond
	grown, steady := timeToSend(0, trip), timeToSend(trip, trip)
	knownbug.Expect(t, func() error {
		if grown > steady*5/4 {
			return fmt.Errorf("the calls took %v to send, and %v by a link that had always been as slow", grown, steady)
		}
		return nil
	})
}

// The master answers a change in each 10 ms, and a fleet offers two. This shows that the excess queues, and not where a real master's limit is.
func TestKnownIssueChangesQueueForAsLongAsTheMasterIsFull(t *testing.T) {
	const clients = 100
	f := newFleet(t, clients)
	askedAt := map[uint64]clock.Instant{}
	var longest time.Duration
	for i := range ClientID(3000) {
		f.ask(1+i%clients, &pb.Request{Change: &pb.Change{Txn: &pb.Txn{Ops: []*pb.Op{{Kind: pb.Op_WRITE, Path: "/g"}}}}})
		askedAt[f.lastID] = f.time
		if f.wait(5 * time.Millisecond); i%2 == 1 {
			longest = max(longest, f.time.Sub(askedAt[f.calls[0].Request.Id]))
			f.reply(&pb.Reply{})
		}
	}
	knownbug.Expect(t, func() error {
		if longest > servedWithin {
			return fmt.Errorf("after 15 s of that, a change was neither made nor refused for %v", longest)
		}
		return nil
	})
}
