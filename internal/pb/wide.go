package pb

import (
	"slices"

	"github.com/cespare/xxhash/v2"
)

// ReaderKey stands for a principal in Wide.Readers. If two collide, one is only told too much.
func ReaderKey(principal string) uint64 { return xxhash.Sum64String(principal) }

// MayTell reports whether a principal's sessions are to be told of the invalidation of a name (A2).
func (w *Wide) MayTell(p *Principal) bool {
	if !w.Restricted || p.GetRole() == Principal_ADMIN {
		return true
	}
	_, isReader := slices.BinarySearch(w.Readers, ReaderKey(p.GetName()))
	return isReader
}
