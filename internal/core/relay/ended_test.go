package relay

import (
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

// The session has cached nothing, and ends before its first renewal at this relay.
func TestRenewalAfterItsSessionsEndHoldsUpNoWrite(t *testing.T) {
	f := newFleet(t, 0)
	f.resume(1)
	f.keepAlive(1)
	ka := f.lastKeepAlives.KeepAlives
	renewal := &pb.SessionRenewal{Session: ka.Sessions[0], Renewal: &pb.Renewal{KeepAlive: ka.Stamps[0]}, Interests: &pb.InterestKeys{}}
	f.say(&pb.Downlink{Ended: []uint64{renewal.Session}})
	f.say(&pb.Downlink{Renewals: []*pb.SessionRenewal{renewal}})
	f.invalidate(1, "/popular")
	f.wantAcks(1)
}
