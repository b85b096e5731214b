package gateway

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"
)

// DefaultMaxSilence is under the time after which load balancers end an idle request, which is often 30 or 60 s.
const DefaultMaxSilence = 20 * time.Second

// A paddedWriter can show that a unary call is alive before its answer is known, by the white space that JSON allows.
type paddedWriter struct {
	http.ResponseWriter
	contentType string
	padded      bool // and so the status has been sent
	failed      bool // after that
}

type paddedWriterKey struct{}

// allowPadding lets pad write to the call's response, if that is in JSON.
func allowPadding(w http.ResponseWriter, r *http.Request) (http.ResponseWriter, *http.Request) {
	contentType := r.Header.Get("Content-Type")
	if !strings.HasPrefix(contentType, "application/json") || !r.ProtoAtLeast(1, 1) { // HTTP/1.0 cannot show that a body was broken off
		return w, r
	}
	padded := &paddedWriter{ResponseWriter: w, contentType: contentType}
	return padded, r.WithContext(context.WithValue(r.Context(), paddedWriterKey{}, padded))
}

// pad sends a space, if allowPadding has allowed it for this call.
func pad(call context.Context) error {
	w, ok := call.Value(paddedWriterKey{}).(*paddedWriter)
	if !ok {
		return nil
	}
	w.padded = true
	w.Header().Set("Content-Type", w.contentType)
	if _, err := io.WriteString(w, " "); err != nil {
		return err
	}
	return http.NewResponseController(w.ResponseWriter).Flush()
}

// WriteHeader begins the error of a response that has begun as a success with text that is not JSON, so that it is never read as a Node.
func (w *paddedWriter) WriteHeader(status int) {
	switch {
	case !w.padded:
		w.ResponseWriter.WriteHeader(status)
	case status != http.StatusOK:
		w.failed = true
		_, _ = fmt.Fprintf(w, "\nerror %d: ", status) // if this fails, the response is broken already
	}
}

// breakOffIfFailed ends such a response, so that a caller who does not parse it sees a failure too.
func breakOffIfFailed(w http.ResponseWriter) {
	if w, ok := w.(*paddedWriter); ok && w.failed {
		_ = http.NewResponseController(w.ResponseWriter).Flush()
		panic(http.ErrAbortHandler)
	}
}
