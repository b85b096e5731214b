package gateway_test

import (
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tallowmere/bastion/internal/front/gateway/api"
	"github.com/tallowmere/bastion/internal/pb"
)

func TestAUsedTicketGetsNoGrantWithAnotherLockDelay(t *testing.T) {
	c := startCell(t, 1, longLease)
	g := c.gateways[0]
	ticket := c.open(g)
	acquire := &api.AcquireRequest{Ticket: ticket(1), Path: "/l", Create: true, LockDelay: durationpb.New(time.Second)}
	first := must(g.Acquire(c.ctx, acquire))
	must(g.Write(c.ctx, &api.WriteRequest{Ticket: ticket(2), Path: "/f"}))
	equal(c, must(g.Acquire(c.ctx, acquire)).Sequencer, first.Sequencer)
	acquire.LockDelay = durationpb.New(30 * time.Second)
	c.fails(errOf(g.Acquire(c.ctx, acquire)), connect.CodeInvalidArgument, pb.Code_INVALID)
}

func TestASequencerIsEscapedWhereEveryServerReadsThat(t *testing.T) {
	c := startCell(t, 1, longLease)
	g := c.gateways[0]
	grant := must(g.Acquire(c.ctx, &api.AcquireRequest{Ticket: c.open(g)(1), Path: "/é", Create: true}))
	equal(c, strings.HasPrefix(grant.Sequencer, "%2F%C3%A9"), true)
}
