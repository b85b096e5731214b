package bastion

import (
	"context"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

// forwarder is embedded by this name, so that only wire.Forward can reach it.
type forwarder = wire.Forwarder

func (c *Client) forward(ctx context.Context, r *pb.Request) (*pb.Reply, error) {
	if r.Feed != nil {
		return call(ctx, c, func(now clock.Instant, done func(*pb.Reply, error)) *session.Call {
			return c.driver.session.AskFeed(now, r.Feed, done)
		})
	}
	if r.Change == nil {
		return c.query(ctx, r)
	}
	return c.sendTxn(ctx, r.Change.Txn)
}
