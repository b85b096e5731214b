package trust

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// The files in a directory of credentials. The last two may be absent.
const (
	AuthorityFile   = "ca.crt"     // the authorities to trust, in PEM
	CertificateFile = "tls.crt"    // the holder's certificate, and any intermediates
	KeyFile         = "tls.key"    // its private key, and perhaps the certificate again: see ownCertificate
	RevokedFile     = "revoked"    // a serial number at the start of each line: see revoked.go
	TicketFile      = "ticket.key" // a server's TicketSecret
)

// files are a directory's contents, by name.
type files map[string]string

// readFiles returns those that it could read, even with an error.
func readFiles(dir string) (f files, failure error) {
	f = files{}
	for _, name := range []string{AuthorityFile, CertificateFile, KeyFile, RevokedFile, TicketFile} {
		text, err := os.ReadFile(filepath.Join(dir, name))
		optional := name == RevokedFile || name == TicketFile
		if err != nil && !(optional && errors.Is(err, fs.ErrNotExist)) {
			failure = cmp.Or(failure, err)
		}
		f[name] = withoutBOMs(string(text))
	}
	return f, failure
}

// withoutBOMs removes the byte order marks that some editors add, also from the middle of files that were joined.
func withoutBOMs(text string) string { return strings.ReplaceAll(text, "\ufeff", "") }

// A bundle is one reading of a directory. What it trusts never changes.
type bundle struct {
	files       files
	self        Identity
	certificate tls.Certificate
	own         chain
	expires     time.Time // of the certificate, or of an authority above it if that is sooner
	authorities []*x509.Certificate
	pool        *x509.CertPool
	revoked     Revocations
	secret      TicketSecret // zero, and so expired, if there is no TicketFile
	secretID    secretID
}

func parseBundle(f files) (b *bundle, err error) {
	b = &bundle{files: f, pool: x509.NewCertPool()}
	if b.authorities, err = ParseCertificates(f[AuthorityFile]); err != nil {
		return nil, fmt.Errorf("%s: %w", AuthorityFile, err)
	}
	for _, authority := range b.authorities {
		b.pool.AddCert(authority)
	}
	if text := f[TicketFile]; text != "" {
		if b.secret, err = ParseTicketSecret(text); err != nil {
			return nil, fmt.Errorf("%s: %w", TicketFile, err)
		}
		b.secretID = b.secret.id()
	}
	if err := b.parseOwn(); err != nil {
		return nil, f.blame(err)
	}
	if b.revoked, err = b.parseRevoked(f[RevokedFile]); err != nil {
		return nil, fmt.Errorf("%s: %w", RevokedFile, err)
	}
	if _, err := b.admit(b.own); err != nil {
		return nil, f.blame(err)
	}
	return b, nil
}

func (b *bundle) parseRevoked(text string) (Revocations, error) {
	return parseRevoked(text, authorities{trusted: b.authorities, own: b.own, areSeveral: hasSeveralIssuers(b.authorities)})
}

// blame names the file that keeps the holder's certificate from being used.
func (f files) blame(err error) error {
	switch key := f[KeyFile]; {
	case strings.Contains(key, "ENCRYPTED PRIVATE KEY-"), strings.Contains(key, "Proc-Type: 4,ENCRYPTED"):
		return fmt.Errorf("%s is encrypted; give a key with no passphrase", KeyFile)
	case !strings.Contains(key, "PRIVATE KEY-"):
		return fmt.Errorf("%s holds no private key in PEM", KeyFile)
	}
	return fmt.Errorf("%s: %w", CertificateFile, err)
}

// alsoRevoking returns a bundle that heeds another RevokedFile too, or b itself if that adds nothing.
func (b *bundle) alsoRevoking(text string) *bundle {
	text = b.files[RevokedFile] + "\n" + text
	revoked, _ := b.parseRevoked(text) // a line that cannot be read must not hide the others
	if revoked.count() == b.revoked.count() {
		return b
	}
	next := *b
	next.files, next.revoked = maps.Clone(b.files), revoked
	next.files[RevokedFile] = text
	return &next
}

// ownCertificate returns the holder's certificate, in PEM. A renewal replaces two files, and may be cut short between them.
// So if the CertificateFile does not match the key, a certificate of the same holder in the KeyFile stands in for it.
func (f files) ownCertificate() string {
	given, key := f[CertificateFile], f[KeyFile]
	if _, err := tls.X509KeyPair([]byte(given), []byte(key)); err == nil {
		return given
	}
	certs, err := ParseCertificates(given)
	spare, spareErr := tls.X509KeyPair([]byte(key), []byte(key))
	if err != nil || spareErr != nil {
		return given
	}
	holder, err := IdentityOf(certs[0])
	spareHolder, spareErr := IdentityOf(spare.Leaf)
	if err != nil || spareErr != nil || holder != spareHolder {
		return given
	}
	var text []byte
	for _, der := range spare.Certificate {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})...)
	}
	return string(text)
}

// parseOwn holds our own certificate to the rules that others will.
func (b *bundle) parseOwn() (err error) {
	own := b.files.ownCertificate()
	if b.certificate, err = tls.X509KeyPair([]byte(own), []byte(b.files[KeyFile])); err != nil {
		return err
	}
	if b.self, err = IdentityOf(b.certificate.Leaf); err != nil {
		return err
	}
	shown, err := ParseCertificates(own)
	if err != nil {
		return err
	}
	chain, err := b.verify(shown, x509.ExtKeyUsageClientAuth)
	if err == nil {
		b.own = chain
		b.expires = expiry(chain)
	}
	if err == nil && b.self.IsServer() {
		err = b.checkCanServe(shown)
	}
	return err
}

// ParseCertificates reads one or more certificates in PEM.
func ParseCertificates(text string) (certs []*x509.Certificate, err error) {
	for block, rest := pem.Decode([]byte(text)); block != nil; block, rest = pem.Decode(rest) {
		if block.Type != "CERTIFICATE" {
			continue
		}
		cert, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, err
		}
		certs = append(certs, cert)
	}
	if len(certs) == 0 {
		return nil, errors.New("it holds no certificate in PEM")
	}
	return certs, nil
}

// A chain leads from a certificate to an authority, by signatures that have been checked.
type chain = []*x509.Certificate

// verify checks the signatures on the certificates that were shown.
func (b *bundle) verify(shown []*x509.Certificate, use x509.ExtKeyUsage) (chain, error) {
	intermediates := x509.NewCertPool()
	for _, cert := range shown[1:] {
		intermediates.AddCert(cert)
	}
	chains, err := shown[0].Verify(x509.VerifyOptions{Roots: b.pool, Intermediates: intermediates, KeyUsages: []x509.ExtKeyUsage{use}})
	if err != nil {
		return nil, err
	}
	return chains[0], nil
}

// admit applies every rule but signatures: a new connection must pass it.
func (b *bundle) admit(c chain) (Identity, error) {
	id, err := IdentityOf(c[0])
	switch {
	case err != nil:
		return id, err
	case id.Cell != b.self.Cell:
		return id, fmt.Errorf("%v is not of cell %s", id, b.self.Cell)
	}
	if err := b.checkValid(c, time.Now()); err != nil {
		return id, fmt.Errorf("%v: %w", id, err)
	}
	return id, nil
}

// checkValid applies the rules whose answer can change: a connection must go on passing it.
func (b *bundle) checkValid(c chain, now time.Time) error {
	switch {
	case now.After(expiry(c)):
		return errors.New("the certificate has expired")
	case !slices.ContainsFunc(b.authorities, c[len(c)-1].Equal):
		return errors.New("the certificate's authority is no longer trusted")
	}
	return b.revoked.check(c, b.own)
}

func expiry(c chain) time.Time {
	return slices.MinFunc(c, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter
}

// config is what both ends have in common. journal/tls.md has the cost of each choice.
func (b *bundle) config() *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{b.certificate},
		DynamicRecordSizingDisabled: true, // a frame is of no use until all of it has come
	}
}
