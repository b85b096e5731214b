package main

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/go-zookeeper/zk"

	"github.com/tallowmere/bastion/internal/test/expect"
)

// A sharedCell is in TLS, and has the clients alice and bob, and the proxy p1. Only alice may use /team.
type sharedCell struct {
	*cell
	certs string
}

func startSharedCell(t *testing.T) sharedCell {
	t.Parallel()
	c := startCell(t, "--tls")
	c.launcher = []string{"env", "BASTION_CERTS=" + c.Certs}
	certs := filepath.Dir(c.Certs)
	for _, command := range [][]string{
		{"certs", "issue", "alice", "--dir", certs},
		{"certs", "issue", "bob", "--dir", certs},
		{"certs", "issue", "p1", "--role", "proxy", "--dir", certs},
		{"put", "/acl/team", "alice"},
		{"mkdir", "/team"},
		{"acl", "set", "/team", "--read", "team", "--write", "team"},
	} {
		c.bastion(command...).wantExit(0)
	}
	return sharedCell{c, certs}
}

func (c sharedCell) get(who, addr, path string) (status int, body string) {
	dir, authorities := filepath.Join(c.certs, who), x509.NewCertPool()
	authorities.AppendCertsFromPEM(must(os.ReadFile(dir + "/ca.crt")))
	own := must(tls.LoadX509KeyPair(dir+"/tls.crt", dir+"/tls.key"))
	transport := &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{RootCAs: authorities, Certificates: []tls.Certificate{own}}}
	response := must((&http.Client{Transport: transport}).Get("https://" + addr + path))
	defer response.Body.Close()
	return response.StatusCode, string(must(io.ReadAll(response.Body)))
}

func TestOnlyAnAdministratorIsToldWhoFillsTheCell(t *testing.T) {
	c := startSharedCell(t)
	alice, http := []string{"--certs", c.certs + "/alice"}, c.Processes[0].HTTP
	c.bastion(append(alice, "put", "/team/f", strings.Repeat("x", 100_000))...).wantExit(0)
	all := query[struct{ Principals []usageResult }](c.cell, "quota", "show", "--all").Principals
	expect.Equal(t, all[0], usageResult{Principal: "alice", Bytes: quotaUse{Used: 100_000}, Files: quotaUse{Used: 1}})
	c.bastion("quota", "show", "alice", "--all").wantFailure(2, "not both")
	c.bastion(append(alice, "quota", "show", "--all")...).wantFailure(4, "administrator")

	eventually(t, "the metrics name alice", func() bool {
		_, metrics := c.get("admin", http, "/metrics")
		return strings.Contains(metrics, `principal="alice",rank="1"`)
	})
	if status := c.bastion("status").wantExit(0); !strings.Contains(status, "\nalice ") {
		t.Errorf("an administrator was told %s", status)
	}
	_, metrics := c.get("bob", http, "/metrics")
	_, page := c.get("bob", http, "/console/overview")
	status := c.bastion("status", "--json", "--certs", c.certs+"/bob").wantExit(0)
	for text, want := range map[string]string{metrics: `rank="1"`, page: `"Share"`, status: `"share"`} {
		if strings.Contains(text, "alice") || !strings.Contains(text, want) {
			t.Errorf("bob was told %s", text)
		}
	}
}

func TestPrometheusDiscoversAGroupUnderItsACL(t *testing.T) {
	c := startSharedCell(t)
	discover := func(who, path string, wantStatus int) string {
		t.Helper()
		status, body := c.get(who, c.Processes[0].HTTP, "/v1/prometheus"+path)
		expect.Equal(t, status, wantStatus)
		return strings.TrimSpace(body)
	}
	expect.Equal(t, discover("alice", "/team/g", 200), "[]")
	c.bastion("put", "/team/g/stray:1@1", "no member").wantExit(0)
	last := c.bastion("join", "/team/g", "b:2")
	c.bastion("join", "/team/g", "a:1")
	c.bastion("join", "/team/g", "a:1")
	awaitTargets := func(targets string) {
		want := `[{"targets":[` + targets + `],"labels":{"__meta_bastion_group":"/team/g"}}]`
		eventually(t, "the targets are "+targets, func() bool { return discover("alice", "/team/g", 200) == want })
	}
	awaitTargets(`"a:1","b:2"`)
	last.signal(syscall.SIGTERM)
	awaitTargets(`"a:1"`)
	discover("bob", "/team/g", 403)
	discover("alice", "/team//g", 400)
	discover("alice", "/team/g/stray:1@1", 409)
}

func (c sharedCell) plainProxy(flags ...string) *process {
	return c.bastion(append([]string{
		"proxy", "--listen", loopback(c.port + 20), "--certs", c.certs + "/p1", "--zookeeper-mount", "/team/zk",
		"--zookeeper-plain", loopback(c.port + 40), "--zookeeper-plain-as", c.certs + "/alice/tls.crt", "--zookeeper-plain-from", "127.0.0.1",
	}, flags...)...)
}

// askIfOK returns the answer to ruok, for a caller at an address.
func askIfOK(from, port string) string {
	nc := must((&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(from)}}).Dial("tcp", port))
	defer nc.Close()
	_, _ = io.WriteString(nc, "ruok")
	answer, _ := io.ReadAll(nc)
	return string(answer)
}

func TestZooKeeperInTheClearIsOneOrdinaryClient(t *testing.T) {
	c := startSharedCell(t)
	port, open := loopback(c.port+40), zk.WorldACL(zk.PermAll)
	proxy := c.plainProxy()
	proxy.stderr.await(t, "started")
	conn, _, err := zk.Connect([]string{port}, time.Minute, zk.WithLogger(log.New(io.Discard, "", 0)))
	expect.Is(t, err, nil)
	defer conn.Close()
	eventually(t, "it has a session", func() bool { return conn.State() == zk.StateHasSession })
	must(conn.Create("/n", []byte("v"), 0, open))
	expect.Equal(t, query[struct{ Writer string }](c.cell, "stat", "/team/zk/n").Writer, "alice")

	must(conn.Create("/certified", nil, 0, []zk.ACL{{Perms: zk.PermAll, Scheme: "x509", ID: "CN=alice"}}))
	_, _, err = conn.Get("/certified")
	expect.Is(t, err, zk.ErrNoAuth)
	c.bastion("quota", "set", "alice", "--bytes", "1000").wantExit(0)
	if _, err := conn.Set("/n", make([]byte, 2000), -1); err == nil {
		t.Error("it passed its quota")
	}
	expect.Equal(t, askIfOK("127.0.0.1", port), "imok")
	if runtime.GOOS == "linux" { // others have one address on loopback
		expect.Equal(t, askIfOK("127.0.0.2", port), "")
	}

	c.bastion("certs", "revoke", "alice", "--dir", c.certs).wantExit(0)
	eventually(t, "it is disconnected", func() bool { return conn.State() != zk.StateHasSession })
	expect.Equal(t, askIfOK("127.0.0.1", port), "")
	proxy.signal(syscall.SIGTERM)
	proxy.wantExit(0)
	c.plainProxy().stderr.await(t, "admits nobody")
	expect.Equal(t, askIfOK("127.0.0.1", port), "")

	c.bastion("certs", "issue", "alice", "--dir", c.certs).wantExit(0)
	eventually(t, "it is admitted again", func() bool { return askIfOK("127.0.0.1", port) == "imok" })
}

func TestUnsafeZooKeeperInTheClearIsRefused(t *testing.T) {
	c := startSharedCell(t)
	foreign := filepath.Join(t.TempDir(), "certs")
	c.bastion("certs", "init", "--dir", foreign, "--members", "r1="+c.Cell, "--cell-name", query[cellStatus](c.cell, "status").Cell).wantExit(0)
	c.bastion("certs", "issue", "alice", "--dir", foreign).wantExit(0)
	for _, bad := range [][3]string{
		{"--zookeeper-plain-as", c.Certs + "/tls.crt", "only as a client"},
		{"--zookeeper-plain-as", c.certs + "/p1/tls.crt", "only as a client"},
		{"--zookeeper-plain-as", foreign + "/alice/tls.crt", "unknown authority"},
		{"--zookeeper-plain-as", "alice", "give the path"},
	} {
		proxy := c.plainProxy(bad[0], bad[1])
		proxy.stderr.await(t, "admits nobody")
		proxy.stderr.await(t, bad[2])
		expect.Equal(t, askIfOK("127.0.0.1", loopback(c.port+40)), "")
		proxy.signal(syscall.SIGTERM)
		proxy.wantExit(0)
	}
	for _, bad := range [][3]string{
		{"--zookeeper-plain-as", "", "give all of"},
		{"--zookeeper-plain-from", "", "give all of"},
		{"--zookeeper-plain-from", "127.0.0.1,0.0.0.0/0", "much of the Internet"},
		{"--zookeeper-plain-from", "::/0", "much of the Internet"},
		{"--zookeeper-plain-from", "::ffff:0:0/96", "not a network"},
		{"--zookeeper-plain-from", "10.1.2.3/8", "one machine or a network"},
		{"--zookeeper-plain-from", "localhost", "not a network"},
		{"--certs", "", "with --certs"},
	} {
		c.plainProxy(bad[0], bad[1]).wantFailure(2, bad[2])
	}
}

func TestPortInTheClearOpensOnceItHasACertificate(t *testing.T) {
	c := startSharedCell(t)
	port, file := loopback(c.port+40), filepath.Join(t.TempDir(), "tls.crt")
	c.plainProxy("--zookeeper-plain-as", file).stderr.await(t, "admits nobody")
	c.bastion("ls", "/team", "--cell", loopback(c.port+20), "--pin", "--certs", c.certs+"/alice").wantExit(0)
	expect.Equal(t, askIfOK("127.0.0.1", port), "")
	expect.Is(t, os.WriteFile(file, must(os.ReadFile(c.certs+"/alice/tls.crt")), 0o600), nil)
	eventually(t, "it admits callers", func() bool { return askIfOK("127.0.0.1", port) == "imok" })
}
