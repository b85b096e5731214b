package master

import (
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// A prefetcher brings what a batch will need into the processor's caches: the sessions and names
// in the state, and the sessions' leases with their pendingAcks. Nothing depends on it but speed.
type prefetcher struct {
	state    *state.State
	sessions *sessionTable

	lookups state.Prefetcher
	writes  state.WritePrefetcher
	touched int // or the compiler would leave the loads out
}

// uplink prefetches for all of a batch but its KeepAlives.
func (p *prefetcher) uplink(up *pb.Uplink) {
	for _, acks := range up.Acks {
		p.lookups.Sessions(acks.Sessions...)
	}
	for _, a := range up.Locations {
		p.lookups.Sessions(a.Session)
	}
	for _, call := range up.Calls {
		p.lookups.Sessions(call.Session)
		switch r := call.Request.GetRead(); {
		case r == nil:
			p.writes.Add(call.Session, call.Request.GetChange())
		case !isFirst(r):
			p.lookups.Names(r.Name)
		}
	}
	p.load()
	p.writes.Prefetch(p.state)
}

// keepAlives is called for each of a batch's in turn. They may be a whole
// proxy's, which is more than the caches hold, so it goes a part at a time.
func (p *prefetcher) keepAlives(tokens []uint64, next int) {
	const part = state.PrefetchBatch
	if next%part == 0 {
		p.lookups.Sessions(tokens[next:min(next+part, len(tokens))]...)
		p.load()
	}
}

// load touches what has been noted.
func (p *prefetcher) load() {
	leases := &p.sessions.leases
	slots := p.lookups.Prefetch(p.state)
	for _, slot := range slots {
		p.touched += int(leases.at(int(slot)).stamp)
	}
	for _, slot := range slots {
		if acks := leases.at(int(slot)).pendingAcks; len(acks) > 0 {
			p.touched += acks[0].at
		}
	}
	for _, slot := range slots {
		if acks := leases.at(int(slot)).pendingAcks; len(acks) > 0 && !acks[0].settled() {
			p.touched++
		}
	}
}
