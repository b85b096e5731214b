package fence

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"runtime"
	"sync"
	"time"

	"github.com/tallowmere/bastion"
)

// Header is the HTTP header that carries a sequencer.
const Header = "Bastion-Sequencer"

// Attach makes a request carry a sequencer.
func Attach(r *http.Request, s bastion.Sequencer) { r.Header.Set(Header, s.String()) }

// Handler runs next inside the Guard: GET and HEAD as a Read, and all else as a
// Write. It answers 428 if there is no sequencer, 400 if that is garbled, 403 if
// it is of the wrong lock or mode, 412 if it is stale, and 503 if it cannot tell.
// In all those cases next has not run.
//
// A request is overtaken if a successor comes while next is running. Its context
// then ends, and reading its body and writing its response fail, so that a frozen
// holder cannot keep the successor waiting. It may or may not have had its effect,
// and is answered 409, whatever next says. If next had already begun a response,
// the connection is broken instead, by a panic with http.ErrAbortHandler. If middleware
// hides the connection, the request's goroutine then ends even if the panic is recovered.
// If next itself panics once it has been overtaken, the panic is logged, and goes no further.
// So that it can be broken off, a response of known length is completed only when next has returned.
//
// A response to HEAD or over HTTP/1.0 would look whole even so, and does not begin until next has returned.
// Over HTTP/1.0 a body of more than 8 MiB must declare its length, and no middleware outside the Guard may wrap
// the ResponseWriter, since it could remove that length. Otherwise writing the body fails, and the answer is 505.
func (g *Guard) Handler(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get(Header) == "" {
			http.Error(w, "send the sequencer of "+g.lock+" in the header "+Header, http.StatusPreconditionRequired)
			return
		}
		s, err := bastion.ParseSequencer(r.Header.Get(Header))
		if err == nil {
			err = g.serve(w, r, s, next)
		}
		if err != nil {
			http.Error(w, err.Error(), statusOf(err))
		}
	})
}

// errOvertaken is the answer to a request that a successor interrupted.
var errOvertaken = errors.New("a later holder overtook the request, which may or may not have taken effect")

// serve runs next inside the Guard, and returns the error, if any, to answer with.
func (g *Guard) serve(w http.ResponseWriter, r *http.Request, s bastion.Sequencer, next http.Handler) error {
	outerHeader := w.Header().Clone()
	x := newExchange(w)
	awaitTransfers := sync.OnceFunc(x.awaitTransfers)
	defer awaitTransfers() // outside the Guard, so that only this request waits for a frozen peer

	writes := r.Method != http.MethodGet && r.Method != http.MethodHead
	err := g.run(r.Context(), s, writes, func(ctx context.Context) error {
		return x.serve(next, r.WithContext(ctx), overtakenSignal(ctx))
	})
	if !errors.Is(err, errOvertaken) && !errors.Is(err, errTooLongToHold) {
		x.finish()
		return err
	}
	if x.responding {
		abort(w)
	}
	awaitTransfers() // even a Read may write to the header, as that of http.MaxBytesReader does
	clear(w.Header())
	maps.Copy(w.Header(), outerHeader)
	w.Header().Set("Connection", "close") // or the server would first wait for the rest of the body
	return err
}

// abort breaks off a response that has begun. It never returns.
//
// Middleware may recover from the panic and return as usual, and the server would then
// finish the response as if it were whole. A deadline in the past prevents that. Where
// the connection is hidden too, Goexit does: it goes on after a recovery, so the
// outermost handler never returns, and the server drops the response.
func abort(w http.ResponseWriter) {
	defer func() { panic(http.ErrAbortHandler) }()
	if http.NewResponseController(w).SetWriteDeadline(time.Now()) != nil {
		runtime.Goexit()
	}
}

func statusOf(err error) int {
	switch {
	case errors.Is(err, errOvertaken):
		return http.StatusConflict
	case errors.Is(err, errTooLongToHold):
		return http.StatusHTTPVersionNotSupported
	case errors.Is(err, bastion.ErrStale):
		return http.StatusPreconditionFailed
	case errors.Is(err, bastion.ErrInvalid):
		return http.StatusBadRequest
	case errors.Is(err, bastion.ErrPermission):
		return http.StatusForbidden
	}
	return http.StatusServiceUnavailable
}
