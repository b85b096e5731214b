package trust

// A server may let callers that have no certificate act as one client. That client is named by its certificate, and not by
// a bare name, so that its role comes from the cell's authority, and so that revocation and expiry end it as they do any other.

import (
	"crypto/x509"
	"fmt"
	"os"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

// A Delegate is a client as whom a server lets others act.
type Delegate struct {
	server *Credentials
	file   string
	self   Identity
}

// LoadDelegate reads a client's certificate, and needs no key. One that has expired or is revoked loads, so that
// it cannot keep a server from starting, and fails Check.
func (c *Credentials) LoadDelegate(file string) (*Delegate, error) {
	file, err := AbsolutePath(file)
	if err != nil {
		return nil, err
	}
	shown, id, err := readHolder(file)
	if err != nil {
		return nil, err
	}
	b, _ := c.current()
	switch _, err = b.verify(shown, x509.ExtKeyUsageClientAuth); {
	case id.Role != pb.Principal_CLIENT:
		return nil, fmt.Errorf("%s is the certificate of %v; callers that prove nothing may act only as a client, so issue one with --role client", file, id)
	case id.Cell != c.self.Cell:
		return nil, fmt.Errorf("%s is the certificate of %v, which is not of cell %s", file, id, c.self.Cell)
	case err != nil && time.Now().Before(expiry(shown)):
		return nil, fmt.Errorf("%s: %w", file, err)
	}
	return &Delegate{server: c, file: file, self: id}, nil
}

func readHolder(file string) (shown []*x509.Certificate, id Identity, err error) {
	text, err := os.ReadFile(file)
	if err != nil {
		return nil, id, fmt.Errorf("%w; give the path of a client's %s", err, CertificateFile)
	}
	if shown, err = ParseCertificates(withoutBOMs(string(text))); err == nil {
		id, err = IdentityOf(shown[0])
	}
	if err != nil {
		return nil, id, fmt.Errorf("%s: %w", file, err)
	}
	return shown, id, nil
}

// Principal returns who it is. That never changes.
func (d *Delegate) Principal() *pb.Principal { return d.self.Principal() }

// Check reads the file again, and says why the server would not now admit that certificate's holder.
func (d *Delegate) Check() error {
	shown, id, err := readHolder(d.file)
	if err != nil {
		return err
	}
	if id != d.self {
		return fmt.Errorf("%s now names %v, not %v; that takes a restart", d.file, id, d.self)
	}
	b, _ := d.server.current()
	verified, err := b.verify(shown, x509.ExtKeyUsageClientAuth)
	if err == nil {
		_, err = b.admit(verified)
	}
	return err
}
