package driver

import (
	"context"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

// gatedPipe returns the two ends of a connection, with a shut gate at the first.
func gatedPipe(t *testing.T) (g *gate, client, server net.Conn) {
	near, server := net.Pipe()
	g = newGate(func(context.Context, string) (net.Conn, error) { return near, nil })
	client, err := g.dial(t.Context(), "")
	if err != nil {
		t.Fatal(err)
	}
	g.shut()
	return g, client, server
}

func TestShutGateSendsNothingNotEvenTheClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, client, server := gatedPipe(t)
		heard := make(chan string, 1)
		go func() {
			text, _ := io.ReadAll(server)
			heard <- string(text)
		}()
		if _, err := client.Write([]byte("late")); err != nil {
			t.Fatal(err)
		}
		go func() { _ = client.Close() }()
		if _, err := client.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
			t.Errorf("a read during the close gave %v", err)
		}
		if synctest.Wait(); len(heard) > 0 {
			t.Fatal("the server heard the close through a shut gate")
		}
		g.open()
		if got := <-heard; got != "late" {
			t.Errorf("after opening, the server heard %q", got)
		}
	})
}

func TestShutGateHearsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, client, server := gatedPipe(t)
		var heard atomic.Int64
		go func() {
			n, _ := client.Read(make([]byte, 10))
			heard.Store(int64(n))
		}()
		if _, err := server.Write([]byte("news")); err != nil {
			t.Fatal(err)
		}
		if synctest.Wait(); heard.Load() != 0 {
			t.Error("the client heard through a shut gate")
		}
		g.open()
		if synctest.Wait(); heard.Load() != 4 {
			t.Errorf("after opening, the client heard %d bytes of 4", heard.Load())
		}
	})
}
