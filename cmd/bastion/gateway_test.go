package main

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/internal/net/trust"
)

// A httpsClient calls a cell's HTTP address over TLS, with the certificate of a name, or none.
type httpsClient struct {
	*http.Client
	t   *testing.T
	url string
}

func (c *cell) httpsClient(name string) httpsClient {
	cfg := &tls.Config{RootCAs: x509.NewCertPool()}
	cfg.RootCAs.AppendCertsFromPEM(must(os.ReadFile(filepath.Join(c.Certs, trust.AuthorityFile))))
	if dir := filepath.Join(c.Certs, "..", name); name != "" {
		cfg.Certificates = append(cfg.Certificates, must(tls.LoadX509KeyPair(filepath.Join(dir, trust.CertificateFile), filepath.Join(dir, trust.KeyFile))))
	}
	transport := &http.Transport{TLSClientConfig: cfg, ForceAttemptHTTP2: true}
	c.t.Cleanup(transport.CloseIdleConnections)
	return httpsClient{&http.Client{Transport: transport}, c.t, c.URL(c.Processes[0])}
}

func (v httpsClient) want(status int, method, path, body string) string {
	v.t.Helper()
	req := must(http.NewRequest(method, v.url+path, strings.NewReader(body)))
	req.Header.Set("Content-Type", "application/json")
	resp := must(v.Do(req))
	defer resp.Body.Close()
	text := string(must(io.ReadAll(resp.Body)))
	if resp.StatusCode != status {
		v.t.Fatalf("%s %s %s: status %d, want %d: %s", method, path, body, resp.StatusCode, status, text)
	}
	return text
}

func (v httpsClient) call(status int, method, body string) string {
	v.t.Helper()
	return v.want(status, "POST", "/bastion.v1.Bastion/"+method, body)
}

func TestHTTPCallersActAsThemselves(t *testing.T) {
	t.Parallel()
	c := startCellWithUsualLeases(t, "--tls")
	start(t, "bastion", "certs", "issue", "--dir", filepath.Dir(c.Certs), "ann", "bob").wantExit(0)
	admin, ann, bob := c.httpsClient("admin"), c.httpsClient("ann"), c.httpsClient("bob")
	admin.want(201, "PUT", "/v1/files/acl/readers", "ann")
	admin.want(201, "PUT", "/v1/files/f", "secret")
	admin.call(200, "Commit", `{"ops": [{"kind": "SET_ACL", "path": "/f", "acl": {"read": "readers", "write": "*"}}]}`)

	for v, status := range map[httpsClient]int{ann: 200, bob: 403, c.httpsClient("r1"): 403, c.httpsClient(""): 401} {
		v.want(status, "GET", "/v1/files/f", "")
		v.call(status, "Read", `{"path": "/f"}`)
		if told := v.call(status, "Poll", `{"path": "/f"}`); status == 200 && !strings.Contains(told, "readers") {
			t.Errorf("a watcher was told of no ACL: %s", told)
		}
	}
	bob.want(204, "PUT", "/v1/files/f", "may write, though not read")
	bob.want(403, "PUT", "/v1/files/acl/readers", "bob")
	bob.call(403, "Write", `{"path": "/acl/readers"}`)

	secret := regexp.MustCompile(`"secret":\s*("\d+")`).FindStringSubmatch(bob.call(200, "Open", `{}`))[1]
	bob.call(200, "Acquire", `{"ticket": {"session": `+secret+`, "number": 1}, "path": "/f", "create": true}`)
	bob.call(403, "Write", `{"ticket": {"session": `+secret+`, "number": 2}, "path": "/acl/readers"}`)
	ann.call(400, "KeepAlive", `{"session": `+secret+`}`)
}
