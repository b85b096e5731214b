package gateway_test

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/bastion/internal/front/gateway/api"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/replica"
)

// persist makes a call as docs/protocol.md says to, but often hangs up on it at once.
func persist[Req, Res any](c *cell, method func(api.BastionClient, context.Context, *Req) (*Res, error), r *Req) *Res {
	for timeout := 100 * time.Microsecond; ; timeout = min(2*timeout, 10*time.Second) {
		ctx, cancel := context.WithCancel(c.ctx)
		hangUp := time.AfterFunc(rand.N(timeout), cancel)
		response, err := method(c.gateways[rand.N(len(c.gateways))], ctx, r)
		hangUp.Stop()
		cancel()
		if code := connect.CodeOf(err); err == nil || c.ctx.Err() != nil || code != connect.CodeUnavailable && code != connect.CodeCanceled {
			return must(response, err)
		}
	}
}

// A write fails its guard if another holder has come between, or if it is done a second time.
func TestALockedCounterIsExactThroughRetriesAndAFailover(t *testing.T) {
	c := startCell(t, 3, replica.Config{SessionLease: pb.MaxSessionLease})
	const workers, each = 6, 10
	must(c.gateways[0].Write(c.ctx, &api.WriteRequest{Path: "/n"}))
	increment := func(ticket *api.Ticket) {
		node := persist(c, api.BastionClient.Read, &api.ReadRequest{Path: "/n"})
		persist(c, api.BastionClient.Write, &api.WriteRequest{Ticket: ticket, Path: "/n", Contents: append(node.Contents, '+'), IfGeneration: &node.Stat.Generation})
	}
	old, half := c.master(), make(chan struct{})
	var done atomic.Int32
	var running sync.WaitGroup
	for range workers {
		ticket := c.open(c.gateways[0])
		running.Go(func() {
			for n := uint64(1); n < 3*each; n += 3 {
				persist(c, api.BastionClient.Acquire, &api.AcquireRequest{Ticket: ticket(n), Path: "/n", Wait: true})
				increment(ticket(n + 1))
				persist(c, api.BastionClient.Release, &api.ReleaseRequest{Ticket: ticket(n + 2), Claim: n})
				if done.Add(1) == workers*each/2 {
					close(half)
				}
			}
		})
	}
	<-half
	c.kill(old)
	running.Wait()
	equal(c, persist(c, api.BastionClient.Stat, &api.ReadRequest{Path: "/n"}).Stat.Size, workers*each)
}
