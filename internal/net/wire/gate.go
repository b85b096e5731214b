package wire

import (
	"net"
	"strings"

	"github.com/tallowmere/bastion/internal/budget"
	"github.com/tallowmere/bastion/internal/net/fair"
	"github.com/tallowmere/bastion/internal/pb"
)

// A Gate bounds what a process holds for its callers, at all its ports together (P11).
// Each kind of caller has a budget of its own, so that no kind can keep out another.
type Gate struct {
	// Strangers have yet to prove who they are, and share by address. A connection is a
	// stranger's from when it is accepted until it is admitted as one of the others.
	Strangers Budget
	// Clients, administrators' sessions among them, share by principal.
	Clients Budget
	// Servers are peers, proxies and administrators' commands. They share by role, and then by name.
	Servers Budget

	sizes       budget.Server
	largeHellos *fair.CPUScheduler
}

// A Budget is what one kind of caller may hold.
type Budget struct {
	Connections *fair.EvictingPool
	Memory      *fair.EvictingPool // in bytes, beyond what any idle connection takes
}

// NewGate returns a Gate with no callers, and with the largest budgets. It follows changes to the limit on descriptors.
func NewGate() *Gate { return NewGateWithin(budget.Server{}) }

// NewGateWithin is NewGate with the given budgets.
func NewGateWithin(b budget.Server) *Gate {
	g := &Gate{sizes: b, largeHellos: fair.NewCPUScheduler(1)}
	g.Clients = Budget{fair.NewEvictingPool(g.MaxClients), fair.NewEvictingPool(func() int { return g.sizesNow().ClientBuffers() })}
	g.Servers = Budget{fair.NewEvictingPool(maxServers), fair.NewEvictingPool(fair.Fixed(b.ServerBuffers()))}
	g.Strangers = Budget{fair.NewEvictingPool(g.maxStrangers), fair.NewEvictingPool(func() int { return g.sizesNow().StrangerBuffers() })}
	return g
}

func (g *Gate) sizesNow() budget.Server { return g.sizes.Beside(g.Clients.Connections.Held()) }

// MaxClients returns how many connections of clients this process has descriptors and memory for.
func (g *Gate) MaxClients() int {
	limit, reserve := descriptors()
	return min(limit-reserve, g.sizes.Clients())
}

func maxServers() int {
	_, reserve := descriptors()
	return reserve / 4
}

// maxStrangers lends strangers the descriptors that clients are not using.
func (g *Gate) maxStrangers() int {
	limit, reserve := descriptors()
	clients := g.Clients.Connections.Usage()
	return min(g.sizes.Beside(clients.Held).Strangers(), reserve/8+max(limit-reserve-clients.Held, 0))
}

// Listener makes strangers of l's callers. Put TLS outside it.
func (g *Gate) Listener(l net.Listener) net.Listener {
	return fair.Listener(socketListener{descriptorLimitListener{l}}, g.Strangers.Connections)
}

// Admit makes a stranger's connection that of whoever its hello names, or returns the
// refusal. A connection from within the process has no descriptor, and needs no place.
func (g *Gate) Admit(nc net.Conn, hello *pb.Hello) *pb.Error {
	budget, kind := g.Servers, "servers and administrators' commands"
	if hello.Role == pb.Hello_CLIENT {
		budget, kind = g.Clients, "clients"
	}
	if c := fair.ConnOf(nc); c == nil || c.Admit(budget.Connections, OwnerOf(nc, hello)) {
		return nil
	}
	return pb.Errorf(pb.Code_OVERLOADED, "this server is full at %d connections of %s, and %s has its share of them; use another",
		budget.Connections.Usage().Capacity, kind, hello.Principal.Name)
}

// OwnerOf returns in whose name a caller holds its share. Anonymous callers are told apart by address.
func OwnerOf(nc net.Conn, hello *pb.Hello) fair.Owner {
	var machine string
	if hello.Principal.Name == Anonymous.Name {
		machine = fair.Address(nc.RemoteAddr().String()).Member
	}
	if hello.Role == pb.Hello_CLIENT {
		return fair.Owner{Group: hello.Principal.Name, Member: machine}
	}
	return fair.Owner{Group: hello.Role.String(), Member: strings.TrimSpace(hello.Principal.Name + " " + machine)}
}

// A socketListener marks its connections before anything can wrap them.
type socketListener struct{ net.Listener }

func (l socketListener) Accept() (net.Conn, error) {
	nc, err := l.Listener.Accept()
	return WrapSocket(nc), err
}
