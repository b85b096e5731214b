// Package flat has a map for what comes and goes by the thousand each second.
//
// Go's own map never shrinks. After one rush, a few hundred entries lie spread over
// megabytes, and each use misses the processor's caches twice. Nor can it be prefetched.
package flat

import (
	"hash/maphash"

	"github.com/tallowmere/bastion/internal/prefetch"
)

const minSlots = 64

// Clients have a say in the keys, so the hash is seeded. Nothing that can be seen depends on the seed.
var seed = maphash.MakeSeed()

// A Map has each key in the first free slot from its hash onward. It is resized all at once, so it
// suits some hundred thousand entries at most. The zero Map is empty. Any number may read one that none writes.
type Map[K comparable, V any] struct {
	slots []slot[K, V] // a power of two, and at most half full
	len   int
	idle  int // deletions since it was last worth its size
}

type slot[K comparable, V any] struct {
	hash  uint32 // 0 if it is free
	key   K
	value V
}

func hashOf[K comparable](key K) uint32 { return max(uint32(maphash.Comparable(seed, key)), 1) }

func (m *Map[K, V]) wrap(i uint32) uint32 { return i & uint32(len(m.slots)-1) }

// find returns where a key is, or would be put. There must be slots.
func (m *Map[K, V]) find(hash uint32, key K) uint32 {
	for i := m.wrap(hash); ; i = m.wrap(i + 1) {
		if s := &m.slots[i]; s.hash == 0 || s.hash == hash && s.key == key {
			return i
		}
	}
}

// Len returns how many keys there are.
func (m *Map[K, V]) Len() int { return m.len }

// Get returns the value of a key, or the zero value.
func (m *Map[K, V]) Get(key K) (value V) {
	if m.len == 0 {
		return value
	}
	return m.slots[m.find(hashOf(key), key)].value
}

// Prefetch asks for a key's slot: see package prefetch.
func (m *Map[K, V]) Prefetch(key K) {
	if len(m.slots) > 0 {
		i := int(m.wrap(hashOf(key)))
		prefetch.Slice(m.slots[i:min(i+2, len(m.slots))])
	}
}

// Set gives a key a value.
func (m *Map[K, V]) Set(key K, value V) {
	if 2*m.len >= len(m.slots) {
		m.resize(max(2*len(m.slots), minSlots))
	}
	hash := hashOf(key)
	s := &m.slots[m.find(hash, key)]
	if s.hash == 0 {
		m.len++
	}
	*s = slot[K, V]{hash, key, value}
}

// Delete removes a key, if it is there.
func (m *Map[K, V]) Delete(key K) {
	if m.len == 0 {
		return
	}
	hole := m.find(hashOf(key), key)
	if m.slots[hole].hash == 0 {
		return
	}
	for i := m.wrap(hole + 1); m.slots[i].hash != 0; i = m.wrap(i + 1) {
		if hasPassedHole := m.wrap(i-m.slots[i].hash) >= m.wrap(i-hole); hasPassedHole {
			m.slots[hole] = m.slots[i]
			hole = i
		}
	}
	m.slots[hole] = slot[K, V]{}
	m.len--
	m.shrinkIfIdle()
}

// shrinkIfIdle waits until deletions have paid for it, since a map may fill and empty with each entry of the log.
func (m *Map[K, V]) shrinkIfIdle() {
	if 8*m.len >= len(m.slots) || len(m.slots) == minSlots {
		m.idle = 0
		return
	}
	m.idle++
	if m.idle > len(m.slots)/4 {
		m.resize(len(m.slots) / 2)
	}
}

func (m *Map[K, V]) resize(slots int) {
	old := m.slots
	m.slots = make([]slot[K, V], slots)
	m.idle = 0
	for _, s := range old {
		if s.hash != 0 {
			m.slots[m.find(s.hash, s.key)] = s
		}
	}
}
