package proxy

// The master takes nothing as an administrator's that comes by a link made with a proxy's
// certificate (master/admin.go). So such a proxy sends administrators to the replicas.

import (
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

const adminAdvice = "a proxy serves no administrator; connect to a replica, or use a client's certificate"

var (
	// errAdminAtPort has the code on which a client of any release tries the replicas that the Welcome names.
	errAdminAtPort = pb.Errorf(pb.Code_OVERLOADED, adminAdvice)
	// errAdminInProcess is final, since the gateway has nowhere else to go.
	errAdminInProcess = pb.Errorf(pb.Code_PERMISSION, adminAdvice)
)

// refusesRole reports whether the caller is an administrator whom this proxy cannot carry.
// With credentials only the process itself is anonymous, and it asks only for status.
func (p *Proxy) refusesRole(hello *pb.Hello) bool {
	return p.creds.IsProxy() && hello.Principal.GetRole() == pb.Principal_ADMIN && hello.Principal != wire.Anonymous
}

// inProcess is the proxy as the HTTP port of its own process sees it.
type inProcess struct{ *Proxy }

func (p inProcess) Welcome(hello *pb.Hello) *pb.Welcome {
	if p.refusesRole(hello) {
		return &pb.Welcome{Error: errAdminInProcess}
	}
	return p.Proxy.Welcome(hello)
}
