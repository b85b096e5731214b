package fence_test

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/fence"
	"github.com/tallowmere/bastion/internal/test/expect"
)

func send(server *httptest.Server, method, sequencer string, body io.Reader) (status int, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	r, _ := http.NewRequestWithContext(ctx, method, server.URL, body)
	r.Header.Set(fence.Header, sequencer)
	response, err := server.Client().Do(r)
	if err != nil {
		return 0, err
	}
	return response.StatusCode, response.Body.Close()
}

func TestHandlerStatuses(t *testing.T) {
	t.Parallel()
	g := fence.Checked(lock, checker(func(_ context.Context, s bastion.Sequencer) error {
		if s.Number == 99 {
			return bastion.ErrJeopardy
		}
		return nil
	}))
	server := httptest.NewServer(g.Handler(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusNoContent) })))
	defer server.Close()
	for _, c := range []struct {
		method, sequencer string
		want              int
	}{
		{"PUT", exclusive(2).String(), 204},
		{"GET", "", 428},
		{"PUT", exclusive(2).String() + "0", 400},
		{"PUT", bastion.Sequencer{Path: "/other", Number: 3}.String(), 403},
		{"POST", shared(3).String(), 403},
		{"GET", exclusive(1).String(), 412},
		{"PUT", exclusive(99).String(), 503},
		{"GET", shared(3).String(), 204},
	} {
		if got := expect.That(send(server, c.method, c.sequencer, nil)).OK(t); got != c.want {
			t.Errorf("%s with %q: got %d, want %d", c.method, c.sequencer, got, c.want)
		}
	}
}

func TestHolderFrozenInMidBodyDoesNotKeepItsSuccessorOut(t *testing.T) {
	t.Parallel()
	entered, read := make(chan struct{}, 2), make(chan error, 2)
	server := httptest.NewServer(durable(t, t.TempDir(), nil).Handler(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		entered <- struct{}{}
		_, err := io.ReadAll(r.Body)
		read <- err
	})))
	defer server.Close()
	body, frozen := io.Pipe()
	defer frozen.Close()
	go send(server, "PUT", exclusive(1).String(), body)
	expect.That(frozen.Write([]byte("half"))).OK(t)
	<-entered

	expect.Equal(t, expect.That(send(server, "PUT", exclusive(2).String(), nil)).OK(t), http.StatusOK)
	expect.Equal(t, <-read != nil, true)
	expect.Is(t, <-read, nil)
}
