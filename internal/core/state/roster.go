package state

import "hash/maphash"

// A roster has the hashes of another structure's keys, as a second opinion when that says that a key is absent (S5).
// It shares no memory with them. The hash is seeded, so that no client can choose an absent key that seems present.
type roster[K comparable] struct {
	seed   maphash.Seed
	hashes map[uint64]struct{}
}

func newRoster[K comparable]() roster[K] {
	return roster[K]{seed: maphash.MakeSeed(), hashes: map[uint64]struct{}{}}
}

func (r roster[K]) add(key K)    { r.hashes[maphash.Comparable(r.seed, key)] = struct{}{} }
func (r roster[K]) remove(key K) { delete(r.hashes, maphash.Comparable(r.seed, key)) }

func (r roster[K]) has(key K) bool {
	_, ok := r.hashes[maphash.Comparable(r.seed, key)]
	return ok
}
