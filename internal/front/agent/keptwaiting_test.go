package agent_test

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/front/agent"
	"github.com/tallowmere/bastion/internal/front/gateway/api"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/expect"
)

// A crowdedConn is one whose server has no time for it while the flag is set. It then passes nothing on, or says so if it is new.
type crowdedConn struct {
	net.Conn
	isCrowded *atomic.Bool
	hasSent   bool
}

func (c *crowdedConn) Write(p []byte) (int, error) {
	switch {
	case !c.isCrowded.Load():
		c.hasSent = true
		return c.Conn.Write(p)
	case c.hasSent:
		return len(p), nil
	}
	return 0, pb.Errorf(pb.Code_OVERLOADED, "it has too many handshakes waiting")
}

func TestAgentThatIsKeptWaitingTellsItsCallersToWaitOn(t *testing.T) {
	c := startCell(t)
	var isCrowded atomic.Bool
	dialer := bastion.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		nc, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		return &crowdedConn{Conn: nc, isCrowded: &isCrowded}, err
	})
	a := c.startAgent(agent.DefaultCacheBytes, dialer, bastion.WithLease(3*time.Second))
	session := expect.That(a.Open(c.ctx, &api.OpenRequest{})).OK(t)
	awaitKind := func(want string) {
		for clock.Sleep(c.ctx, 20*time.Millisecond) {
			_, err := a.KeepAlive(c.ctx, &api.SessionRequest{Session: session.Secret})
			failure, failed := errors.AsType[*connect.Error](err)
			if !failed && want == "" || failed && failure.Code() == connect.CodeUnavailable && failure.Meta().Get("Bastion-Error") == want {
				return
			}
		}
		t.Fatalf("no KeepAlive had the error %q", want)
	}
	isCrowded.Store(true)
	awaitKind("OVERLOADED")
	isCrowded.Store(false)
	awaitKind("")
}
