package gateway

import (
	"context"
	"net/http"

	"connectrpc.com/connect"

	"github.com/tallowmere/bastion/internal/front/caller"
	"github.com/tallowmere/bastion/internal/front/gateway/api"
)

// A handlerMaker makes Connect's handler for one procedure.
type handlerMaker func(procedure string, opts ...connect.HandlerOption) *connect.Handler

func unary[Request, Response any](f func(context.Context, *Request) (*Response, error)) handlerMaker {
	return func(procedure string, opts ...connect.HandlerOption) *connect.Handler {
		return connect.NewUnaryHandlerSimple(procedure, f, opts...)
	}
}

// procedures serves each call with a handler of its own. Large messages must be decoded and encoded in their
// caller's turn (P11), and Connect does not tell a codec which call it is working for. The generated
// api.NewBastionHandler will not do for that, since it makes the handlers of all procedures at once.
type procedures map[string]handlerMaker

func proceduresOf(s api.BastionHandler) procedures {
	return procedures{
		api.BastionReadProcedure:      unary(s.Read),
		api.BastionStatProcedure:      unary(s.Stat),
		api.BastionListProcedure:      unary(s.List),
		api.BastionCheckProcedure:     unary(s.Check),
		api.BastionInspectProcedure:   unary(s.Inspect),
		api.BastionPollProcedure:      unary(s.Poll),
		api.BastionWriteProcedure:     unary(s.Write),
		api.BastionDeleteProcedure:    unary(s.Delete),
		api.BastionAddProcedure:       unary(s.Add),
		api.BastionCommitProcedure:    unary(s.Commit),
		api.BastionOpenProcedure:      unary(s.Open),
		api.BastionKeepAliveProcedure: unary(s.KeepAlive),
		api.BastionCloseProcedure:     unary(s.Close),
		api.BastionAcquireProcedure:   unary(s.Acquire),
		api.BastionReleaseProcedure:   unary(s.Release),
		api.BastionWatchProcedure: func(procedure string, opts ...connect.HandlerOption) *connect.Handler {
			return connect.NewServerStreamHandlerSimple(procedure, s.Watch, opts...)
		},
		api.BastionNextChangesProcedure: unary(s.NextChanges),
		api.BastionFollowProcedure: func(procedure string, opts ...connect.HandlerOption) *connect.Handler {
			return connect.NewServerStreamHandlerSimple(procedure, s.Follow, opts...)
		},
		api.BastionFramesProcedure: func(procedure string, opts ...connect.HandlerOption) *connect.Handler {
			return connect.NewBidiStreamHandler(procedure, s.Frames, opts...)
		},
	}
}

var interceptors = connect.WithInterceptors(translator{}, connect.UnaryInterceptorFunc(refuseUnreadGuards))

// handler serves all the procedures. Callers that take no turns share their handlers, since making one is half the work of a cached read.
func (p procedures) handler() http.HandlerFunc {
	handlerFor := func(call context.Context, procedure string) *connect.Handler {
		return p[procedure](procedure, bounded(call, maxMessage), interceptors)
	}
	shared := map[string]*connect.Handler{}
	for procedure := range p {
		shared[procedure] = handlerFor(context.Background(), procedure)
	}
	return func(w http.ResponseWriter, r *http.Request) {
		handler := shared[r.URL.Path]
		if handler == nil {
			http.NotFound(w, r)
			return
		}
		if r.URL.Path == api.BastionPollProcedure {
			w, r = allowPadding(w, r)
		}
		if caller.IsPaced(r.Context()) {
			handler = handlerFor(r.Context(), r.URL.Path)
		}
		handler.ServeHTTP(w, r)
		breakOffIfFailed(w)
	}
}
