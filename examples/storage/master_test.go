package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/test/expect"
)

// newCandidate has a disk that stays empty, as one does while the writes to it are held up in the network.
func newCandidate(t *testing.T) *candidate {
	disk := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, 0) }))
	t.Cleanup(disk.Close)
	port := expect.That(listen()).OK(t)
	t.Cleanup(func() { port.Close() })
	return &candidate{disk: disk.Listener.Addr().String(), port: port}
}

// spell leads while during runs, and then waits until lead has returned.
func spell(t *testing.T, k *candidate, number uint64, during func(address string)) {
	ctx, jeopardy := context.WithCancel(t.Context())
	defer jeopardy()
	returned := make(chan error, 1)
	go func() { returned <- k.lead(ctx, bastion.Sequencer{Path: primary, Number: number}) }()
	during(k.port.Addr().String())
	jeopardy()
	select {
	case err := <-returned:
		expect.Is(t, err, nil)
	case <-time.After(45 * time.Second):
		t.Fatal("the leader keeps the lock, and serves nobody")
	}
}

func TestSlotIsNotGivenTwiceUnderOneSequencer(t *testing.T) {
	t.Parallel()
	k := newCandidate(t)
	var slots []string
	for _, number := range []uint64{1, 1, 2} {
		spell(t, k, number, func(address string) {
			r := expect.That(http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+address, strings.NewReader("record"))).OK(t)
			r.Close = true
			slots = append(slots, expect.That(send(r)).OK(t))
		})
	}
	expect.Equal(t, slots, []string{"0", "1", "0"}) // a new sequencer fences the earlier writes, so the disk's count is right
}

func TestStalledClientDoesNotKeepALeaderFromLeadingAgain(t *testing.T) {
	t.Parallel()
	var stalled io.Closer
	spell(t, newCandidate(t), 1, func(address string) {
		stalled = expect.That(beginUpload(t.Context(), address)).OK(t).body
	})
	stalled.Close()
}
