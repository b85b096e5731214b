package gateway

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/front/caller"
	"github.com/tallowmere/bastion/internal/pb"
)

// kindHeader names an error's pb.Code, which says more than gRPC's code can.
const kindHeader = "Bastion-Error"

// outcomeHeader is "unknown" if a change may have taken effect, though its error is of another kind than UNKNOWN_OUTCOME.
const outcomeHeader = "Bastion-Outcome"

var codes = map[pb.Code]connect.Code{
	pb.Code_NOT_FOUND:       connect.CodeNotFound,
	pb.Code_GONE:            connect.CodeNotFound,
	pb.Code_EXISTS:          connect.CodeAlreadyExists,
	pb.Code_NOT_DIR:         connect.CodeFailedPrecondition,
	pb.Code_IS_DIR:          connect.CodeFailedPrecondition,
	pb.Code_NOT_EMPTY:       connect.CodeFailedPrecondition,
	pb.Code_STALE:           connect.CodeFailedPrecondition,
	pb.Code_EXPIRED:         connect.CodeFailedPrecondition,
	pb.Code_CONFLICT:        connect.CodeAborted,
	pb.Code_BUSY:            connect.CodeAborted,
	pb.Code_INVALID:         connect.CodeInvalidArgument,
	pb.Code_TOO_LARGE:       connect.CodeInvalidArgument,
	pb.Code_PERMISSION:      connect.CodePermissionDenied,
	pb.Code_MISSED:          connect.CodeOutOfRange,
	pb.Code_DAMAGED:         connect.CodeDataLoss,
	pb.Code_LIMIT:           connect.CodeResourceExhausted,
	pb.Code_OVERLOADED:      connect.CodeUnavailable,
	pb.Code_UNAVAILABLE:     connect.CodeUnavailable,
	pb.Code_UNKNOWN_OUTCOME: connect.CodeUnknown, // not Unavailable, on which libraries try again by themselves
}

// translate puts an error in gRPC's terms. Its kind is that of the first
// *pb.Error in it. Its code says Unavailable only if it is safe to call again.
func translate(err error) error {
	if errors.Is(err, caller.ErrUnknown) {
		return withKind(connect.CodeUnauthenticated, pb.Code_PERMISSION, err)
	}
	var first *pb.Error
	if !errors.As(err, &first) {
		return err // nil, or Connect's own
	}
	code, ok := codes[first.Code]
	switch {
	case errors.Is(err, bastion.ErrUnavailable):
		code = connect.CodeUnavailable
	case !ok:
		code = connect.CodeUnknown
	}
	return withKind(code, first.Code, err)
}

func withKind(code connect.Code, kind pb.Code, err error) error {
	e := connect.NewError(code, err)
	e.Meta().Set(kindHeader, kind.String())
	addDetail(e, kind)
	caller.SetRetryAfter(e.Meta(), err)
	if kind != pb.Code_UNKNOWN_OUTCOME && errors.Is(err, bastion.ErrUnknownOutcome) {
		e.Meta().Set(outcomeHeader, "unknown")
		addDetail(e, pb.Code_UNKNOWN_OUTCOME)
	}
	return e
}

// addDetail serves callers that see the body and no headers.
func addDetail(e *connect.Error, kind pb.Code) {
	if detail, err := connect.NewErrorDetail(&pb.Error{Code: kind}); err == nil {
		e.AddDetail(detail)
	}
}

// inDoubt adds to an error that the change may have taken effect (P8). The error keeps its kind.
func inDoubt(err error) error {
	if errors.Is(err, bastion.ErrUnknownOutcome) {
		return err
	}
	return fmt.Errorf("%w; %w", err, bastion.ErrUnknownOutcome)
}

// translator is a connect.Interceptor that translates every handler's error.
type translator struct{}

func (translator) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, r connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, r)
		return response, translate(err)
	}
}

func (translator) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, stream connect.StreamingHandlerConn) error {
		return translate(next(ctx, stream))
	}
}

func (translator) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}
