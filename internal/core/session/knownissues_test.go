package session_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

func TestKnownIssueTreeIsReadInJeopardy(t *testing.T) {
	c, tree := open(0), session.NewTreeRead("/", false)
	isAnswered := false
	c.NextPage(c.now, tree, func(_ []string, err error) { isAnswered = err == nil })
	c.now = askedAt.Add(sessionLease)
	c.feed(t, pageOf(10, 10))
	if err := c.Err(c.now); !errors.Is(err, session.ErrJeopardy) {
		t.Fatalf("past its lease the session says %v", err)
	}
	knownbug.Expect(t, func() error {
		if isAnswered && tree.IsWhole() {
			return errors.New("the reading ended in jeopardy")
		}
		return nil
	})
}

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
