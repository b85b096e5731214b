package gateway

import (
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
)

type closedWriter struct{ http.ResponseWriter }

func (closedWriter) Write([]byte) (int, error) { return 0, net.ErrClosed }

func TestRefusalOfACallerThatHasGoneDoesNotPanic(t *testing.T) {
	for _, protocol := range []string{"application/connect+json", "application/grpc-web", "application/grpc", "application/json"} {
		r := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", nil)
		r.Header.Set("Content-Type", protocol)
		refuse(closedWriter{httptest.NewRecorder()}, r, errFull)
	}
}
