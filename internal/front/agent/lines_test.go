package agent_test

import (
	"context"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/front/agent"
	"github.com/tallowmere/bastion/internal/front/gateway/api"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/expect"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

// A firewall counts the connections of an agent's callers, and can forget those that are open.
type firewall struct{ dials, forgotten atomic.Int64 }

type firewalledConn struct {
	net.Conn
	wall   *firewall
	number int64
}

func (c firewalledConn) Write(p []byte) (int, error) {
	if c.number <= c.wall.forgotten.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func (c *cell) startAgentBehind(wall *firewall) *port {
	dial := func(ctx context.Context, addr string) (net.Conn, error) {
		nc, err := wire.DialerFrom(nil)(ctx, addr)
		if err != nil {
			return nil, err
		}
		return firewalledConn{nc, wall, wall.dials.Add(1)}, nil
	}
	a := expect.That(agent.Start(c.ctx, agent.Config{
		Listen: "127.0.0.1:0", Cell: c.Addrs(), Options: []bastion.Option{bastion.WithPrincipal("alice", false)},
		Dial: dial, Principal: &pb.Principal{Name: "alice"}, Timeout: testcell.Timeout, Logger: quiet,
	})).OK(c.T)
	return c.serve(a.Addr(), a.Serve)
}

func TestCallsOfASessionShareConnectionsAndKeepTheirOwnAnswers(t *testing.T) {
	const threads, rounds = 4, 50
	c, wall := startCell(t), &firewall{}
	p := c.startAgentBehind(wall)
	secret := expect.That(p.Open(c.ctx, &api.OpenRequest{})).OK(t).Secret
	var numbers atomic.Uint64
	var calling sync.WaitGroup
	for lane := range uint32(threads) {
		calling.Go(func() {
			ticket := func() *api.Ticket { return &api.Ticket{Session: secret, Lane: lane, Number: numbers.Add(1)} }
			path := "/open/" + strconv.Itoa(int(lane))
			for range rounds {
				claim := ticket()
				grant, err := p.Acquire(c.ctx, &api.AcquireRequest{Ticket: claim, Path: path, Create: true})
				if err != nil || grant.Path != path {
					t.Errorf("%s: %v, %v", path, grant, err)
					return
				}
				_, renewErr := p.KeepAlive(c.ctx, &api.SessionRequest{Session: secret})
				if _, err := p.Release(c.ctx, &api.ReleaseRequest{Ticket: ticket(), Claim: claim.Number}); err != nil || renewErr != nil {
					t.Errorf("%s: %v, %v", path, renewErr, err)
					return
				}
			}
		})
	}
	calling.Wait()
	if dials := wall.dials.Load(); dials > rounds { // a stall of the machine costs a few
		t.Errorf("%d calls made %d connections", 3*threads*rounds, dials)
	}
}

func TestRenewalOutlivesKeptConnectionsThatAFirewallHasForgotten(t *testing.T) {
	c, wall := startCell(t), &firewall{}
	p := c.startAgentBehind(wall)
	session := &api.SessionRequest{Session: expect.That(p.Open(c.ctx, &api.OpenRequest{})).OK(t).Secret}
	expect.That(p.KeepAlive(c.ctx, session)).OK(t)
	wall.forgotten.Store(wall.dials.Load())
	expect.That(p.KeepAlive(c.ctx, session)).OK(t)
	if wall.dials.Load() == wall.forgotten.Load() {
		t.Error("it made no new connection")
	}
}
