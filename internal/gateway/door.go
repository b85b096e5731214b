package gateway

import (
	"context"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/bastion/internal/fair"
	"github.com/tallowmere/bastion/internal/gateway/api"
	"github.com/tallowmere/bastion/internal/identity"
	"github.com/tallowmere/bastion/internal/meter"
	"github.com/tallowmere/bastion/internal/pb"
)

// How many calls of each kind may be under way. Each holds at most one
// connection to the proxy. The kinds are counted apart so that neither a crowd
// of watchers nor a flood of writes can keep out a KeepAlive (L5).
// Each kind is shared among principals, or among the networks of strangers.
const (
	maxKeepAlives = 4096
	maxWaiting    = 4096
	maxPrompt     = 1024
	maxStrangers  = 256
)

var errFull = pb.Errorf(pb.Code_OVERLOADED, "this gateway has too many calls under way, or too many of yours; try again, or try another")

// A door decides which calls come in, before their messages are read.
type door struct {
	keepAlives, waiting, prompt, strangers *fair.Room
}

func newDoor() *door {
	return &door{fair.NewRoom(maxKeepAlives), fair.NewRoom(maxWaiting), fair.NewRoom(maxPrompt), fair.NewRoom(maxStrangers)}
}

type callerKey struct{}

// callerOf returns who was admitted.
func callerOf(ctx context.Context) *pb.Principal { return ctx.Value(callerKey{}).(*pb.Principal) }

func (*door) admit(next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		caller, err := identity.Admit(r)
		if err != nil {
			refuse(w, r, err)
			return
		}
		next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), callerKey{}, caller)))
	}
}

func (d *door) limit(next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		switch caller := callerOf(r.Context()).Name; r.URL.Path {
		case api.BastionKeepAliveProcedure:
			serveIn(d.keepAlives, caller, next, w, r)
		case api.BastionFramesProcedure:
			// The request goes on for as long as the stream. The proxy ends a silent one.
			_ = http.NewResponseController(w).SetReadDeadline(time.Time{}) // if it fails, the client connects again
			meter.Of(r.Context()).Expect(pb.MaxFrameParts)
			serveIn(d.waiting, caller, next, w, r)
		case api.BastionAcquireProcedure, api.BastionWatchProcedure, api.BastionPollProcedure:
			serveIn(d.waiting, caller, next, w, r)
		default:
			serveIn(d.prompt, caller, next, w, r)
		}
	}
}

func (d *door) limitStrangers(next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		serveIn(d.strangers, fair.Address(r.RemoteAddr).Group, next, w, r)
	}
}

func serveIn(room *fair.Room, caller string, next http.Handler, w http.ResponseWriter, r *http.Request) {
	if !room.Enter(caller) {
		refuse(w, r, errFull)
		return
	}
	defer room.Leave(caller)
	next.ServeHTTP(w, r)
}

// refuse answers in whichever protocol the call came in.
func refuse(w http.ResponseWriter, r *http.Request, err error) {
	_ = connect.NewErrorWriter().Write(w, r, translate(err)) // fails only if the caller has gone
}
