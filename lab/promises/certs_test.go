//go:build linux

package promises

import (
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"os"
	"path/filepath"
	"slices"

	"github.com/tallowmere/bastion"
)

// certs returns a path in the directory of the cell's authority.
func (c *cell) certs(path ...string) string {
	return filepath.Join(c.dir, "certs", filepath.Join(path...))
}

// certify makes an authority, and credentials for the replicas, an administrator and an ordinary client.
func (c *cell) certify() {
	command(c.t, "certs", "init", "--dir", c.certs(), "--cell-name", c.name, "--members", c.members()).exits(c.t, 0)
	c.admin = []bastion.Option{c.credentials("admin")}
	c.user = []bastion.Option{c.principal("user")}
}

func (c *cell) issue(name string, flags ...string) {
	command(c.t, slices.Concat([]string{"certs", "issue", name, "--dir", c.certs()}, flags)...).exits(c.t, 0)
}

func (c *cell) credentials(name string) bastion.Option {
	return bastion.WithCredentials(got(bastion.LoadCredentials(c.certs(name))).ok(c.t))
}

func (c *cell) certsFlag(name string) []string {
	if !c.tls {
		return nil
	}
	return []string{"--certs", c.certs(name)}
}

// principal returns what makes a client that principal, and no administrator.
func (c *cell) principal(name string) bastion.Option {
	if !c.tls {
		return bastion.WithPrincipal(name, false)
	}
	c.issue(name)
	return c.credentials(name)
}

// browser returns an ordinary user's HTTP client, and the scheme that it must use.
func (c *cell) browser() (*http.Client, string) {
	transport, scheme := new(http.Transport), "http://"
	c.t.Cleanup(transport.CloseIdleConnections)
	if c.tls {
		own := got(tls.LoadX509KeyPair(c.certs("user", "tls.crt"), c.certs("user", "tls.key"))).ok(c.t)
		roots := x509.NewCertPool()
		roots.AppendCertsFromPEM(got(os.ReadFile(c.certs("user", "ca.crt"))).ok(c.t))
		transport.TLSClientConfig, scheme = &tls.Config{Certificates: []tls.Certificate{own}, RootCAs: roots}, "https://"
	}
	return &http.Client{Transport: transport}, scheme
}
