package security

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

// dearChain is made by a stranger alone: a leaf, and many issuers of the right name whose
// P-521 keys a server must try one by one.
func dearChain(issuers int) *tls.Certificate {
	named := func(name string, ca bool) *x509.Certificate {
		return &x509.Certificate{Subject: pkix.Name{CommonName: name}, NotAfter: time.Now().Add(time.Hour), IsCA: ca, BasicConstraintsValid: true}
	}
	key := func(c elliptic.Curve) *ecdsa.PrivateKey { return must(ecdsa.GenerateKey(c, rand.Reader)) }
	leaf := key(elliptic.P256())
	chain := [][]byte{must(x509.CreateCertificate(rand.Reader, named("leaf", false), named("x", true), leaf.Public(), key(elliptic.P521())))}
	for range issuers {
		chain = append(chain, must(x509.CreateCertificate(rand.Reader, named("x", true), named("y", true), key(elliptic.P521()).Public(), leaf)))
	}
	return &tls.Certificate{Certificate: chain, PrivateKey: leaf}
}

// The stranger begins many handshakes, which is cheap, and then finishes them all at once.
// Half of its chains are too long for a stranger to send, and half are just short enough.
func TestOneStrangerKeepsNobodyElseOut(t *testing.T) {
	const handshakes = 300
	replica, chains, finish := servers[0], []*tls.Certificate{dearChain(100), dearChain(30)}, make(chan struct{})
	var begun, sent sync.WaitGroup
	var answered atomic.Int32
	for i := range handshakes {
		begun.Add(1)
		ready := sync.OnceFunc(begun.Done)
		dialer := tls.Dialer{NetDialer: &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}, Config: &tls.Config{
			InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.X25519},
			GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
				ready()
				<-finish
				return chains[i%2], nil
			},
		}}
		sent.Go(func() {
			defer ready()
			if nc, err := dialer.DialContext(context.Background(), "tcp", replica.Addr); err == nil {
				t.Cleanup(func() { nc.Close() })
				go func() {
					_, _ = nc.Read(make([]byte, 1))
					answered.Add(1)
				}()
			}
		})
	}
	begun.Wait()
	close(finish)
	sent.Wait()
	for who, role := range map[string]pb.Hello_Role{newHolder("client", "alice").name: pb.Hello_CLIENT, "admin": pb.Hello_ADMIN, "p1": pb.Hello_PROXY} {
		if _, err := holder(who).greet(t, replica.Addr, &pb.Hello{Role: role}); err != nil {
			t.Errorf("%s is kept out: %v", who, err)
		}
	}
	if n := answered.Load(); n > handshakes*9/10 {
		t.Errorf("the others waited for %d of the stranger's %d handshakes", n, handshakes)
	}
}

// One principal has every place for clients, a stolen proxy every place for servers, and a
// stranger with many addresses every place for strangers.
func TestEverybodyElseGetsIntoAFullPort(t *testing.T) {
	const limit, clients, links = 1000, 750, 62
	replica := servers[0]
	limitDescriptors(t, replica, limit)
	fill := func(c caller, role pb.Hello_Role, places int) {
		for got := 0; got <= places; got++ {
			_, err := c.greet(t, replica.Addr, &pb.Hello{Role: role})
			if err != nil && (got < places*3/4 || !strings.Contains(err.Error(), fmt.Sprint("full at ", places))) {
				t.Fatalf("%s was refused after %d: %v", c.name, got, err)
			}
			if err != nil {
				return
			}
		}
	}
	thief := newHolder("proxy", "stolen")
	fill(thief, pb.Hello_PROXY, links)
	if _, err := thief.greet(t, replica.Addr, &pb.Hello{Role: pb.Hello_PROXY}); err == nil {
		t.Error("servers' connections have no bound")
	}
	fill(newHolder("client", "mallory"), pb.Hello_CLIENT, clients)
	for i := range 250 {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 2, 0, byte(1+i))}}
		defer must(dialer.Dial("tcp", replica.Addr)).Close()
	}

	for c, hello := range map[caller]*pb.Hello{
		newHolder("client", "alice"): {},
		holder("admin"):              {},
		holder("admin"):              {Role: pb.Hello_ADMIN},
		holder("p1"):                 {Role: pb.Hello_PROXY},
		holder("r1"):                 {Role: pb.Hello_SNAPSHOT, Replica: "r1"},
	} {
		if _, err := c.greet(t, replica.Addr, hello); err != nil {
			t.Errorf("%s is kept out as %v: %v", c.name, hello.Role, err)
		}
	}
	if status, answer := holder("admin").request(t, replica, "GET", "/metrics", ""); !strings.Contains(answer, `bastion_port_capacity{callers="clients",resource="connections"} 750`) {
		t.Errorf("metrics: %d %.200s", status, answer)
	}
}
