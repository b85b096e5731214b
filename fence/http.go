package fence

import (
	"context"
	"errors"
	"net/http"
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
func (g *Guard) Handler(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get(Header) == "" {
			http.Error(w, "send the sequencer of "+g.lock+" in the header "+Header, http.StatusPreconditionRequired)
			return
		}
		guarded := g.Write
		if r.Method == http.MethodGet || r.Method == http.MethodHead {
			guarded = g.Read
		}
		s, err := bastion.ParseSequencer(r.Header.Get(Header))
		if err == nil {
			err = guarded(r.Context(), s, func(ctx context.Context) error {
				defer interruptIfOvertaken(ctx, w)()
				next.ServeHTTP(w, r.WithContext(ctx))
				return nil
			})
		}
		if err != nil {
			http.Error(w, err.Error(), statusOf(err))
		}
	})
}

// interruptIfOvertaken fails the handler's reads and writes when a successor
// comes. A holder that froze half way through a body would keep it waiting.
func interruptIfOvertaken(ctx context.Context, w http.ResponseWriter) (stop func()) {
	done := make(chan struct{})
	disarm := context.AfterFunc(ctx, func() {
		defer close(done)
		if errors.Is(context.Cause(ctx), bastion.ErrStale) {
			// Where w hides its connection, the server's own timeouts must serve.
			conn := http.NewResponseController(w)
			_, _ = conn.SetReadDeadline(time.Now()), conn.SetWriteDeadline(time.Now())
		}
	})
	return func() {
		if !disarm() {
			<-done // w may not be used once the handler has returned
		}
	}
}

func statusOf(err error) int {
	switch {
	case errors.Is(err, bastion.ErrStale):
		return http.StatusPreconditionFailed
	case errors.Is(err, bastion.ErrInvalid):
		return http.StatusBadRequest
	case errors.Is(err, bastion.ErrPermission):
		return http.StatusForbidden
	}
	return http.StatusServiceUnavailable
}
