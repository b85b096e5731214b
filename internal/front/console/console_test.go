package console_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/front/caller"
	"github.com/tallowmere/bastion/internal/front/console"
	"github.com/tallowmere/bastion/internal/net/trust"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

// A site is a cell of one replica, with an administrator's session.
type site struct {
	*testing.T
	ctx     context.Context
	replica *replica.Replica
	root    *bastion.Client
}

func newSite(t *testing.T) *site {
	ctx, cancel := context.WithTimeout(context.Background(), 2*testcell.Timeout)
	t.Cleanup(cancel)
	s := &site{T: t, ctx: ctx}
	cell, err := testcell.Start(1, replica.Config{})
	s.ok(nil, err)
	t.Cleanup(func() { cell.Close() })
	s.replica = cell.Replicas[0]
	s.root = s.dial("root")
	return s
}

func (s *site) ok(_ any, err error) {
	if s.Helper(); err != nil {
		s.Fatal(err)
	}
}

func (s *site) dial(principal string, opts ...bastion.Option) *bastion.Client {
	c, err := bastion.Dial(s.ctx, s.replica.Addr(), append(opts, bastion.WithPrincipal(principal, true))...)
	s.ok(nil, err)
	s.Cleanup(func() { c.Close() })
	return c
}

// as returns the address of a console, all of whose viewers have shown that certificate.
func (s *site) as(role, name string) string {
	id, err := trust.NewIdentity("cell", role, name)
	s.ok(nil, err)
	mux, pool := http.NewServeMux(), caller.NewSessionPool(s.replica.Addr(), s.replica.Dialer())
	console.Console{Title: "replica r0", Cell: s.replica.Addr(), Dial: s.replica.Dialer(), Sessions: pool, Timeout: testcell.Timeout}.Register(mux)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r = r.Clone(r.Context())
		r.TLS = &tls.ConnectionState{VerifiedChains: [][]*x509.Certificate{{{URIs: []*url.URL{id.URI()}}}}}
		mux.ServeHTTP(w, r)
	}))
	s.Cleanup(pool.Close)
	s.Cleanup(server.Close)
	return server.URL
}

// get checks the status, and then the body as contains does.
func (s *site) get(url string, status int, texts ...string) {
	s.Helper()
	response, err := http.Get(url)
	s.ok(nil, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if s.ok(nil, err); response.StatusCode != status {
		s.Errorf("%s: status %d, want %d: %s", url, response.StatusCode, status, body)
	}
	s.contains(url, string(body), texts...)
}

// contains wants each text in the body, except those marked with a !, which must not be.
func (s *site) contains(url, body string, texts ...string) {
	s.Helper()
	for _, text := range texts {
		if bare, unwanted := strings.CutPrefix(text, "!"); strings.Contains(body, bare) == unwanted {
			s.Errorf("%s fails the test for %s:\n%s", url, text, body)
		}
	}
}

func TestAViewerSeesOnlyWhatItMay(t *testing.T) {
	s := newSite(t)
	for _, path := range []string{"/open", "/shut", "/vault/payroll"} {
		s.ok(s.root.Write(s.ctx, path, []byte("inside "+path), bastion.Parents()))
		s.ok(s.root.Acquire(s.ctx, path))
	}
	s.ok(s.root.SetACL(s.ctx, "/", bastion.ACL{Read: bastion.Everyone}))
	s.ok(s.root.SetACL(s.ctx, "/open", bastion.ACL{Read: bastion.Everyone}))
	s.ok(s.root.SetACL(s.ctx, "/shut", bastion.ACL{}))
	s.ok(s.root.SetACL(s.ctx, "/vault", bastion.ACL{}))
	session := fmt.Sprint("/console/session?id=", s.root.ID())

	admin := s.as("admin", "ann")
	s.get(admin+"/console/overview", 200, `"pulse"`, `"holdups"`, "/shut")
	s.get(admin+"/console/node?path=/shut", 200, "inside /shut", `"principal":"root"`)
	s.get(admin+"/console/node?path=/vault", 200, `"name":"payroll","dir":false,"ephemeral":false,"holders":1`)
	s.get(admin+"/console/sessions", 200, `"principal":"root"`)
	s.get(admin+session, 200, "/vault/payroll")
	s.get(admin+"/console/history?path=/vault", 200, `"principal":"root"`, `"op":"acquire","path":"/vault/payroll"`, "!inside")

	client := s.as("client", "mallory")
	s.get(client+"/console/overview", 200, `"pulse"`, `!"holdups"`, "!/shut", "!root")
	s.get(client+"/console/node?path=/open", 200, "inside /open", `"state":"held"`, "!root", "!127.0.0.1")
	s.get(client+"/console/node?path=/", 200, `"name":"shut","dir":false,"ephemeral":false,"holders":0`)
	s.get(client+"/console/node?path=/shut", 403, "!inside")
	s.get(client+"/console/node?path=/vault", 403, "!payroll")
	s.get(client+"/console/sessions", 403, "!root")
	s.get(client+session, 403, "!root")
	s.get(client+"/console/history?path=/", 200, "!/shut", "!payroll")
	s.get(client+"/console/history?path=/vault", 403, "!payroll")

	s.get(s.as("proxy", "p1")+"/console/node?path=/open", 403, "!inside")
}

func TestDirectoriesComeInPagesAndFilesAsPreviews(t *testing.T) {
	s := newSite(t)
	var ops []bastion.Op
	for i := range 60 {
		ops = append(ops, bastion.OpWrite(fmt.Sprintf("/d/%02d", i), []byte{0xff, 'a'}, bastion.Parents()))
	}
	s.ok(s.root.Commit(s.ctx, append(ops, bastion.OpWrite("/big", []byte(strings.Repeat("x", 100_000)+"end")))...))
	node := s.as("admin", "ann") + "/console/node?path="
	s.get(node+"/d", 200, `"name":"49"`, `!"name":"50"`, `"more":true`)
	s.get(node+"/d&after=49", 200, `!"name":"49"`, `"name":"50"`, `"name":"59"`, `"more":false`)
	s.get(node+"/d/00", 200, "ff 61")
	s.get(node+"/big", 200, `"size":100003`, `"cut":true`, "!xend")
	s.get(node+"/absent", 404)
	s.get(node+"relative", 400)
}
