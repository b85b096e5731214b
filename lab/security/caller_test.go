package security

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"net/http"
	"net/url"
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

// A caller shows what certificate it likes, and trusts anybody. It uses none of
// the checks that Bastion's own programs make on themselves.
type caller struct {
	name string
	tls  *tls.Config // nil in the clear
}

func pairIn(dir string) tls.Certificate {
	return must(tls.LoadX509KeyPair(filepath.Join(dir, trust.CertificateFile), filepath.Join(dir, trust.KeyFile)))
}

func showing(name string, pair tls.Certificate) caller {
	return caller{name, &tls.Config{
		InsecureSkipVerify:   true,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &pair, nil },
	}}
}

// holder has the credentials that the cell's authority has issued in that name.
func holder(name string) caller { return showing(name, pairIn(ca.Dir(name))) }

// newHolder makes the name unique.
func newHolder(role, name string) caller {
	name += "-" + rand.Text()[:6]
	must(ca.Issue(authority.Request{Role: role, Name: name, Lifetime: time.Hour}))
	return holder(name)
}

// forge signs a certificate for any use, with any URIs.
func forge(signer tls.Certificate, life time.Duration, uris ...string) tls.Certificate {
	template := &x509.Certificate{
		NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(life),
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth},
	}
	for _, uri := range uris {
		template.URIs = append(template.URIs, must(url.Parse(uri)))
	}
	key := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	der := must(x509.CreateCertificate(rand.Reader, template, signer.Leaf, key.Public(), signer.PrivateKey))
	return tls.Certificate{Certificate: [][]byte{der, signer.Certificate[0]}, PrivateKey: key}
}

func uri(role, name string) string { return "bastion://" + cellName + "/" + role + "/" + name }

func (c caller) dial(ctx context.Context, addr string) (net.Conn, error) {
	if c.tls == nil {
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}
	return (&tls.Dialer{Config: c.tls}).DialContext(ctx, "tcp", addr)
}

// greet returns a connection to a port for frames, which the end of the test closes.
func (c caller) greet(t testing.TB, addr string, hello *pb.Hello) (net.Conn, error) {
	hello.Cell = cellName
	nc, _, err := wire.Dial(within(t), c.dial, addr, hello)
	if err == nil {
		t.Cleanup(func() { nc.Close() })
		nc.SetDeadline(time.Now().Add(waitLimit))
	}
	return nc, err
}

// client is the real library, kept at one server.
func (c caller) client(t testing.TB, server devcell.Process) *bastion.Client {
	client := must(bastion.Dial(within(t), server.Addr, bastion.WithPlacement(bastion.Pinned), bastion.WithCredentials(must(bastion.LoadCredentials(ca.Dir(c.name))))))
	t.Cleanup(func() { client.Close() })
	return client
}

func (c caller) web(t testing.TB, server devcell.Process) (client *http.Client, base string) {
	client = &http.Client{Timeout: waitLimit, Transport: &http.Transport{TLSClientConfig: c.tls.Clone(), ForceAttemptHTTP2: true}}
	t.Cleanup(client.CloseIdleConnections)
	if c.tls == nil {
		return client, "http://" + server.HTTP
	}
	return client, "https://" + server.HTTP
}

// request returns status 0 if the connection was refused. A body is JSON.
func (c caller) request(t testing.TB, server devcell.Process, method, path, body string, header ...string) (status int, answer string) {
	client, base := c.web(t, server)
	r := must(http.NewRequestWithContext(t.Context(), method, base+path, strings.NewReader(body)))
	r.Header.Set("Content-Type", "application/json")
	for i := 0; i < len(header); i += 2 {
		r.Header.Set(header[i], header[i+1])
	}
	response, err := client.Do(r)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(text)
}
