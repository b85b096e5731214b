package bastion

import "github.com/tallowmere/bastion/internal/net/trust"

// Credentials prove to a cell who a client is, and to the client that it has
// reached a server of that cell. Any number of Clients may share them.
type Credentials struct{ trust *trust.Credentials }

// LoadCredentials reads a directory that 'bastion certs issue' made, or any with
// ca.crt, tls.crt and tls.key. If the files are replaced later, each new
// connection uses the new ones, and sessions carry on.
func LoadCredentials(dir string) (*Credentials, error) {
	c, err := trust.Load(dir)
	if err != nil {
		return nil, err
	}
	return &Credentials{c}, nil
}

// WithCredentials puts every connection in mutual TLS. The client's principal is
// then the one that its certificate names.
//
// It gains a principal that cannot be forged, which is not a gain that we measured. It is
// off because it needs a certificate. Turn it on whenever the cell runs in TLS. A server
// then spends about 0.5 ms on a full handshake. See journal/tls.md.
func WithCredentials(c *Credentials) Option { return func(o *options) { o.credentials = c.trust } }
