// Package forward lets a server's HTTP address use a bastion.Client for requests that are
// already in the schema's terms, without that being part of the Client's API.
package forward

import (
	"context"

	"github.com/tallowmere/bastion/internal/pb"
)

// A Hatch sends a query or a Txn, past the cache. A Client embeds one.
type Hatch func(context.Context, *pb.Request) (*pb.Reply, error)

func (h Hatch) open() Hatch { return h }

// Request sends r through a client's Hatch, and returns the reply.
func Request(ctx context.Context, client interface{ open() Hatch }, r *pb.Request) (*pb.Reply, error) {
	return client.open()(ctx, r)
}
