package wire

import (
	"context"

	"github.com/tallowmere/bastion/internal/pb"
)

// A Forwarder sends a query or a Txn on a session, past the cache. A bastion.Client embeds
// one under an unexported name. That lets a server's HTTP address use a Client for requests
// that are already in the schema's terms, without that being part of the Client's API.
type Forwarder func(context.Context, *pb.Request) (*pb.Reply, error)

func (f Forwarder) self() Forwarder { return f }

// Forward sends r through a client's Forwarder, and returns the reply.
func Forward(ctx context.Context, client interface{ self() Forwarder }, r *pb.Request) (*pb.Reply, error) {
	return client.self()(ctx, r)
}
