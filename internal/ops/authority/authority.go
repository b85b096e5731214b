// Package authority is a cell's certificate authority: a directory that stays
// on an operator's machine.
//
//	authority/   the authority's key, and what it gives every holder
//	NAME/        one holder's credentials, to be copied to where it runs
package authority

import (
	"cmp"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tallowmere/bastion/internal/address"
	"github.com/tallowmere/bastion/internal/net/trust"
)

const (
	// DefaultLifetime is how long a holder's certificate lasts, unless one is asked for.
	DefaultLifetime = 365 * 24 * time.Hour

	authorityLifetime = 10 * DefaultLifetime
	home              = "authority"
	// seedFile holds the ticket secret that does not expire, from which each
	// server's is derived. It never leaves the authority's directory.
	seedFile = "ticket.seed"
)

// An Authority issues and revokes the certificates of one cell.
type Authority struct {
	dir  string
	pair tls.Certificate
}

// Create makes an authority in dir, which must not have one.
func Create(dir, cell string) (*Authority, error) {
	if _, err := trust.NewIdentity(cell, "admin", home); err != nil {
		return nil, err
	}
	own := filepath.Join(dir, home)
	if err := os.MkdirAll(own, 0o700); err != nil {
		return nil, err
	}
	unlock, err := lock(dir)
	if err != nil {
		return nil, err
	}
	defer unlock()
	if _, err := os.Stat(filepath.Join(own, trust.KeyFile)); err == nil {
		return nil, fmt.Errorf("%s has an authority already; use 'bastion certs issue', or another directory", dir)
	}
	template := &x509.Certificate{
		Subject:  pkix.Name{Organization: []string{cell}, CommonName: "Bastion authority " + rand.Text()[:8]},
		NotAfter: time.Now().Add(authorityLifetime),
		KeyUsage: x509.KeyUsageCertSign, IsCA: true, MaxPathLenZero: true,
	}
	cert, key, err := sign(template, nil)
	if err != nil {
		return nil, err
	}
	err = write(own,
		file{trust.CertificateFile, cert}, file{trust.AuthorityFile, cert}, file{trust.RevokedFile, nil}, file{seedFile, newTicketSeed()},
		file{trust.KeyFile, key}, // last, so that an interrupted Create can be repeated
	)
	if err != nil {
		return nil, err
	}
	return Open(dir)
}

// Open finds the authority that Create made in dir.
func Open(dir string) (*Authority, error) {
	a := &Authority{dir: dir}
	pair, err := tls.LoadX509KeyPair(a.own(trust.CertificateFile), a.own(trust.KeyFile))
	if err != nil || len(pair.Leaf.Subject.Organization) != 1 {
		return nil, errors.Join(fmt.Errorf("%s has no authority; 'bastion certs init' makes one", dir), err)
	}
	a.pair = pair
	return a, nil
}

func (a *Authority) own(name string) string { return filepath.Join(a.dir, home, name) }

// Cell returns the name of the cell in its certificates.
func (a *Authority) Cell() string { return a.pair.Leaf.Subject.Organization[0] }

// Dir returns the directory of a holder's credentials.
func (a *Authority) Dir(name string) string { return filepath.Join(a.dir, name) }

// A Request asks for a certificate. A Role or Hosts left empty are those of the
// name's latest certificate, unless that is revoked. Failing that the role is "client".
type Request struct {
	Role, Name string
	// Hosts are a server's names and IP addresses. Only callers of its HTTP port look at them.
	Hosts    []string
	Lifetime time.Duration
}

// Issue writes a holder's credentials, with a new key. A certificate that it
// had stays good until it expires or is revoked.
func (a *Authority) Issue(r Request) (Issued, error) {
	if err := r.parseHosts(); err != nil {
		return Issued{}, err
	}
	unlock, err := lock(a.dir)
	if err != nil {
		return Issued{}, err
	}
	defer unlock()
	revoked, err := a.revoked()
	if err != nil {
		return Issued{}, err
	}
	if latest, ok := a.latest(r.Name); ok && !revoked.Has(latest.Serial) { // mutant:revocation-Issue
		r.inherit(latest)
	}
	id, err := trust.NewIdentity(a.Cell(), cmp.Or(r.Role, "client"), r.Name)
	if err != nil {
		return Issued{}, err
	}
	if err := a.checkName(id); err != nil {
		return Issued{}, err
	}
	cert, key, err := sign(template(id, r), &a.pair)
	if err != nil {
		return Issued{}, err
	}
	issued, err := a.record(cert)
	if err != nil {
		return Issued{}, err
	}
	// The key's file has the certificate too, so that an interruption between the two leaves a pair that matches.
	pair := []file{{trust.KeyFile, append(key, cert...)}, {trust.CertificateFile, cert}}
	return issued, errors.Join(a.shareLists(id.Name), a.shareSecret(issued), write(a.Dir(id.Name), pair...))
}

// latest describes the certificate in a holder's directory, if it has one.
func (a *Authority) latest(name string) (Issued, bool) {
	text, err := os.ReadFile(filepath.Join(a.Dir(name), trust.CertificateFile))
	if err != nil {
		return Issued{}, false
	}
	issued, err := describe(text)
	return issued, err == nil
}

// parseHosts leaves each in the form that a caller would match.
func (r *Request) parseHosts() error {
	var hosts []string
	for _, text := range address.Split(strings.Join(r.Hosts, ",")) {
		domain := strings.TrimPrefix(text, "*.")
		host, err := address.ParseHost(domain)
		if err != nil {
			return err
		}
		host, _, _ = strings.Cut(host, "%") // a certificate cannot name an interface
		hosts = append(hosts, strings.TrimSuffix(text, domain)+strings.TrimSuffix(host, "."))
	}
	r.Hosts = hosts
	return nil
}

func (r *Request) inherit(before Issued) {
	r.Role = cmp.Or(r.Role, strings.ToLower(before.Role.String()))
	if len(r.Hosts) == 0 {
		r.Hosts = before.hosts
	}
}

func template(id trust.Identity, r Request) *x509.Certificate {
	t := &x509.Certificate{
		Subject: pkix.Name{CommonName: id.Name}, URIs: []*url.URL{id.URI()},
		NotAfter: time.Now().Add(r.Lifetime),
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if !id.IsServer() {
		return t
	}
	t.ExtKeyUsage = append(t.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	hosts := append([]string{"localhost", "127.0.0.1"}, r.Hosts...)
	slices.Sort(hosts)
	for _, host := range slices.Compact(hosts) {
		if ip := net.ParseIP(host); ip != nil {
			t.IPAddresses = append(t.IPAddresses, ip)
		} else {
			t.DNSNames = append(t.DNSNames, host)
		}
	}
	return t
}

// sign makes a key and its certificate, in PEM. With no signer it signs itself.
func sign(template *x509.Certificate, signer *tls.Certificate) (certPEM, keyPEM []byte, err error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	if signer == nil {
		signer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	trust.SetIssued(template, time.Now())
	template.BasicConstraintsValid = true
	cert, err := x509.CreateCertificate(rand.Reader, template, signer.Leaf, key.Public(), signer.PrivateKey)
	if err != nil {
		return nil, nil, err
	}
	private, err := x509.MarshalPKCS8PrivateKey(key)
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private}), err
}

func newTicketSeed() []byte { return []byte(rand.Text() + rand.Text() + "\n") }
