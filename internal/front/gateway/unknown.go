package gateway

import (
	"context"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/bastion/internal/front/gateway/api"
	"github.com/tallowmere/bastion/internal/pb"
)

var errUnknownField = pb.Errorf(pb.Code_INVALID, "the change has a field that is unknown to this gateway; upgrade the gateway, or do without it")

// A changeRequest is the request of any call that can take a ticket.
type changeRequest interface {
	proto.Message
	GetTicket() *api.Ticket
}

// refuseUnknownFields turns away a change from a caller with a newer schema. The
// gateway copies only the fields that it knows, so the cell would never see the
// others, and one of them might be a guard. A Commit's operations are passed on
// whole, and are checked with the change that they become.
func refuseUnknownFields(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, r connect.AnyRequest) (connect.AnyResponse, error) {
		change, ok := r.Any().(changeRequest)
		if ok && (hasUnknown(change) || hasUnknown(change.GetTicket())) {
			return nil, errUnknownField
		}
		return next(ctx, r)
	}
}

func hasUnknown(m proto.Message) bool { return len(m.ProtoReflect().GetUnknown()) > 0 }
