package gateway

// A guard that a caller gave is either tested, or the change is refused. This file finds
// those that would otherwise be lost before the change is built.

import (
	"context"
	"encoding/json"
	"net/http"
	"strconv"
	"strings"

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

// refuseUnreadGuards turns away a change that may have a guard where the gateway does not look.
func refuseUnreadGuards(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, r connect.AnyRequest) (connect.AnyResponse, error) {
		change, ok := r.Any().(changeRequest)
		switch {
		case !ok:
		// The gateway copies only the fields that it knows. A Commit's operations are
		// passed on whole, and are checked with the change that they become.
		case hasUnknown(change) || hasUnknown(change.GetTicket()):
			return nil, errUnknownField
		case len(r.Peer().Query) > 0 || hasCondition(r.Header()):
			return nil, pb.Errorf(pb.Code_INVALID, "a call takes its guards in its message, as if_generation or if_held, and not as headers or in a query")
		}
		return next(ctx, r)
	}
}

func hasUnknown(m proto.Message) bool { return len(m.ProtoReflect().GetUnknown()) > 0 }

// hasCondition reports whether there is a header that would guard a request for /v1/files.
func hasCondition(header http.Header) bool {
	for name := range header {
		if strings.HasPrefix(name, "If-") || name == "Bastion-Sequencer" {
			return true
		}
	}
	return false
}

// checkGivenValues refuses JSON that gives a guard or contents with a value that protojson
// takes for none. Scripts send those when a variable is unset, or a lookup has found nothing.
func checkGivenValues(text []byte) error {
	var document any
	if err := json.Unmarshal(text, &document); err != nil {
		return err
	}
	return checkGivenValue("", document)
}

func checkGivenValue(field string, value any) error {
	switch value := value.(type) {
	case map[string]any:
		for field, member := range value {
			if err := checkGivenValue(field, member); err != nil {
				return err
			}
		}
	case []any:
		for _, element := range value {
			if err := checkGivenValue(field, element); err != nil {
				return err
			}
		}
	default:
		if readsAsAbsent(field, value) {
			text, _ := json.Marshal(value) // it was JSON a moment ago
			return pb.Errorf(pb.Code_INVALID, "%s is %.40s, which would be ignored; give it a value, or leave it out", field, text)
		}
	}
	return nil
}

func readsAsAbsent(field string, value any) bool {
	isGuard := strings.HasPrefix(field, "if")
	if value == nil {
		return isGuard || field == "contents"
	}
	if text, ok := value.(string); ok { // as a number of 64 bits may be
		if number, err := strconv.ParseFloat(text, 64); err == nil {
			value = number
		}
	}
	zeroIsACondition := field == "ifGeneration" || field == "if_generation"
	return isGuard && !zeroIsACondition && value == 0.0
}
