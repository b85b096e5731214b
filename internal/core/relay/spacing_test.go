package relay

import (
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

func TestBatchesAreSpacedWhenCreditIsSlow(t *testing.T) {
	testSpacing(t, 20*time.Millisecond)
}

func TestBatchesAreSpacedOnASlowLink(t *testing.T) { testSpacing(t, 400*time.Millisecond) }

func testSpacing(t *testing.T, trip time.Duration) {
	turn := trip / 40
	f := newFleet(t, 50)
	var creditAt []clock.Instant
	askedAt := map[uint64]clock.Instant{}
	for i := range 1000 {
		f.time = f.time.Add(turn)
		f.ask(ClientID(1+i%50), &pb.Request{Change: &pb.Change{Txn: &pb.Txn{Ops: []*pb.Op{{Path: "/"}}}}})
		askedAt[f.lastID] = f.time
		if len(creditAt) > 0 && creditAt[0] <= f.time {
			creditAt = creditAt[1:]
			f.say(&pb.Downlink{Taken: 1})
		}
		if len(f.calls) == 0 {
			continue
		}
		creditAt = append(creditAt, f.time.Add(trip))
		if waited := f.time.Sub(askedAt[f.calls[0].Request.Id]); i > 500 && waited > trip/maxInflight+turn {
			t.Fatalf("a call waited %v at the proxy, with a round trip of %v", waited, trip)
		}
		f.calls = nil
	}
}
