package relay

import (
	"slices"

	"github.com/tallowmere/bastion/internal/address"
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// A Registration is how a proxy that stands alone appears in the cell's list of proxies.
type Registration struct {
	Addr       string
	ListensAt  string // its IP address and port, if Addr has a host name
	Zone       string
	Hidden     bool // no client is to be sent to it, or away from it
	MaxClients int
	Run        uint64 // lets status show that it has restarted
}

// A registration is what a relay tells the replicas of itself, and when it last did.
// A replica's own relay has a zero Registration, and tells nothing.
type registration struct {
	Registration
	draining bool
	// Clients leave a proxy that they find slow. Until then none is sent to it, or they would come straight back.
	busyUntil clock.Instant

	announced  *pb.ProxyStatus // the latest; nil until there has been one
	announceAt clock.Instant
}

// isEmbedded reports whether the relay is a replica's own.
func (g *registration) isEmbedded() bool { return g.Addr == "" }

func (g *registration) state(now clock.Instant, clients int, hasMaster bool) string {
	switch {
	case g.draining:
		return pb.ProxyDraining
	case !hasMaster:
		return pb.ProxyNoMaster
	case g.Hidden:
		return pb.ProxyHidden
	case clients >= g.MaxClients:
		return pb.ProxyFull
	case now < g.busyUntil:
		return pb.ProxyBusy
	}
	return pb.ProxyReady
}

// takeAnnouncement returns what to tell the replicas, or nil if they have been told it lately.
func (g *registration) takeAnnouncement(now clock.Instant, clients int, hasMaster bool, via string) *pb.ProxyStatus {
	state := g.state(now, clients, hasMaster)
	if g.isEmbedded() || now < g.announceAt && state == g.announced.GetState() {
		return nil
	}
	g.announced = &pb.ProxyStatus{Addr: g.Addr, Zone: g.Zone, State: state, Clients: uint32(clients), Via: via, Run: g.Run, ListensAt: g.ListensAt}
	g.announceAt = now.Add(pb.AnnounceEvery)
	return g.announced
}

// Register starts to announce the proxy to the replicas.
func (r *Relay) Register(g Registration) { r.self.Registration = g }

func (r *Relay) announce() {
	if r.busy.isBusy(r.now) && r.clients.len() >= busyPart*busyAtLeast { // fewer make no storm
		r.self.busyUntil = r.now.Add(askAgain)
	}
	status := r.self.takeAnnouncement(r.now, r.clients.len(), r.CanServe(), r.connectivity.via)
	if status != nil {
		r.toReplicas(&pb.Uplink{Proxy: status})
	}
}

// Drain starts to send every client away.
func (r *Relay) Drain() {
	if !r.self.draining {
		r.self.draining = true
		r.balancer.passes = [flows]pass{anywhere: {unasked: r.clients.ids()}}
		r.announce()
	}
}

// IsExpected reports whether there is a master that lists this proxy, and has yet to say that it drains.
func (r *Relay) IsExpected() bool {
	isOwn := func(p *pb.ProxyStatus) bool { return p.Run == r.self.Run && p.State != pb.ProxyDraining }
	return !r.self.isEmbedded() && r.CanServe() && slices.ContainsFunc(r.cell.proxies, isOwn)
}

// Draining reports whether Drain has been called.
func (r *Relay) Draining() bool { return r.self.draining }

// Remaining returns how many clients are here, and how many Drain has yet to tell.
func (r *Relay) Remaining() (clients, untold int) {
	return r.clients.len(), len(r.balancer.passes[anywhere].unasked)
}

// FillWelcome fills in what a Welcome says of proxies, to a client of that zone or of none.
func (r *Relay) FillWelcome(w *pb.Welcome, zone string) { r.balancer.fillWelcome(w, zone, r.loads()) }

// SetClientZone records the zone that a client has named. One that no proxy could have is not kept (P11).
func (r *Relay) SetClientZone(id ClientID, zone string) {
	if len(zone) <= address.MaxZone {
		r.clients.byID[id].zone = zone
	}
}

// Peers returns up to so many other proxies, to ask whether they have a master.
func (r *Relay) Peers(most int) []string { return r.balancer.peers(r.loads(), most) }

func (r *Relay) loads() loads {
	return loads{
		self: r.self.Registration, draining: r.self.draining, hasMaster: r.uplink.master != "",
		clients: r.clients.len(), proxyList: r.cell.proxies,
	}
}
