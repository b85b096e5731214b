package relay

import (
	"errors"
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// The session has cached nothing, and ends before its first renewal at this relay.
func TestKnownIssueShortLivedClientStallsPopularWrites(t *testing.T) {
	f := newFleet(t, 0)
	f.resume(1)
	f.keepAlive(1)
	ka := f.lastKeepAlives.KeepAlives
	renewal := &pb.SessionRenewal{Session: ka.Sessions[0], Renewal: &pb.Renewal{KeepAlive: ka.Stamps[0]}, Interests: &pb.InterestKeys{}}
	f.say(&pb.Downlink{Ended: []uint64{renewal.Session}})
	f.say(&pb.Downlink{Renewals: []*pb.SessionRenewal{renewal}})
	f.invalidate(1, "/popular")
	knownbug.Expect(t, func() error {
		if len(f.acknowledged) > 0 {
			return nil
		}
		f.wait(cacheLease)
		f.wantAcks(1)
		return errors.New("the write waited a cache lease")
	})
}
