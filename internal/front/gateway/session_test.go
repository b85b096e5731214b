package gateway_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/front/gateway/api"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/replica"
)

func TestASessionChoosesItsLease(t *testing.T) {
	c := startCell(t, 1, replica.Config{})
	opened := must(c.gateways[0].Open(c.ctx, &api.OpenRequest{Lease: durationpb.New(30 * time.Second)}))
	equal(c, opened.Lease.Granted.AsDuration(), 30*time.Second)
	renewed := must(c.gateways[0].KeepAlive(c.ctx, &api.SessionRequest{Session: opened.Secret}))
	equal(c, renewed.Granted.AsDuration(), 30*time.Second)
	equal(c, renewed.Renew.AsDuration(), 5*time.Second)
}

func TestASessionChoosesItsGracePeriod(t *testing.T) {
	c := startCell(t, 1, replica.Config{Grace: time.Minute})
	opened := must(c.gateways[0].Open(c.ctx, &api.OpenRequest{Grace: durationpb.New(7 * time.Second)}))
	equal(c, opened.Lease.Grace.AsDuration(), 7*time.Second)
	renewed := must(c.gateways[0].KeepAlive(c.ctx, &api.SessionRequest{Session: opened.Secret}))
	equal(c, renewed.GiveUp.AsDuration(), renewed.Granted.AsDuration()+7*time.Second)
	if _, err := c.gateways[0].Open(c.ctx, &api.OpenRequest{Grace: durationpb.New(-time.Second)}); err == nil {
		t.Error("a negative period was taken for the shortest")
	}
}

func TestASessionOutlivesItsGatewayAndTheMaster(t *testing.T) {
	c := startCell(t, 3, replica.Config{})
	old := c.master()
	a, b, ctx := c.gateways[old], c.gateways[(old+1)%3], c.ctx
	ticket := c.open(a)
	session := &api.SessionRequest{Session: ticket(0).Session}
	grant := must(a.Acquire(ctx, &api.AcquireRequest{Ticket: ticket(1), Path: "/l", Create: true}))
	must(a.Write(ctx, &api.WriteRequest{Ticket: ticket(2), Path: "/e", Ephemeral: true, IfHeld: &grant.Sequencer}))
	must(a.KeepAlive(ctx, session))

	a.stop()
	c.kill(old)
	lease := must(b.KeepAlive(ctx, session))
	if safe := lease.Safe.AsDuration(); safe <= lease.Renew.AsDuration() || safe >= bastion.DefaultSessionLease {
		t.Fatalf("the lease is %v; it must allow for drift, and for a KeepAlive", lease)
	}
	rival := c.client()
	c.ok(rival.Check(ctx, must(bastion.ParseSequencer(grant.Sequencer))))
	equal(c, errors.Is(errOf(rival.TryAcquire(ctx, "/l")), bastion.ErrBusy), true)
	check := &api.CheckRequest{Sequencer: grant.Sequencer}
	equal(c, must(b.Check(ctx, check)).Number, grant.Number)

	c.fails(errOf(b.Release(ctx, &api.ReleaseRequest{Ticket: ticket(2), Claim: 1})), connect.CodeInvalidArgument, pb.Code_INVALID)
	must(b.Release(ctx, &api.ReleaseRequest{Ticket: ticket(3), Claim: 1}))
	c.fails(errOf(b.Check(ctx, check)), connect.CodeFailedPrecondition, pb.Code_STALE)
	c.fails(errOf(b.Delete(ctx, &api.DeleteRequest{Path: "/l", IfHeld: &grant.Sequencer})), connect.CodeFailedPrecondition, pb.Code_STALE)

	must(b.Stat(ctx, &api.ReadRequest{Path: "/e"}))
	must(b.Close(ctx, session))
	must(b.Close(ctx, session))
	c.fails(errOf(b.Stat(ctx, &api.ReadRequest{Path: "/e"})), connect.CodeNotFound, pb.Code_NOT_FOUND)
	c.fails(errOf(b.KeepAlive(ctx, session)), connect.CodeFailedPrecondition, pb.Code_EXPIRED)
}

func (c *cell) awaitWaiters(path string, n int) {
	for len(must(c.gateways[0].Inspect(c.ctx, &api.ReadRequest{Path: path})).Waiters) != n {
		clock.Sleep(c.ctx, 10*time.Millisecond)
	}
}

func TestAClaimKeepsItsPlaceWhenItsCallBreaks(t *testing.T) {
	c := startCell(t, 3, replica.Config{SessionLease: time.Minute})
	a, b := c.gateways[0], c.gateways[1]
	held := must(c.client().Acquire(c.ctx, "/l", bastion.CreateIfAbsent()))
	first, second := c.open(a), c.open(a)
	c.fails(errOf(a.Acquire(c.ctx, &api.AcquireRequest{Ticket: first(1), Path: "/l"})), connect.CodeAborted, pb.Code_BUSY)

	claims := []*api.AcquireRequest{{Ticket: first(2), Path: "/l", Wait: true}, {Ticket: second(1), Path: "/l", Wait: true}}
	ctx, breakCalls := context.WithCancel(c.ctx)
	for i, claim := range claims {
		go a.Acquire(ctx, claim)
		c.awaitWaiters("/l", i+1)
	}
	breakCalls()
	a.stop()
	must(b.Write(c.ctx, &api.WriteRequest{Ticket: first(3), Path: "/f"})) // takes the claim's lane
	c.ok(held.Release(c.ctx))
	earlier := must(b.Acquire(c.ctx, claims[0]))
	must(b.Release(c.ctx, &api.ReleaseRequest{Ticket: first(4), Claim: 2}))
	equal(c, must(b.Acquire(c.ctx, claims[1])).Number > earlier.Number, true)
	c.fails(errOf(b.Acquire(c.ctx, claims[0])), connect.CodeFailedPrecondition, pb.Code_STALE)
}

func TestAGatewayKeepsNobodysSessionAlive(t *testing.T) {
	c := startCell(t, 1, replica.Config{SessionLease: 2 * time.Second})
	g := c.gateways[0]
	must(c.client().Acquire(c.ctx, "/l", bastion.CreateIfAbsent()))
	waits := &api.AcquireRequest{Ticket: c.open(g)(1), Path: "/l", Wait: true}
	c.fails(errOf(g.Acquire(c.ctx, waits)), connect.CodeFailedPrecondition, pb.Code_EXPIRED)
}
