package bastion

import (
	"context"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/forward"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/session"
)

// hatch is embedded by this name, so that only package forward can reach it.
type hatch = forward.Hatch

func (c *Client) forward(ctx context.Context, r *pb.Request) (*pb.Reply, error) {
	if r.Change == nil {
		return c.query(ctx, r)
	}
	return call(ctx, c, func(now clock.Instant, done func(*pb.Reply, error)) *session.Call {
		return c.session.Change(now, r.Change.Txn, done)
	})
}
