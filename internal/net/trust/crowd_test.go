package trust_test

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/net/fair"
	"github.com/tallowmere/bastion/internal/net/trust"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/proxy"
	"github.com/tallowmere/bastion/internal/test/expect"
)

func saysCrowded(err error) bool {
	refusal, ok := errors.AsType[*pb.Error](err)
	return ok && refusal.Code == pb.Code_OVERLOADED
}

// answerHello returns the address of a server that sends some bytes to its one caller, and hangs up.
func answerHello(t *testing.T, answer []byte) string {
	l := expect.That(net.Listen("tcp", "127.0.0.1:0")).OK(t)
	t.Cleanup(func() { l.Close() })
	go func() {
		if nc, err := l.Accept(); err == nil {
			defer nc.Close()
			nc.Write(answer)
			nc.(*net.TCPConn).CloseWrite()
			io.Copy(io.Discard, nc)
		}
	}()
	return l.Addr().String()
}

func TestTicketOutlastsAHandshakeThatFoundNoFaultWithIt(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	p1, dial := c.serve("p1"), c.load("client", "alice").ClientDialer(plain)
	p1.want(t, dial, "alice,resumed=false")
	fail := func(ctx context.Context, addr string) {
		if _, err := dial(ctx, addr); err == nil {
			t.Fatal("the handshake succeeded")
		}
	}
	const internalError, decryptError = 80, 51
	alert := func(kind byte) []byte { return []byte{21, 3, 3, 0, 2, 2, kind} }

	fail(t.Context(), answerHello(t, nil))
	p1.want(t, dial, "alice,resumed=true")
	fail(t.Context(), answerHello(t, alert(internalError)))
	p1.want(t, dial, "alice,resumed=true")

	hung := expect.That(net.Listen("tcp", "127.0.0.1:0")).OK(t)
	defer hung.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	fail(ctx, hung.Addr().String())
	p1.want(t, dial, "alice,resumed=true")

	fail(t.Context(), answerHello(t, alert(decryptError)))
	p1.want(t, dial, "alice,resumed=false")
}

func TestServerThatTakesNoClientsSpendsFewHandshakesOnThem(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	var isReady atomic.Bool
	p1, alice := c.serve("p1"), c.load("client", "alice")
	p2 := c.serveAt("p2", trust.Port{TakesClients: isReady.Load}, func(l net.Listener) net.Listener { return l })
	returning := alice.ClientDialer(plain)
	p1.want(t, returning, "alice,resumed=false")
	if _, _, err := p2.call(t, returning); err == nil || saysCrowded(err) {
		t.Errorf("a client with a ticket had the error %v, and not a hang-up", err)
	}

	began, answered := time.Now(), 0
	for range 10 * trust.FewHandshakes {
		if _, _, err := p2.call(t, alice.ClientDialer(plain)); err == nil {
			answered++
		}
	}
	if seconds := int(time.Since(began)/time.Second) + 1; answered < trust.FewHandshakes || answered > seconds*trust.FewHandshakes {
		t.Errorf("it answered %d new clients within %d s", answered, seconds)
	}
	p2.want(t, c.load("admin", "root").ServerDialer(plain), "root,resumed=false")

	isReady.Store(true)
	p2.want(t, returning, "alice,resumed=true")
}

func TestProxyThatHasYetToFindItsCellMakesNoHandshakeWithAReturningClient(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	dial := c.load("client", "alice").ClientDialer(plain)
	c.serve("p1").want(t, dial, "alice,resumed=false")
	cfg := proxy.Config{Listen: "127.0.0.1:0", Cell: answerHello(t, nil), Credentials: c.load("proxy", "p2"), Logger: slog.New(slog.DiscardHandler)}
	p2 := expect.That(proxy.Start(cfg)).OK(t)
	defer p2.Halt()
	if nc, err := dial(t.Context(), p2.Addr()); err == nil {
		nc.Close()
		t.Error("it made one")
	}
}

func TestCallerThatLosesItsPlaceIsToldOfTheCrowd(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	const room = 8 // so that the last place passes on to each newcomer
	strangers := fair.NewEvictingPool(fair.Fixed(room))
	p1 := c.serveAt("p1", trust.Port{}, func(l net.Listener) net.Listener { return fair.Listener(l, strangers) })
	ends := make(chan error, room+1)
	for range room + 1 {
		nc := expect.That(plain(t.Context(), p1.addr)).OK(t)
		defer nc.Close()
		go func() { ends <- tls.Client(muteConn{nc}, &tls.Config{InsecureSkipVerify: true}).Handshake() }()
	}
	if err := <-ends; !saysCrowded(trust.Explain(err)) {
		t.Errorf("its handshake ended with %v", err)
	}
}

// A muteConn sends nothing, so its handshake waits at the server.
type muteConn struct{ net.Conn }

func (muteConn) Write(p []byte) (int, error) { return len(p), nil }
