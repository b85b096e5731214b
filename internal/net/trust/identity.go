// Package trust decides who is at the other end of a TLS connection, from a
// directory of credentials that may change while the process runs.
// docs/security.md has the threat model.
package trust

import (
	"crypto/x509"
	"fmt"
	"net/url"
	"regexp"
	"strings"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

const scheme = "bastion"

var cellPattern = regexp.MustCompile(`^[\w-]+(\.[\w-]+)*$`)

// An Identity is what a certificate says of its holder, in one URI among its
// subject alternative names: bastion://CELL/ROLE/NAME.
type Identity struct {
	Cell string
	Role pb.Principal_Role
	Name string
}

// NewIdentity checks the parts of an identity. The role is in lower case.
func NewIdentity(cell, role, name string) (Identity, error) {
	number, known := pb.Principal_Role_value[strings.ToUpper(role)]
	switch {
	case !cellPattern.MatchString(cell):
		return Identity{}, fmt.Errorf("a certificate cannot name cell %q; use letters, digits, '-', '_' and '.'", cell)
	case !known || role != strings.ToLower(role):
		return Identity{}, fmt.Errorf("there is no role %q; choose client, admin, backup, proxy or replica", role)
	case !pb.IsCertifiable(name):
		return Identity{}, fmt.Errorf("a certificate cannot name %q; use up to 64 letters, digits, '-', '_', '.' and '@'", name)
	}
	return Identity{cell, pb.Principal_Role(number), name}, nil
}

// IdentityOf reads a certificate, and does not verify it.
func IdentityOf(cert *x509.Certificate) (Identity, error) {
	var ours []*url.URL
	for _, u := range cert.URIs {
		if u.Scheme == scheme {
			ours = append(ours, u)
		}
	}
	if len(ours) != 1 {
		return Identity{}, fmt.Errorf("the certificate of %q must have exactly one URI of the form bastion://CELL/ROLE/NAME", cert.Subject.CommonName)
	}
	role, name, _ := strings.Cut(strings.TrimPrefix(ours[0].Path, "/"), "/")
	return NewIdentity(ours[0].Host, role, name)
}

// URI returns the form that a certificate carries.
func (id Identity) URI() *url.URL {
	return &url.URL{Scheme: scheme, Host: id.Cell, Path: "/" + strings.ToLower(id.Role.String()) + "/" + id.Name}
}

func (id Identity) String() string { return id.URI().String() }

// Principal returns the identity as it is known within its cell.
func (id Identity) Principal() *pb.Principal { return &pb.Principal{Name: id.Name, Role: id.Role} }

// IsServer reports whether its holder may take connections.
func (id Identity) IsServer() bool {
	return id.Role.IsServer()
}

// SetIssued dates a certificate that is about to be signed. It is good from 1970, so that no machine refuses it
// because its own wall clock is behind: a master would stay in office meanwhile. The subject has the real date.
func SetIssued(template *x509.Certificate, at time.Time) {
	template.NotBefore, template.Subject.SerialNumber = time.Unix(0, 0), at.UTC().Format(time.RFC3339)
}

// issued returns when a certificate was made, whoever made it.
func issued(cert *x509.Certificate) time.Time {
	if at, err := time.Parse(time.RFC3339, cert.Subject.SerialNumber); err == nil {
		return at
	}
	return cert.NotBefore
}
