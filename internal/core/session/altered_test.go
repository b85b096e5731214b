package session_test

import (
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

// The renewals of an earlier release have no checksum, and none covers a KeepAlive's time.
func TestRenewalWithoutAChecksumIsBelievedOnlyWithinReason(t *testing.T) {
	c := open(0)
	c.Connected(c.now)
	renew := func(keepAlive int64, lease time.Duration) {
		c.Receive(c.now, &pb.ServerFrame{Renewal: &pb.Renewal{KeepAlive: keepAlive, Leases: &pb.Leases{Session: int64(lease), Cache: int64(lease)}}})
	}
	before := c.SafeUntil()
	if renew(int64(askedAt)^1<<29, sessionLease); c.SafeUntil() != before {
		t.Error("it took the answer to a KeepAlive that it never sent")
	}
	renew(int64(c.now), sessionLease^1<<50)
	if c.SafeUntil() > c.now.Add(pb.MaxSessionLease) || c.CacheUntil() > c.now.Add(pb.MaxCacheLease) {
		t.Error("it believes in a longer lease than any cell grants")
	}
}
