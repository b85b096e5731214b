package master

// Prefetching brings what a batch will need into the processor's caches. Nothing depends on it but speed.

import (
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// A prefetcher is the coordinator's.
type prefetcher struct {
	state   *state.State
	lookups state.Prefetcher
	writes  state.WritePrefetcher
}

// uplink prefetches for all of a batch that is not left to the shards.
func (p *prefetcher) uplink(up *pb.Uplink) {
	for _, a := range up.Locations {
		p.lookups.Sessions(a.Session)
	}
	for _, call := range up.Calls {
		if call.Request.GetRead() == nil {
			p.lookups.Sessions(call.Session)
			p.writes.Add(call.Session, call.Request.GetChange())
		}
	}
	p.lookups.Prefetch(p.state)
	p.writes.Prefetch(p.state)
}

// A leasePrefetcher is a shard's. It also loads sessions' leases, with their pendingAcks.
type leasePrefetcher struct {
	state.Prefetcher
	leases  []*sessionLease
	touched int // or the compiler would leave the loads out
}

// addLease notes a lease that will be needed, unless it is nil.
func (p *leasePrefetcher) addLease(lease *sessionLease) {
	if lease != nil {
		p.leases = append(p.leases, lease)
	}
}

// loadLeases touches those that have been noted.
func (p *leasePrefetcher) loadLeases() {
	for _, lease := range p.leases {
		p.touched += int(lease.sessionUntil) + cap(lease.pendingAcks)
	}
	for _, lease := range p.leases {
		if acks := lease.pendingAcks; len(acks) > 0 {
			p.touched += acks[0].at
		}
	}
	for _, lease := range p.leases {
		if acks := lease.pendingAcks; len(acks) > 0 && !acks[0].settled() {
			p.touched++
		}
	}
	p.leases = p.leases[:0]
}
