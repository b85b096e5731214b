package trust_test

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"testing"

	"github.com/tallowmere/bastion/internal/net/trust"
)

// reissue replaces a holder's key, and signs its certificate again with a change, as another authority's tool might.
func (c cell) reissue(name string, key crypto.Signer, change func(*x509.Certificate)) {
	ca, err := tls.X509KeyPair([]byte(c.read("authority", trust.CertificateFile)), []byte(c.read("authority", trust.KeyFile)))
	must(c.t, err)
	certs, err := trust.ParseCertificates(c.read(name, trust.CertificateFile))
	must(c.t, err)
	change(certs[0])
	cert, err := x509.CreateCertificate(rand.Reader, certs[0], ca.Leaf, key.Public(), ca.PrivateKey)
	must(c.t, err)
	private, err := x509.MarshalPKCS8PrivateKey(key)
	must(c.t, err)
	c.write(name, trust.CertificateFile, string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert})))
	c.write(name, trust.KeyFile, string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private})))
}

func TestServerTakesNoCertificateThatItsCallersWouldRefuse(t *testing.T) {
	good, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	must(t, err)
	shortCurve, err := ecdsa.GenerateKey(elliptic.P224(), rand.Reader)
	must(t, err)
	shortRSA, err := rsa.GenerateKey(rand.Reader, 1024)
	must(t, err)
	same := func(*x509.Certificate) {}
	for name, test := range map[string]struct {
		key    crypto.Signer
		change func(*x509.Certificate)
		want   string
	}{
		"no usages at all":   {good, func(c *x509.Certificate) { c.KeyUsage, c.ExtKeyUsage = 0, nil }, ""},
		"a client's profile": {good, func(c *x509.Certificate) { c.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth} }, "serverAuth"},
		"it may not sign":    {good, func(c *x509.Certificate) { c.KeyUsage = x509.KeyUsageDataEncipherment }, "digitalSignature"},
		"a short curve":      {shortCurve, same, "256 for ECDSA"},
		"a short modulus":    {shortRSA, same, "2,048 bits"},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCell(t)
			c.load("replica", "r1")
			c.reissue("r1", test.key, test.change)
			if _, err := trust.Load(c.Dir("r1")); test.want == "" {
				must(t, err)
			} else {
				wantError(t, err, test.want)
			}
		})
	}
}
