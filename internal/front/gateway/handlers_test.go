package gateway

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/front/caller"
	"github.com/tallowmere/bastion/internal/front/gateway/api"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/test/expect"
)

func TestALargeCallIsDecodedOnlyInItsCallersTurn(t *testing.T) {
	mux, inTurn, endTurn := http.NewServeMux(), make(chan struct{}), make(chan struct{})
	Register(mux, Config{})
	mux.HandleFunc("/compute", func(_ http.ResponseWriter, r *http.Request) {
		_ = caller.Compute(r.Context(), func() error {
			close(inTurn)
			<-endTurn
			return nil
		})
	})
	l, gate := expect.That(wire.Listen("127.0.0.1:0")).OK(t), wire.NewGate()
	srv := &http.Server{Handler: mux, HTTP2: &http.HTTP2Config{}}
	go caller.ServeMetered(srv, gate.Listener(l), gate)
	defer srv.Close()
	web := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	post := func(ctx context.Context, path string, colons int) error {
		body := strings.NewReader(fmt.Sprintf(`{"sequencer": "%s"}`, strings.Repeat(":", colons)))
		r, _ := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+l.Addr().String()+path, body)
		r.Header.Set("Content-Type", "application/json")
		response, err := web.Do(r)
		if err == nil {
			_, err = io.Copy(io.Discard, response.Body)
			response.Body.Close()
		}
		return err
	}

	go post(t.Context(), "/compute", 0)
	<-inTurn
	if err := post(t.Context(), api.BastionCheckProcedure, 100); err != nil {
		t.Errorf("a small call: %v", err)
	}
	briefly, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	if post(briefly, api.BastionCheckProcedure, 2*smallMessage) == nil {
		t.Error("a large call was decoded while its caller's last computation was still going on")
	}
	close(endTurn)
	if err := post(t.Context(), api.BastionCheckProcedure, 2*smallMessage); err != nil {
		t.Errorf("a large call, afterwards: %v", err)
	}
}

func TestEveryProcedureIsServed(t *testing.T) {
	served := proceduresOf(service{})
	methods := api.File_gateway_proto.Services().ByName("Bastion").Methods()
	for i := range methods.Len() {
		if procedure := "/" + api.BastionName + "/" + string(methods.Get(i).Name()); served[procedure] == nil {
			t.Errorf("%s has no handler", procedure)
		}
	}
}
