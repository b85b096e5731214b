package lease

import (
	"github.com/tallowmere/bastion/internal/prefetch"
)

// Prefetch asks for the leases of the sessions in some slots, and reads none of them.
func (t *Table) Prefetch(slots []int32) {
	for _, slot := range slots {
		prefetch.Object(t.leases.at(int(max(slot, 0))))
	}
}
