package session_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// The master answers an evicted session's calls, but none of its KeepAlives.
func TestKnownIssueEvictedClientsCachedReadHangs(t *testing.T) {
	c := open(1 << 20)
	c.fill("/f")
	c.now = askedAt.Add(cacheLease)
	hasEnded := false
	c.Read(c.now, "/f", false, func(*session.Answer, error) { hasEnded = true })
	knownbug.Expect(t, func() error {
		for range 6 {
			c.now = c.now.Add(time.Second)
			c.Receive(c.now, &pb.ServerFrame{Pong: true})
			c.Tick(c.now)
			if requests, _ := c.sent(); hasEnded || len(requests) > 0 {
				return nil
			}
		}
		return errors.New("after 6 s it has not asked the master")
	})
}
