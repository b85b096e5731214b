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

// A Prefetcher is a state.Prefetcher that also loads sessions' leases.
type Prefetcher struct {
	state.Prefetcher
	leases  []*Record
	touched bool // or the compiler would leave the loads out
}

// AddLease notes a lease that will be needed.
func (p *Prefetcher) AddLease(lease *Record) { p.leases = append(p.leases, lease) }

// LoadLeases touches those that have been noted.
func (p *Prefetcher) LoadLeases() {
	for _, lease := range p.leases {
		p.touched = p.touched != lease.touch()
	}
	p.leases = p.leases[:0]
}

// touch loads both ends of a record, which need no lock.
func (l *Record) touch() bool { return l.listed != l.Expiring }
