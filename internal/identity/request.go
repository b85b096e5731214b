// Package identity says who made an HTTP or gRPC request. It stands apart from
// package trust so that the client library does without net/http.
package identity

import (
	"net/http"

	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/trust"
	"github.com/tallowmere/bastion/internal/wire"
)

// OfRequest returns the caller: wire.Anonymous in the clear, and over TLS
// whoever its verified certificate names, or nil if it has shown none.
func OfRequest(r *http.Request) *pb.Principal {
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
