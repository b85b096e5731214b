package caller

import (
	"errors"
	"net/http"

	"github.com/tallowmere/bastion/internal/net/trust"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

// ErrUnknown refuses a caller that has not said who it is.
var ErrUnknown = errors.New("show a client certificate from this cell's authority")

var errCrossSite = pb.Errorf(pb.Code_PERMISSION, "a page of another site may not call this one")

// PrincipalOf returns the caller: wire.Anonymous in the clear, and over TLS
// whoever its verified certificate names, or nil if it has shown none.
func PrincipalOf(r *http.Request) *pb.Principal {
	if r.TLS == nil {
		return wire.Anonymous
	}
	if len(r.TLS.VerifiedChains) == 0 {
		return nil
	}
	id, err := trust.IdentityOf(r.TLS.VerifiedChains[0][0])
	if err != nil {
		return nil
	}
	return id.Principal()
}

// Admit returns the caller in whose name a request may reach the cell's data.
// It fails with ErrUnknown, or with an error of kind PERMISSION.
func Admit(r *http.Request) (*pb.Principal, error) {
	principal := PrincipalOf(r)
	switch {
	case CrossSite(r):
		return nil, errCrossSite
	case principal == nil:
		return nil, ErrUnknown
	case principal.Role == pb.Principal_BACKUP:
		return nil, pb.ErrOnlyBackup
	case principal.Role != pb.Principal_CLIENT && principal.Role != pb.Principal_ADMIN:
		return nil, pb.ErrServerCertificate
	}
	return principal, nil
}

// CrossSite reports whether a browser made the request for a page from
// elsewhere. It shows its user's certificate all the same. Unlike
// http.CrossOriginProtection this refuses reads too, since whether a read
// succeeds tells the page that the file exists.
func CrossSite(r *http.Request) bool {
	if site := r.Header.Get("Sec-Fetch-Site"); site != "" {
		return site != "same-origin" && site != "none"
	}
	origin := r.Header.Get("Origin")
	return origin != "" && origin != "http://"+r.Host && origin != "https://"+r.Host
}
