package master

import (
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// A prefetcher brings what a batch will need into the processor's caches. Nothing depends on it but speed.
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
