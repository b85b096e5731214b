package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

func TestABacklogWaitsAtTheProxyWhileTheMasterIsSlow(t *testing.T) {
	const proxies = 16
	f := newFleet(t, 1)
	f.cell.proxies = slices.Repeat([]*pb.ProxyStatus{{}}, proxies)
	for range 30_000 {
		f.ask(1, &pb.Request{Change: &pb.Change{Txn: &pb.Txn{Ops: []*pb.Op{{Path: "/"}}}}})
	}
	// sentAfter has the master take so many windows, each in so long, and returns how many calls the next has.
	sentAfter := func(windows int, trip time.Duration) int {
		for range windows {
			f.wait(trip)
			f.calls = nil
			for range maxInflight {
				f.say(&pb.Downlink{Taken: 1})
				f.wait(5 * time.Millisecond)
			}
		}
		return len(f.calls)
	}
	if sent := sentAfter(5, time.Second); sent != maxInflight*minBatchCalls {
		t.Errorf("a slow master was sent %d calls at once", sent)
	}
	if sent := sentAfter(5, slowTrip/2); sent != cellCalls/proxies {
		t.Errorf("once it had recovered it was sent %d", sent)
	}
}
