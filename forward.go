package bastion

import (
	"context"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/session"
)

// Forward is for the cell's own gateway, and of no use to other programs. It
// sends a query or a Txn that is already in the schema's terms, past the cache.
func (c *Client) Forward(ctx context.Context, r *pb.Request) (*pb.Reply, error) {
	if r.Change == nil {
		return c.query(ctx, r)
	}
	return call(ctx, c, func(now clock.Instant, done func(*pb.Reply, error)) *session.Call {
		return c.session.Change(now, r.Change.Txn, done)
	})
}
