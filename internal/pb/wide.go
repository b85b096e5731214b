package pb

import (
	"hash/fnv"
	"slices"
)

// ReaderKey stands for a principal in Wide.Readers. If two collide, one is only told too much.
func ReaderKey(principal string) uint64 {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(principal)) // it never fails
	return hash.Sum64()
}

// MayTell reports whether a principal's sessions are to be told of the invalidation of a name (A2).
func (w *Wide) MayTell(p *Principal) bool {
	if !w.Restricted || p.GetRole() == Principal_ADMIN {
		return true
	}
	_, isReader := slices.BinarySearch(w.Readers, ReaderKey(p.GetName()))
	return isReader
}
