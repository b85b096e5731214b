package lease

import (
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/prefetch"
)

// Prefetch asks for the leases of the sessions in some slots, and reads none of them.
func (t *Table) Prefetch(slots []int32) {
	for _, slot := range slots {
		prefetch.Object(t.leases.find(int(max(slot, 0))))
	}
}

// A Prefetcher is a state.Prefetcher that also loads sessions' leases, with their pendingAcks.
type Prefetcher struct {
	state.Prefetcher
	leases  []*Record
	touched int // or the compiler would leave the loads out
}

// AddLease notes a lease that will be needed, unless it is nil.
func (p *Prefetcher) AddLease(lease *Record) {
	if lease != nil {
		p.leases = append(p.leases, lease)
	}
}

// LoadLeases touches those that have been noted.
func (p *Prefetcher) LoadLeases() {
	for _, lease := range p.leases {
		p.touched += lease.touch()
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

// touch loads both ends of a record.
func (l *Record) touch() int { return int(l.sessionUntil) + cap(l.pendingAcks) }
