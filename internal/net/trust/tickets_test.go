package trust_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/net/trust"
	"github.com/tallowmere/bastion/internal/ops/authority"
	"github.com/tallowmere/bastion/internal/test/expect"
)

const day = 24 * time.Hour

func (c cell) secret(name string) trust.TicketSecret {
	secret, err := trust.ParseTicketSecret(c.read(name, trust.TicketFile))
	must(c.t, err)
	return secret
}

func (c cell) pair(name string) []tls.Certificate {
	pair, err := tls.X509KeyPair([]byte(c.read(name, trust.CertificateFile)), []byte(c.read(name, trust.KeyFile)))
	must(c.t, err)
	return []tls.Certificate{pair}
}

func wantOpen(t *testing.T, nc net.Conn) {
	t.Helper()
	nc.SetReadDeadline(time.Now().Add(100 * time.Millisecond))
	if _, err := nc.Read(make([]byte, 1)); !os.IsTimeout(err) {
		t.Fatalf("the connection has ended: %v", err)
	}
}

func TestOnlyAClientIsGivenATicket(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	p1 := c.serve("p1")
	for _, role := range []string{"admin", "proxy", "replica"} {
		dial := c.load(role, role).ClientDialer(plain)
		p1.want(t, dial, role+",resumed=false")
		p1.want(t, dial, role+",resumed=false")
	}
}

// forge returns a dialer with no certificate, and a ticket in the victim's name that
// was sealed with the key. A real thief would write the ticket's fields itself.
// Package tls hides them, so here a TLS server of our own fills them in.
func (c cell) forge(key [32]byte, victim string) trust.Dialer {
	mint := &tls.Config{Certificates: c.pair(victim), ClientAuth: tls.RequireAndVerifyClientCert, ClientCAs: x509.NewCertPool()}
	mint.ClientCAs.AppendCertsFromPEM([]byte(c.read(victim, trust.AuthorityFile)))
	mint.SetSessionTicketKeys([][32]byte{key})
	thief := &tls.Config{InsecureSkipVerify: true, ServerName: "cell", ClientSessionCache: tls.NewLRUClientSessionCache(1)}
	certified := thief.Clone()
	certified.Certificates = mint.Certificates
	near, far := net.Pipe()
	defer near.Close()
	go tls.Server(far, mint).Write([]byte{0})
	_, err := tls.Client(near, certified).Read(make([]byte, 1))
	must(c.t, err)
	return func(ctx context.Context, addr string) (net.Conn, error) {
		return (&tls.Dialer{Config: thief}).DialContext(ctx, "tcp", addr)
	}
}

func TestAForgedTicketMakesNoAdministrator(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	p1 := c.serve("p1")
	key := c.secret("p1").Keys(time.Now())[0]
	c.issue("client", "alice", time.Hour)
	c.issue("admin", "root", time.Hour)
	p1.want(t, c.forge(key, "alice"), "alice,resumed=true") // which shows that the forgery is sound
	_, _, err := p1.call(t, c.forge(key, "root"))
	wantError(t, err, "refused our certificate")
	expect.Eventually(t, "the log says why", p1.logged("ticket is forged"))
}

func TestRevokingAServerClosesResumedConnections(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	p1, alice := c.serve("p1"), c.unaware("alice")
	c.issue("proxy", "p2", authority.DefaultLifetime)
	full, resumed := p1.want(t, alice, "alice,resumed=false"), p1.want(t, alice, "alice,resumed=true")
	_, err := c.Revoke("p2")
	must(t, err)
	expect.Eventually(t, "the server reloads", p1.logged("reloaded"))
	p1.creds.ReviewAt(time.Now())
	wantClosedWithin(t, resumed, 10*time.Second)
	wantOpen(t, full)
	p1.want(t, alice, "alice,resumed=false")
	p1.want(t, alice, "alice,resumed=true")
}

// A heldConn waits before its second write, with which a client ends its handshake.
type heldConn struct {
	net.Conn
	writes int
	wait   func()
}

func (c *heldConn) Write(p []byte) (int, error) {
	c.writes++
	if c.writes == 2 {
		c.wait()
	}
	return c.Conn.Write(p)
}

func TestAResumptionThatSpansARevocationIsClosed(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	p1 := c.serve("p1")
	c.issue("proxy", "p2", authority.DefaultLifetime)
	c.issue("client", "alice", time.Hour)
	cfg := &tls.Config{InsecureSkipVerify: true, ServerName: "p1", Certificates: c.pair("alice"), ClientSessionCache: tls.NewLRUClientSessionCache(1)}
	connect := func(wait func()) *tls.Conn {
		nc, err := plain(t.Context(), p1.addr)
		must(t, err)
		t.Cleanup(func() { nc.Close() })
		conn := tls.Client(&heldConn{Conn: nc, wait: wait}, cfg)
		conn.Read(make([]byte, 100)) // the ticket and the server's line, unless it has hung up already
		return conn
	}
	connect(func() {})
	conn := connect(func() {
		_, err := c.Revoke("p2")
		must(t, err)
		expect.Eventually(t, "the server reloads", p1.logged("reloaded"))
	})
	if !conn.ConnectionState().DidResume {
		t.Fatal("the session was not resumed")
	}
	wantClosed(t, conn)
}

func TestRenewingAServerKeepsTicketsAndResumedConnections(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	p1, p2, alice := c.serve("p1"), c.serve("p2"), c.unaware("alice")
	p1.want(t, alice, "alice,resumed=false")
	resumed := p1.want(t, alice, "alice,resumed=true")
	c.issue("", "p1", 2*authority.DefaultLifetime)
	expect.Eventually(t, "the server reloads", p1.logged("reloaded"))
	p1.creds.ReviewAt(time.Now())
	wantOpen(t, resumed)
	p1.want(t, alice, "alice,resumed=true")
	p2.want(t, alice, "alice,resumed=true")
}

func TestAResumedConnectionLastsOneToTwoDays(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	p1, alice, began := c.serve("p1"), c.unaware("alice"), time.Now()
	full, resumed := p1.want(t, alice, "alice,resumed=false"), p1.want(t, alice, "alice,resumed=true")
	p1.creds.ReviewAt(began.Add(day))
	wantOpen(t, resumed)
	p1.creds.ReviewAt(time.Now().Add(2 * day))
	wantClosedWithin(t, resumed, 10*time.Second)
	wantOpen(t, full)
}

// A connection that was resumed two days before the certificate expires is closed in time.
func TestAServersTicketKeysAreRetiredTwoDaysBeforeItExpires(t *testing.T) {
	c := newCell(t)
	c.issue("proxy", "p1", authority.DefaultLifetime)
	for _, life := range []time.Duration{time.Second, 9 * day, 30 * day} {
		expires := c.issue("proxy", "p2", life).Expires
		must(t, c.Share())
		stolen, accepted := c.secret("p2"), c.secret("p1").Keys(expires.Add(-2*day))
		if before := expires.Add(-11 * day); !slices.Equal(stolen.Keys(before), c.secret("p1").Keys(before)) {
			t.Errorf("with a life of %v, the servers disagree on the keys 11 days before the end", life)
		}
		for days := -20; days < 20; days++ {
			for _, key := range stolen.Keys(expires.Add(time.Duration(days) * day)) {
				if slices.Contains(accepted, key) {
					t.Fatalf("with a life of %v, a key that it has on day %d from its end is still accepted", life, days)
				}
			}
		}
	}
}

func TestAServerWhoseSecretHasExpiredMakesFullHandshakes(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	p1, alice := c.serve("p1"), c.unaware("alice")
	p1.want(t, alice, "alice,resumed=false")
	c.write("p1", "short", string(c.secret("p1").Until(time.Now()).Encode()))
	must(t, os.Rename(filepath.Join(c.Dir("p1"), "short"), filepath.Join(c.Dir("p1"), trust.TicketFile)))
	expect.Eventually(t, "the server reloads", p1.logged("reloaded"))
	p1.want(t, alice, "alice,resumed=false")
}

func TestAnOlderAuthorityStopsUsingTheSecretThatItsServersHold(t *testing.T) {
	c, old := newCell(t), strings.Repeat("x", 32)
	c.issue("proxy", "p1", authority.DefaultLifetime)
	c.issue("proxy", "p2", authority.DefaultLifetime)
	must(t, os.Remove(filepath.Join(c.Dir("authority"), "ticket.seed")))
	c.write("authority", trust.TicketFile, old)
	c.write("p1", trust.TicketFile, old)
	now := time.Now()
	before := c.secret("p1").Keys(now)
	must(t, c.Share())
	after := c.secret("p1").Keys(now)
	if len(before) == 0 || len(after) == 0 || slices.Equal(before, after) || !slices.Equal(after, c.secret("p2").Keys(now)) {
		t.Errorf("the keys were %x and are %x; want new ones, the same on both servers", before, after)
	}
}

func TestAMalformedTicketSecretIsRefused(t *testing.T) {
	key := strings.Repeat("ab", 32)
	for _, text := range []string{"short", "until soon " + key, "until 2030-01-01 " + key[2:], "until 2030-01-01 " + key + "zz", "until 9999-01-01 " + key} {
		_, err := trust.ParseTicketSecret(text)
		wantError(t, err, "must")
	}
}
