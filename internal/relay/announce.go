package relay

import (
	"maps"
	"slices"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// A Listing is how a proxy that stands alone appears in the cell's roster.
type Listing struct {
	Addr       string
	Hidden     bool // no client is to be sent to it, or away from it
	MaxClients int
}

// self is what the relay tells the replicas. A replica's own has no Listing, and tells nothing.
type self struct {
	Listing
	draining bool

	announced  string // the state
	announceAt clock.Instant
}

// List starts to announce the proxy to the replicas.
func (r *Relay) List(l Listing) { r.self.Listing = l }

func (r *Relay) isEmbedded() bool { return r.self.Addr == "" }

func (r *Relay) state() string {
	switch self := &r.self; {
	case self.draining:
		return pb.ProxyDraining
	case r.master == "":
		return pb.ProxyAdrift
	case self.Hidden:
		return pb.ProxyHidden
	case len(r.clients) >= self.MaxClients:
		return pb.ProxyFull
	}
	return pb.ProxyReady
}

func (r *Relay) announce() {
	self, state := &r.self, r.state()
	if self.Addr == "" || r.now < self.announceAt && state == self.announced {
		return
	}
	self.announced, self.announceAt = state, r.now.Add(pb.AnnounceEvery)
	news := &pb.Uplink{Proxy: &pb.ProxyStatus{Addr: self.Addr, State: state, Clients: uint32(len(r.clients)), Via: r.reach.via}}
	for _, name := range slices.Sorted(maps.Keys(r.cell.reports)) {
		r.out.ToReplica(name, news)
	}
}
