package session_test

import (
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/pb"
)

// The master answers an evicted session's calls, but none of its KeepAlives.
func TestACachedReadAsksTheMasterIfNoRenewalComes(t *testing.T) {
	c := open(1 << 20)
	c.fill("/f")
	c.now = askedAt.Add(cacheLease)
	c.Read(c.now, "/f", false, func(*session.Answer, error) {})
	for limit := c.now.Add(4 * time.Second); c.now < limit; c.now = max(c.now+1, c.Deadline()) {
		c.Receive(c.now, &pb.ServerFrame{Pong: true})
		c.Tick(c.now)
		if requests, _ := c.sent(); len(requests) > 0 {
			return
		}
	}
	t.Error("after 4 s it has not asked the master")
}
