package trust_test

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallowmere/bastion/internal/net/trust"
	"github.com/tallowmere/bastion/internal/ops/authority"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/expect"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

func TestATicketIsGoodAtEveryServer(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	p1, p2, alice := c.serve("p1"), c.serve("p2"), c.load("client", "alice")
	dial := alice.ClientDialer(plain)
	p1.want(t, dial, "alice,resumed=false")
	p2.want(t, dial, "alice,resumed=true")
	p1.want(t, dial, "alice,resumed=true")

	dial = alice.ServerDialer(plain)
	p1.want(t, dial, "alice,resumed=false")
	p1.want(t, dial, "alice,resumed=false")
}

func TestRevocationEndsConnectionsAndTickets(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	p1, alice, bob := c.serve("p1"), c.unaware("alice"), c.unaware("bob")
	alices, bobs := p1.want(t, alice, "alice,resumed=false"), p1.want(t, bob, "bob,resumed=false")
	runtime.GC() // which must not make the server forget them
	_, err := c.Revoke("alice")
	must(t, err)
	wantClosed(t, alices)
	_, _, err = p1.call(t, alice)
	wantError(t, err, "refused our certificate")
	expect.Eventually(t, "the log says why", p1.logged("alice: the certificate has been revoked"))

	bobs.SetReadDeadline(time.Now().Add(100 * time.Millisecond))
	if _, err := bobs.Read(make([]byte, 1)); !os.IsTimeout(err) {
		t.Fatalf("another's connection ended: %v", err)
	}
	p1.want(t, bob, "bob,resumed=true")
}

func TestARevokedServerIsRefusedAndItsTicketsAreVoid(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	p1, p2, alice := c.serve("p1"), c.serve("p2"), c.load("client", "alice")
	unaware := c.unaware("bob")
	dial := alice.ClientDialer(plain)
	p1.want(t, dial, "alice,resumed=false")
	p1.want(t, unaware, "bob,resumed=false")
	link := p1.want(t, alice.ServerDialer(plain), "alice,resumed=false")
	go alice.Watch(t.Context(), discard)

	_, err := c.Revoke("p1")
	must(t, err)
	wantClosed(t, link)
	_, _, err = p1.call(t, dial)
	wantError(t, err, "revoked")
	expect.Eventually(t, "the other server reloads", p2.logged("reloaded"))
	p2.want(t, unaware, "bob,resumed=false")
}

func TestARevokedServerCanStillBeToldWhoWeAre(t *testing.T) {
	c := newCell(t)
	p1 := c.serve("p1")
	p1.creds.StopReloading()
	_, err := c.Revoke("p1")
	must(t, err)
	alice := c.load("client", "alice")
	_, _, err = p1.call(t, alice.ServerDialer(plain))
	wantError(t, err, "revoked")
	p1.want(t, alice.UnverifiedDialer(plain), "alice,resumed=false")
}

func TestARevokedNameLosesItsRole(t *testing.T) {
	c := newCell(t)
	for _, role := range []string{"admin", "proxy", "replica"} {
		first := c.issue(role, role, time.Hour)
		if renewed := c.issue("", role, time.Hour); renewed.Role != first.Role {
			t.Errorf("%v was renewed as %v", first.Identity, renewed.Identity)
		}
		_, err := c.Revoke(role)
		must(t, err)
		if again := c.issue("", role, time.Hour); again.Role != pb.Principal_CLIENT {
			t.Errorf("%v was revoked, and issued again as %v", first.Identity, again.Identity)
		}
	}
}

func TestAConnectionEndsWithItsCertificateAndARenewalCarriesOn(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	p1 := c.serve("p1")
	c.issue("client", "alice", 5*time.Second)
	alice, err := trust.Load(c.Dir("alice"))
	must(t, err)
	dial := alice.ClientDialer(plain)
	old := p1.want(t, dial, "alice,resumed=false")
	c.issue("", "alice", time.Hour)
	wantClosed(t, old)
	p1.want(t, dial, "alice,resumed=false")
}

func TestANewAuthorityReplacesTheOld(t *testing.T) {
	t.Parallel()
	old, next := newCell(t), newCell(t)
	p1, alice := old.serve("p1"), old.load("client", "alice").ClientDialer(plain)
	next.issue("proxy", "p1", authority.DefaultLifetime)
	both := old.read("p1", trust.AuthorityFile) + next.read("p1", trust.AuthorityFile)
	next.write("authority", trust.AuthorityFile, both)
	bob := next.load("client", "bob").ClientDialer(plain)
	_, _, err := p1.call(t, bob)
	wantError(t, err, "refused our certificate")

	old.write("authority", trust.AuthorityFile, both)
	must(t, old.Share())
	expect.Eventually(t, "the server reloads", p1.logged("reloaded"))
	p1.want(t, bob, "bob,resumed=false")
	alices := p1.want(t, alice, "alice,resumed=false")

	for _, file := range []string{trust.CertificateFile, trust.KeyFile, trust.AuthorityFile} {
		old.write("p1", file, next.read("p1", file))
	}
	wantClosed(t, alices)
	_, _, err = p1.call(t, alice)
	wantError(t, err, "refused our certificate")
}

func TestABadReloadChangesNothing(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	p1, alice := c.serve("p1"), c.load("client", "alice").ServerDialer(plain)
	c.issue("proxy", "p2", time.Hour)
	c.write("p1", trust.CertificateFile, c.read("p2", trust.CertificateFile))
	expect.Eventually(t, "the server complains", p1.logged("does not match"))
	p1.want(t, alice, "alice,resumed=false")
	c.write("p1", trust.KeyFile, c.read("p2", trust.KeyFile))
	expect.Eventually(t, "the server complains again", p1.logged("takes a restart"))
	p1.want(t, alice, "alice,resumed=false")
}

func TestLoadSaysWhatIsWrong(t *testing.T) {
	c, other := newCell(t), newCell(t)
	other.issue("client", "alice", time.Hour)
	encrypted := string(pem.EncodeToMemory(&pem.Block{Type: "ENCRYPTED PRIVATE KEY", Bytes: []byte("ciphertext")}))
	for want, spoil := range map[string]func(){
		"tls.key is encrypted": func() { c.write("alice", trust.KeyFile, encrypted) },
		"tls.key holds no":     func() { c.write("alice", trust.KeyFile, "text") },
		"no such file":         func() { os.Remove(c.Dir("alice") + "/tls.key") },
		"expired":              func() { c.issue("client", "alice", -time.Minute) },
		"unknown authority":    func() { c.write("alice", trust.AuthorityFile, other.read("alice", trust.AuthorityFile)) },
		"no certificate":       func() { c.write("alice", trust.AuthorityFile, "") },
		"serial number":        func() { c.write("alice", trust.RevokedFile, "# a comment\n\nmallory\n") },
		"been revoked":         func() { c.write("alice", trust.RevokedFile, "00"+c.issue("client", "alice", time.Hour).Serial) },
	} {
		c.issue("client", "alice", time.Hour)
		spoil()
		_, err := trust.Load(c.Dir("alice"))
		wantError(t, err, want)
	}
}

func TestCredentialsMustSuitTheServer(t *testing.T) {
	c := newCell(t)
	r1, p1, alice := c.load("replica", "r1"), c.load("proxy", "p1"), c.load("admin", "alice")
	for _, err := range []error{r1.CheckReplica("prod", "r1"), r1.CheckReplica("prod.2", "r1"), p1.CheckProxy()} {
		must(t, err)
	}
	for _, err := range []error{r1.CheckReplica("prod", "r2"), r1.CheckReplica("prod2", "r1"), p1.CheckReplica("prod", "p1"), alice.CheckProxy()} {
		wantError(t, err, "needs")
	}
}

func TestThoseWhoStallInAHandshakeDelayNobody(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	p1 := c.serve("p1")
	var first net.Conn
	for range 200 {
		nc, err := plain(t.Context(), p1.addr)
		must(t, err)
		defer nc.Close()
		nc.Write([]byte{22, 3, 1})
		if first == nil {
			first = nc
		}
	}
	p1.want(t, c.load("client", "alice").ClientDialer(plain), "alice,resumed=false")
	first.SetReadDeadline(time.Now().Add(time.Millisecond))
	if _, err := first.Read(make([]byte, 1)); !os.IsTimeout(err) {
		t.Fatalf("the client got in only once the others had been given up: %v", err)
	}
	wantClosed(t, first)
}

func TestAServerWaitsBehindNoClientAtAnyStep(t *testing.T) {
	c := newCell(t)
	p1 := c.serve("p1")
	trust.Crowd(p1.port)
	p1.want(t, c.load("proxy", "p2").ServerDialer(plain), "p2,resumed=false")
}

// loadIn2000 holds a certificate to the rules for a caller's, in a bubble whose wall clock shows the year 2000.
func loadIn2000(t *testing.T, dir string) (err error) {
	synctest.Test(t, func(*testing.T) { _, err = trust.Load(dir) })
	return err
}

func TestWallClockThatHasGoneBackRefusesNobody(t *testing.T) {
	c := newCell(t)
	c.issue("client", "alice", time.Hour)
	must(t, loadIn2000(t, c.Dir("alice")))
}

func TestWallClockThatHasGoneBackRefusesNoCertificateOfAnEarlierRelease(t *testing.T) {
	c := newCell(t)
	c.issue("client", "alice", time.Hour)
	pair := func(name string) tls.Certificate {
		return expect.That(tls.X509KeyPair([]byte(c.read(name, trust.CertificateFile)), []byte(c.read(name, trust.KeyFile)))).OK(t)
	}
	signer, old := pair("authority"), pair("alice").Leaf
	old.NotBefore = time.Now().Add(-time.Hour)
	der := expect.That(x509.CreateCertificate(rand.Reader, old, signer.Leaf, old.PublicKey, signer.PrivateKey)).OK(t)
	c.write("alice", trust.CertificateFile, string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})))
	expect.That(trust.Load(c.Dir("alice"))).OK(t)
	knownbug.Expect(t, func() error { return loadIn2000(t, c.Dir("alice")) })
}

func TestNewCertificateIsNotNearItsEnd(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	p1 := c.serve("p1")
	c.issue("", "p1", time.Hour)
	expect.Eventually(t, "it has looked at both", p1.logged("reloaded"))
	expect.Equal(t, p1.logged("near its end")(), false)
}

// Nothing tells a clock that has jumped from one that has been put right, and an expired certificate must be refused.
func TestWallClockThatJumpsPastTheCertificatesEndKeepsItsConnections(t *testing.T) {
	c := newCell(t)
	p1, alice := c.serve("p1"), c.load("client", "alice")
	conn := p1.want(t, alice.ServerDialer(plain), "alice,resumed=false")
	alice.ReviewAt(time.Now().Add(2 * authority.DefaultLifetime))
	knownbug.Expect(t, func() error { return conn.SetDeadline(time.Time{}) })
}

func TestRevocationIsHeededThoughOtherFilesAreUnusable(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(string) error{
		"damaged": func(file string) error { return os.WriteFile(file, []byte("rubbish"), 0o600) },
		"missing": os.Remove,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCell(t)
			p1, alice := c.serve("p1"), c.unaware("alice")
			conn := p1.want(t, alice, "alice,resumed=false")
			must(t, spoil(filepath.Join(c.Dir("p1"), trust.KeyFile)))
			expect.That(c.Revoke("alice")).OK(t)
			wantClosedWithin(t, conn, 30*time.Second)
			_, _, err := p1.call(t, alice)
			wantError(t, err, "refused our certificate")
		})
	}
}

func TestRevocationIsNotLostInAnUnendedLine(t *testing.T) {
	c := newCell(t)
	alice := c.issue("client", "alice", time.Hour)
	c.write("authority", trust.RevokedFile, "# edited by hand")
	expect.That(c.Revoke("alice")).OK(t)
	expect.Equal(t, expect.That(trust.ParseRevoked(c.read("authority", trust.RevokedFile))).OK(t).Has(alice.Serial), true)
}
