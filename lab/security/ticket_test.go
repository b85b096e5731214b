package security

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/net/trust"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/ops/authority"
	"github.com/tallowmere/bastion/internal/ops/devcell"
	"github.com/tallowmere/bastion/internal/pb"
)

// stealProxy issues a proxy's credentials, and returns its name and the newest
// ticket key, up to today's, that can be had from them.
func stealProxy(life time.Duration) (name string, key [32]byte) {
	name = newHolder("proxy", "stolen").name
	must(ca.Issue(authority.Request{Name: name, Lifetime: life}))
	secret := must(trust.ParseTicketSecret(string(must(os.ReadFile(filepath.Join(ca.Dir(name), trust.TicketFile))))))
	when := time.Now()
	for secret.Keys(when) == nil {
		when = when.Add(-24 * time.Hour)
	}
	return name, secret.Keys(when)[0]
}

// forgeTicket returns a caller that has no certificate, and a ticket in that role
// which no server of the cell issued. A real thief would write the ticket's fields
// itself. Package tls hides them, so here a TLS server of our own fills them in.
func forgeTicket(key [32]byte, role string) caller {
	pair := sound(role, "r9")
	mint := &tls.Config{Certificates: []tls.Certificate{pair}, ClientAuth: tls.RequireAndVerifyClientCert, ClientCAs: x509.NewCertPool()}
	mint.ClientCAs.AppendCertsFromPEM(must(os.ReadFile(filepath.Join(cell.Certs, trust.AuthorityFile))))
	mint.SetSessionTicketKeys([][32]byte{key})
	thief := &tls.Config{InsecureSkipVerify: true, ServerName: "cell", ClientSessionCache: tls.NewLRUClientSessionCache(1)}
	victim := thief.Clone()
	victim.Certificates = mint.Certificates
	near, far := net.Pipe()
	defer near.Close()
	go tls.Server(far, mint).Write([]byte{0})
	must(tls.Client(near, victim).Read(make([]byte, 1)))
	return caller{"r9", thief}
}

func TestATicketMakesNobodyAServerOrAnOperator(t *testing.T) {
	_, key := stealProxy(authority.DefaultLifetime)
	atEveryServer(t, func(t *testing.T, server devcell.Process) {
		for _, role := range []string{"client", "admin", "proxy", "replica"} {
			for _, part := range []pb.Hello_Role{pb.Hello_CLIENT, pb.Hello_ADMIN, pb.Hello_PROXY, pb.Hello_PEER, pb.Hello_SNAPSHOT} {
				_, err := forgeTicket(key, role).greet(t, server.Addr, &pb.Hello{Role: part, Replica: "r9"})
				what := fmt.Sprintf("the forged ticket of a %s, as %v", role, part)
				switch {
				case role == "client" && part == pb.Hello_CLIENT:
					if err != nil {
						t.Errorf("%s: %v", what, err)
					}
				case role == "client" && strings.Contains(fmt.Sprint(err), "this is a proxy, not a replica"):
					// A proxy serves only clients, and says so before it looks at a caller's role.
				default:
					wantForbidden(t, what, err)
				}
			}
		}
	})
}

func TestAClientResumesAtEveryServer(t *testing.T) {
	c := showing("", sound("client", "alice"))
	c.tls.ClientSessionCache = tls.NewLRUClientSessionCache(1)
	must(c.greet(t, servers[0].Addr, &pb.Hello{}))
	for _, server := range servers {
		nc := must(c.greet(t, server.Addr, &pb.Hello{}))
		if !nc.(*tls.Conn).ConnectionState().DidResume {
			t.Errorf("a client did not resume at %s", server.Name)
		}
	}
}

func TestAnExpiredProxyForgesNoTicket(t *testing.T) {
	_, key := stealProxy(-time.Second)
	atEveryServer(t, func(t *testing.T, server devcell.Process) {
		wantForbidden(t, "a forged ticket", errOf(forgeTicket(key, "client").greet(t, server.Addr, &pb.Hello{})))
	})
}

func TestRevokingAProxyEndsWhatWasForgedWithItsKeys(t *testing.T) {
	name, key := stealProxy(authority.DefaultLifetime)
	var conns []net.Conn
	for _, server := range servers {
		conns = append(conns, must(forgeTicket(key, "client").greet(t, server.Addr, &pb.Hello{})))
	}
	must(ca.Revoke(name))
	for i, server := range servers {
		eventually(t, server.Name+" hangs up", func() bool {
			err := wire.WriteMessage(conns[i], &pb.ClientFrame{Ping: true})
			return err != nil && !os.IsTimeout(err)
		})
		wantForbidden(t, "a new forgery", errOf(forgeTicket(key, "client").greet(t, server.Addr, &pb.Hello{})))
	}
}

func TestAResumedClientKeepsItsLockWhenAProxyIsRevoked(t *testing.T) {
	alice, ctx := newHolder("client", "alice"), within(t)
	path := "/" + alice.name
	must(holder("admin").client(t, servers[0]).Commit(ctx, bastion.OpMkdir(path), bastion.OpSetACL(path, bastion.ACL{Read: "*", Write: "*"})))

	conns := make(chan net.Conn, 100)
	dial := func(ctx context.Context, addr string) (net.Conn, error) {
		nc, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		if err == nil {
			conns <- nc
		}
		return nc, err
	}
	credentials := must(bastion.LoadCredentials(ca.Dir(alice.name)))
	client := must(bastion.Dial(ctx, servers[1].Addr, bastion.WithPlacement(bastion.Pinned), bastion.WithCredentials(credentials), bastion.WithDialer(dial)))
	defer client.Close()
	lock := must(client.Acquire(ctx, path))
	for len(conns) > 0 {
		(<-conns).Close()
	}
	must(client.Write(ctx, path+"/before", nil)) // on a resumed connection

	before := len(conns)
	must(ca.Revoke(newHolder("proxy", "stolen").name))
	eventually(t, "it connects again", func() bool { return len(conns) > before })
	must(client.Write(ctx, path+"/after", nil))
	check(lock.Err())

	// Other tests share the cell, and expect its servers to have the new secret.
	_, key := stealProxy(authority.DefaultLifetime)
	eventually(t, "the replica has the new secret", func() bool {
		return errOf(forgeTicket(key, "client").greet(t, servers[0].Addr, &pb.Hello{})) == nil
	})
}
