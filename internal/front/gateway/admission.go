package gateway

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/front/caller"
	"github.com/tallowmere/bastion/internal/front/gateway/api"
	"github.com/tallowmere/bastion/internal/net/fair"
	"github.com/tallowmere/bastion/internal/pb"
)

// How many calls of each kind may be under way. Each holds at most one
// connection to the proxy. The kinds are counted apart so that neither a crowd
// of watchers nor a flood of writes can keep out a KeepAlive (L5).
// Each kind is shared among principals, or among the networks of strangers.
const (
	maxKeepAlives = 4096
	maxWaiting    = 4096
	maxShort      = 1024
	maxStrangers  = 256
)

// MaxStreams is the least limit on a connection's streams that admission reaches first. Admission
// refuses a call at once, and by its kind. At the transport's limit a caller's library would instead
// hold back every later call, KeepAlives too, with no error (L5).
const MaxStreams = maxKeepAlives + maxWaiting + maxShort + maxStrangers

var errFull = fmt.Errorf("%w: this gateway has too many calls under way, or too many of yours; try again, or try another", session.Overload{RetryAfter: time.Second})

// An admission decides which calls come in, before their messages are read.
type admission struct {
	keepAlives, waiting, short, strangers *fair.HeadroomLimiter
	onFull                                func() // may be nil
}

func newAdmission() *admission {
	return &admission{fair.NewHeadroomLimiter(maxKeepAlives), fair.NewHeadroomLimiter(maxWaiting), fair.NewHeadroomLimiter(maxShort), fair.NewHeadroomLimiter(maxStrangers), nil}
}

// fit lets one principal, which can have half of each kind's places, have no more than so many calls in all.
func (d *admission) fit(calls int) {
	eighth := 2 * calls / 8
	d.keepAlives = fair.NewHeadroomLimiter(min(eighth, maxKeepAlives))
	d.waiting = fair.NewHeadroomLimiter(min(5*eighth, maxWaiting))
	d.short = fair.NewHeadroomLimiter(min(2*eighth, maxShort))
}

// A place is one call's, among those of its kind.
type place struct {
	admission *admission
	limiter   *fair.HeadroomLimiter
	principal string
}

type placeKey struct{}

// beginToWait moves a call from the short ones to those that wait. Only its message can show that an Acquire is one.
func beginToWait(ctx context.Context) error {
	p := ctx.Value(placeKey{}).(*place)
	if !p.admission.enter(p.admission.waiting, p.principal) {
		return errFull
	}
	p.limiter.Leave(p.principal)
	p.limiter = p.admission.waiting
	return nil
}

// KeepsOrFreesLocks reports whether a request is a KeepAlive, a Release or a Close.
func KeepsOrFreesLocks(r *http.Request) bool {
	return slices.Contains([]string{api.BastionKeepAliveProcedure, api.BastionReleaseProcedure, api.BastionCloseProcedure}, r.URL.Path)
}

// RefuseAsFull tells a caller to try again soon.
func RefuseAsFull(w http.ResponseWriter, r *http.Request) { refuse(w, r, errFull) }

type callerKey struct{}

// callerOf returns who was admitted.
func callerOf(ctx context.Context) *pb.Principal { return ctx.Value(callerKey{}).(*pb.Principal) }

func (*admission) admit(next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		principal, err := caller.Admit(r)
		if err != nil {
			refuse(w, r, err)
			return
		}
		next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), callerKey{}, principal)))
	}
}

func (d *admission) limit(next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		switch principal := callerOf(r.Context()).Name; r.URL.Path {
		case api.BastionKeepAliveProcedure:
			d.serveWithin(d.keepAlives, principal, next, w, r)
		case api.BastionFramesProcedure:
			// The request goes on for as long as the stream. The proxy ends a silent one.
			_ = http.NewResponseController(w).SetReadDeadline(time.Time{}) // if it fails, the client connects again
			caller.BodyOf(r.Context()).Expect(pb.MaxFrameParts)
			d.serveWithin(d.waiting, principal, next, w, r)
		case api.BastionWatchProcedure, api.BastionPollProcedure, api.BastionFollowProcedure, api.BastionNextChangesProcedure:
			d.serveWithin(d.waiting, principal, next, w, r)
		default:
			d.serveWithin(d.short, principal, next, w, r)
		}
	}
}

func (d *admission) limitStrangers(next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		d.serveWithin(d.strangers, fair.Address(r.RemoteAddr).Group, next, w, r)
	}
}

func (d *admission) serveWithin(limiter *fair.HeadroomLimiter, principal string, next http.Handler, w http.ResponseWriter, r *http.Request) {
	if !d.enter(limiter, principal) {
		RefuseAsFull(w, r)
		return
	}
	p := &place{d, limiter, principal}
	defer func() { p.limiter.Leave(principal) }()
	next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), placeKey{}, p)))
}

func (d *admission) enter(limiter *fair.HeadroomLimiter, principal string) bool {
	hasPlace := limiter.Enter(principal)
	if !hasPlace && d.onFull != nil {
		d.onFull()
	}
	return hasPlace
}

// refuse answers in whichever protocol the call came in.
func refuse(w http.ResponseWriter, r *http.Request, err error) {
	WriteError(w, r, translate(err))
}

// WriteError is refuse for an error that is already Connect's.
func WriteError(w http.ResponseWriter, r *http.Request, err error) {
	_ = connect.NewErrorWriter().Write(unfailingWriter{w}, r, err)
}

// An unfailingWriter hides that the caller has gone, since an ErrorWriter panics if a write to a stream fails.
type unfailingWriter struct{ http.ResponseWriter }

func (w unfailingWriter) Write(p []byte) (int, error) {
	_, _ = w.ResponseWriter.Write(p)
	return len(p), nil
}
