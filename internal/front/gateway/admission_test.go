package gateway

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/front/gateway/api"
	"github.com/tallowmere/bastion/internal/net/fair"
	"github.com/tallowmere/bastion/internal/pb"
)

func TestACrowdCannotKeepOutAKeepAlive(t *testing.T) {
	d := newAdmission()
	d.keepAlives, d.waiting, d.short = fair.NewHeadroomLimiter(1), fair.NewHeadroomLimiter(0), fair.NewHeadroomLimiter(0)
	handler := d.admit(d.limit(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})))
	for procedure, want := range map[string]int{
		api.BastionKeepAliveProcedure: http.StatusOK,
		api.BastionWatchProcedure:     http.StatusServiceUnavailable,
		api.BastionWriteProcedure:     http.StatusServiceUnavailable,
	} {
		w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, procedure, nil)
		r.Header.Set("Content-Type", "application/json")
		if handler(w, r); w.Code != want {
			t.Errorf("%s: status %d, want %d", procedure, w.Code, want)
		}
	}
	if !d.keepAlives.Enter("another") {
		t.Error("a call that has ended still takes up room")
	}
}

func TestEveryKindThatTravelsHasACode(t *testing.T) {
	local := map[pb.Code]bool{pb.Code_UNSPECIFIED: true, pb.Code_JEOPARDY: true, pb.Code_CLOSED: true, pb.Code_RELEASED: true}
	for number := range pb.Code_name {
		if kind := pb.Code(number); codes[kind] == 0 && !local[kind] {
			t.Errorf("%v has no gRPC code", kind)
		}
	}
}

func TestOnlyAnAcquireThatWaitsIsCountedWithTheWatches(t *testing.T) {
	d := newAdmission()
	d.waiting = fair.NewHeadroomLimiter(0)
	var err error
	isServed := false
	handler := d.admit(d.limit(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		isServed, err = true, beginToWait(r.Context())
	})))
	handler(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, api.BastionAcquireProcedure, nil))
	if !isServed || bastion.RetryAfter(err) == 0 {
		t.Errorf("served: %v; to wait gives %v", isServed, err)
	}
}
