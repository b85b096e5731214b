package trust_test

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/tallowmere/bastion/internal/net/trust"
	"github.com/tallowmere/bastion/internal/ops/authority"
)

var discard = slog.New(slog.DiscardHandler)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantError(t *testing.T, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Fatalf("got %v, want an error with %q", err, text)
	}
}

// A cell is an authority, with servers that only say who has called.
type cell struct {
	*authority.Authority
	t *testing.T
}

func newCell(t *testing.T) cell {
	a, err := authority.Create(t.TempDir(), "prod")
	must(t, err)
	return cell{a, t}
}

func (c cell) issue(role, name string, life time.Duration) authority.Issued {
	issued, err := c.Issue(authority.Request{Role: role, Name: name, Lifetime: life})
	must(c.t, err)
	return issued
}

func (c cell) load(role, name string) *trust.Credentials {
	c.issue(role, name, authority.DefaultLifetime)
	creds, err := trust.Load(c.Dir(name))
	must(c.t, err)
	return creds
}

// unaware returns the dialer of a client that hears of no revocation.
func (c cell) unaware(name string) trust.Dialer {
	defer os.RemoveAll(c.Dir(name))
	return c.load("client", name).ClientDialer(plain)
}

func (c cell) read(name, file string) string {
	text, err := os.ReadFile(filepath.Join(c.Dir(name), file))
	must(c.t, err)
	return string(text)
}

func (c cell) write(name, file, text string) {
	must(c.t, os.WriteFile(filepath.Join(c.Dir(name), file), []byte(text), 0o600))
}

type server struct {
	addr  string
	port  net.Listener
	creds *trust.Credentials
	mu    sync.Mutex
	log   strings.Builder
}

func (s *server) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.log.Write(p)
}

func (s *server) logged(text string) func() bool {
	return func() bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		return strings.Contains(s.log.String(), text)
	}
}

// serve answers each caller with a line, and then waits for it to hang up.
func (c cell) serve(name string) *server {
	return c.serveAt(name, trust.Port{}, func(l net.Listener) net.Listener { return l })
}

// serveAt is serve at a given kind of port, with a listener under TLS.
func (c cell) serveAt(name string, port trust.Port, under func(net.Listener) net.Listener) *server {
	creds := c.load("proxy", name)
	tcp, err := net.Listen("tcp", "127.0.0.1:0")
	must(c.t, err)
	s := &server{addr: tcp.Addr().String(), creds: creds}
	log := slog.New(slog.NewTextHandler(s, nil))
	port.Log = log
	l := creds.Listener(under(tcp), port)
	s.port = l
	var running sync.WaitGroup
	running.Go(func() { creds.Watch(c.t.Context(), log) })
	running.Go(func() {
		for nc, err := l.Accept(); err == nil; nc, err = l.Accept() {
			running.Go(func() {
				defer nc.Close()
				peer, resumed := trust.PeerOf(nc), nc.(*trust.Conn).ConnectionState().DidResume
				fmt.Fprintf(nc, "%s,resumed=%v\n", peer.Name, resumed)
				io.Copy(io.Discard, nc)
			})
		}
	})
	c.t.Cleanup(func() {
		l.Close()
		running.Wait()
	})
	return s
}

func plain(ctx context.Context, addr string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", addr)
}

// call returns a connection, which the end of the test closes, and the server's line.
func (s *server) call(t *testing.T, dial trust.Dialer) (nc net.Conn, line string, err error) {
	if nc, err = dial(t.Context(), s.addr); err != nil {
		return nil, "", err
	}
	t.Cleanup(func() { nc.Close() })
	_, err = fmt.Fscanln(nc, &line)
	return nc, line, trust.Explain(err)
}

func (s *server) want(t *testing.T, dial trust.Dialer, want string) net.Conn {
	t.Helper()
	nc, line, err := s.call(t, dial)
	if err != nil || line != want {
		t.Fatalf("the server said %q (%v), want %q", line, err, want)
	}
	return nc
}

func wantClosed(t *testing.T, nc net.Conn) {
	t.Helper()
	wantClosedWithin(t, nc, time.Minute)
}

func wantClosedWithin(t *testing.T, nc net.Conn, timeout time.Duration) {
	t.Helper()
	nc.SetReadDeadline(time.Now().Add(timeout))
	if _, err := nc.Read(make([]byte, 1)); err == nil || os.IsTimeout(err) {
		t.Fatalf("the connection is still open: %v", err)
	}
}
