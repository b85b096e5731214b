package agent

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/tallowmere/bastion/internal/front/gateway/api"
	"github.com/tallowmere/bastion/internal/net/fair"
	"github.com/tallowmere/bastion/internal/test/expect"
)

func TestLastConnectionsAreKeptForRenewals(t *testing.T) {
	connections, logged := fair.NewEvictingPool(fair.Fixed(80)), 0
	handler := keepRoom(connections, func() { logged++ }, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	call := func(procedure string) *httptest.ResponseRecorder {
		w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, procedure, nil)
		r.Header.Set("Content-Type", "application/json")
		handler(w, r)
		return w
	}
	connections.Take(fair.Owner{}, 70, func() {})
	expect.Equal(t, call(api.BastionAcquireProcedure).Code, http.StatusOK)
	connections.Take(fair.Owner{}, 1, func() {})
	refused, renewed := call(api.BastionAcquireProcedure), call(api.BastionKeepAliveProcedure)
	expect.Equal(t, refused.Code, http.StatusServiceUnavailable)
	expect.Equal(t, refused.Header().Get("Retry-After"), "1")
	expect.Equal(t, renewed.Code, http.StatusOK)
	expect.Equal(t, refused.Header().Get("Connection")+renewed.Header().Get("Connection"), "closeclose")
	expect.Equal(t, logged, 1)
}
