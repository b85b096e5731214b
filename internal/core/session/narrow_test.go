package session

import (
	"errors"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// The proxy answers pings itself, and all else waits in the queue for its link to the master.
func TestKnownIssueClientStaysWithAProxyWhoseLinkIsTooNarrow(t *testing.T) {
	s, now := opened(pb.DefaultSessionLease, pb.DefaultCacheLease)
	s.Read(now, "/f", false, func(*Answer, error) {})
	knownbug.Expect(t, func() error {
		for end := now.Add(5 * time.Second); now < end; now = now.Add(linkTick) {
			if now >= s.Deadline() && s.Tick(now) {
				return nil
			}
			pinged := false
			s.Flush(func(f *pb.ClientFrame, _ bool) { pinged = pinged || f.Ping })
			if pinged {
				s.Receive(now, &pb.ServerFrame{Pong: true})
			}
		}
		return errors.New("a read has waited for 5 s, and the client has not left")
	})
}
