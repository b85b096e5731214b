package security

import (
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/ops/authority"
	"github.com/tallowmere/bastion/internal/ops/devcell"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/version"
)

// forgeries claim an identity, each with one thing wrong.
func forgeries(t *testing.T, role, name string) map[string]tls.Certificate {
	ours, claim := pairIn(ca.Dir("authority")), uri(role, name)
	foreign := must(authority.Create(t.TempDir(), cellName))
	stolen := forge(ours, time.Hour, claim)
	stolen.PrivateKey = pairIn(ca.Dir("admin")).PrivateKey
	return map[string]tls.Certificate{
		"another authority":  forge(pairIn(foreign.Dir("authority")), time.Hour, claim),
		"signed by a holder": forge(pairIn(ca.Dir("p1")), time.Hour, claim),
		"without its key":    stolen,
		"expired":            forge(ours, -time.Minute, claim),
		"another cell":       forge(ours, time.Hour, strings.Replace(claim, cellName, "other", 1)),
		"no identity":        forge(ours, time.Hour),
		"two identities":     forge(ours, time.Hour, claim, uri("client", "mallory")),
	}
}

// sound is a forgery with nothing wrong.
func sound(role, name string) tls.Certificate {
	return forge(pairIn(ca.Dir("authority")), time.Hour, uri(role, name))
}

func strangers(t *testing.T, role, name string) []caller {
	old := showing("TLS 1.2", sound(role, name))
	old.tls.MaxVersion = tls.VersionTLS12
	all := []caller{{name: "in the clear"}, showing("no certificate", tls.Certificate{}), old}
	for flaw, pair := range forgeries(t, role, name) {
		all = append(all, showing(flaw, pair))
	}
	return all
}

func TestStrangersGetNoWelcome(t *testing.T) {
	atEveryServer(t, func(t *testing.T, server devcell.Process) {
		parts := map[pb.Hello_Role]string{pb.Hello_CLIENT: "client"}
		if server.Role == "replica" {
			parts = map[pb.Hello_Role]string{pb.Hello_CLIENT: "client", pb.Hello_ADMIN: "admin", pb.Hello_PROXY: "proxy", pb.Hello_PEER: "replica", pb.Hello_SNAPSHOT: "replica"}
		}
		for part, role := range parts {
			must(showing("", sound(role, "r9")).greet(t, server.Addr, &pb.Hello{Role: part, Replica: "r9"}))
			for _, c := range strangers(t, role, "r9") {
				if _, err := c.greet(t, server.Addr, &pb.Hello{Role: part, Replica: "r9"}); err == nil {
					t.Errorf("%s: welcomed as %v", c.name, part)
				}
			}
		}
	})
}

func TestStrangersMayOnlyProbe(t *testing.T) {
	atEveryServer(t, func(t *testing.T, server devcell.Process) {
		for _, call := range [][3]string{
			{"GET", "/"}, {"GET", "/console/overview"}, {"GET", "/metrics"}, {"GET", "/debug/pprof/heap"}, {"GET", "/v1/files/"}, {"PUT", "/v1/files/probed", "x"},
			{"POST", "/bastion.v1.Bastion/List", `{"path": "/"}`}, {"POST", "/bastion.v1.Bastion/Open", "{}"},
		} {
			status, answer := showing("", sound("admin", "root")).request(t, server, call[0], call[1], call[2])
			// A proxy gives an administrator only what needs no session.
			served := server.Role == "replica" || slices.Contains([]string{"/", "/console/overview", "/metrics", "/debug/pprof/heap"}, call[1])
			if served && status/100 != 2 || !served && !strings.Contains(answer, "connect to a replica") {
				t.Errorf("%v by an administrator: %d %s", call, status, answer)
			}
			for _, c := range strangers(t, "admin", "root") {
				status, answer := c.request(t, server, call[0], call[1], call[2])
				if status != 0 && status != http.StatusUnauthorized && !strings.Contains(answer, "use https") {
					t.Errorf("%v, %s: %d %.80q", call, c.name, status, answer)
				}
			}
		}
		prober := showing("", tls.Certificate{})
		for _, call := range [][3]string{{"GET", "/livez"}, {"GET", "/readyz"}, {"POST", "/grpc.health.v1.Health/Check", "{}"}} {
			eventually(t, server.Name+" is ready", func() bool { // which it is not during an election
				status, answer := prober.request(t, server, call[0], call[1], call[2])
				unready := call[1] == "/readyz" && status == http.StatusServiceUnavailable && strings.Contains(answer, "not in touch with a master")
				if status != http.StatusOK && !unready {
					t.Errorf("%v: %d %s", call, status, answer)
				}
				return !unready
			})
		}
		if status, _ := prober.request(t, server, "GET", "/livez/../metrics", ""); status != http.StatusUnauthorized {
			t.Errorf("metrics by way of a probe: %d", status)
		}
	})
}

func TestARevokedHolderIsCutOffEverywhere(t *testing.T) {
	mallory, client := newHolder("admin", "mallory"), newHolder("client", "mallory")
	var open []net.Conn
	for _, server := range servers {
		web := must(mallory.dial(within(t), server.HTTP))
		defer web.Close()
		web.SetDeadline(time.Now().Add(waitLimit))
		web.Write([]byte("GET /livez HTTP/1.1\r\nHost: x\r\n\r\n"))
		must(web.Read(make([]byte, 4096)))
		open = append(open, web, must(client.greet(t, server.Addr, &pb.Hello{})))
	}
	open = append(open, must(mallory.greet(t, servers[0].Addr, &pb.Hello{})))
	must(ca.Revoke(client.name))
	must(ca.Revoke(mallory.name))
	for _, nc := range open {
		var err error
		for err == nil {
			_, err = nc.Read(make([]byte, 4096))
		}
		if timeout, ok := errors.AsType[net.Error](err); ok && timeout.Timeout() {
			t.Errorf("the connection to %v is still open", nc.RemoteAddr())
		}
	}
	atEveryServer(t, func(t *testing.T, server devcell.Process) {
		wantForbidden(t, "a new connection", errOf(mallory.greet(t, server.Addr, &pb.Hello{})))
		if status, _ := mallory.request(t, server, "GET", "/metrics", ""); status != 0 {
			t.Errorf("a new request: %d", status)
		}
	})
}

// impostor listens with a certificate, and welcomes everybody as replica r1.
func impostor(t *testing.T, pair *tls.Certificate) string {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	if pair != nil {
		l = tls.NewListener(l, &tls.Config{Certificates: []tls.Certificate{*pair}})
	}
	t.Cleanup(func() { l.Close() })
	go func() {
		for nc, err := l.Accept(); err == nil; nc, err = l.Accept() {
			wire.ReadMessage(nc, &pb.Hello{})
			wire.WriteMessage(nc, &pb.Welcome{Cell: cellName, Replica: "r1"})
			nc.Close()
		}
	}()
	return l.Addr().String()
}

func TestAClientTalksOnlyToItsCell(t *testing.T) {
	alice := bastion.WithCredentials(must(bastion.LoadCredentials(ca.Dir(newHolder("client", "alice").name))))
	impostors := forgeries(t, "proxy", "p9")
	delete(impostors, "without its key") // which fails as a broken server would, and is tried again
	impostors["a client"] = pairIn(ca.Dir(newHolder("client", "mallory").name))
	impostors["a client, allowed to serve"] = sound("client", "mallory")
	impostors["an administrator, allowed to serve"] = sound("admin", "mallory")
	for flaw, pair := range impostors {
		wantForbidden(t, flaw, errOf(bastion.Dial(within(t), impostor(t, &pair), alice)))
	}
}

func TestMismatchesAreExplained(t *testing.T) {
	explained := func(err error, text string) {
		t.Helper()
		if err == nil || !strings.Contains(err.Error(), text) {
			t.Errorf("got %v, want %q", err, text)
		}
	}
	admin := bastion.WithCredentials(must(bastion.LoadCredentials(cell.Certs)))
	explained(errOf(bastion.Dial(within(t), impostor(t, nil), admin)), "does not speak TLS")
	atEveryServer(t, func(t *testing.T, server devcell.Process) {
		explained(errOf(bastion.Dial(within(t), server.Addr)), "speaks only TLS")
		nc, welcome := must(holder("r1").dial(within(t), server.Addr)), &pb.Welcome{}
		defer nc.Close()
		check(wire.WriteMessage(nc, &pb.Hello{Version: version.PeerProtocol.Newest + 1, Role: pb.Hello_PEER, Cell: cellName, Replica: "r1"}))
		check(wire.ReadMessage(nc, welcome))
		explained(welcome.Error.Err(), "upgrade the older one")
	})
}
