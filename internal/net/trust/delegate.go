package trust

// A server may let callers that have no certificate act as one client. That client is named by its certificate, and not by
// a bare name, so that its role comes from the cell's authority, and so that revocation and expiry end it as they do any other.

import (
	"crypto/x509"
	"fmt"
	"os"
	"sync/atomic"

	"github.com/tallowmere/bastion/internal/pb"
)

// A Delegate is a client as whom a server lets others act.
type Delegate struct {
	server *Credentials
	file   string
	self   atomic.Pointer[Identity] // nil until Check has first succeeded
}

// NewDelegate names the file of a client's certificate, and needs no key. Only Check reads
// the file, so that nothing which becomes of it can keep a server from starting.
func (c *Credentials) NewDelegate(file string) (*Delegate, error) {
	file, err := AbsolutePath(file)
	if err != nil {
		return nil, err
	}
	return &Delegate{server: c, file: file}, nil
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

// Principal returns who it is, once Check has succeeded. That never changes.
func (d *Delegate) Principal() *pb.Principal { return d.self.Load().Principal() }

// Check reads the file, and says why the server would not now admit that certificate's holder.
func (d *Delegate) Check() error {
	shown, id, err := readHolder(d.file)
	switch {
	case err != nil:
		return err
	case id.Role != pb.Principal_CLIENT:
		return fmt.Errorf("%s is the certificate of %v; callers that prove nothing may act only as a client, so issue one with --role client", d.file, id)
	case id.Cell != d.server.self.Cell:
		return fmt.Errorf("%s is the certificate of %v, which is not of cell %s", d.file, id, d.server.self.Cell)
	}
	b, _ := d.server.current()
	verified, err := b.verify(shown, x509.ExtKeyUsageClientAuth)
	if err == nil {
		_, err = b.admit(verified)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", d.file, err)
	}
	d.self.CompareAndSwap(nil, &id)
	if self := *d.self.Load(); id != self {
		return fmt.Errorf("%s now names %v, not %v; that takes a restart", d.file, id, self)
	}
	return nil
}
