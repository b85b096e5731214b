package relay

import (
	"iter"
	"slices"
)

// inlineKeys is about as many names as a usual client caches.
const inlineKeys = 12

// A smallMap keeps its first few entries in its own memory, so that they are fetched with
// the client that has it. A map's are three fetches further. The zero smallMap is empty.
type smallMap[V any] struct {
	inline int // how many of keys and values are in use
	more   map[uint64]V
	keys   [inlineKeys]uint64
	values [inlineKeys]V
}

func (m *smallMap[V]) len() int { return m.inline + len(m.more) }

func (m *smallMap[V]) get(key uint64) (value V, ok bool) {
	if i := slices.Index(m.keys[:m.inline], key); i >= 0 {
		return m.values[i], true
	}
	value, ok = m.more[key]
	return value, ok
}

func (m *smallMap[V]) set(key uint64, value V) {
	if i := slices.Index(m.keys[:m.inline], key); i >= 0 {
		m.values[i] = value
		return
	}
	if m.inline < inlineKeys {
		m.remove(key)
		m.keys[m.inline] = key
		m.values[m.inline] = value
		m.inline++
		return
	}
	if m.more == nil {
		m.more = map[uint64]V{}
	}
	m.more[key] = value
}

func (m *smallMap[V]) remove(key uint64) {
	i := slices.Index(m.keys[:m.inline], key)
	if i < 0 {
		delete(m.more, key)
		if len(m.more) == 0 {
			m.more = nil // a map never shrinks
		}
		return
	}
	m.inline--
	m.keys[i] = m.keys[m.inline]
	m.values[i] = m.values[m.inline]
	clear(m.values[m.inline : m.inline+1])
}

// all yields the entries in any order. The one that has just been yielded may be removed, and no other may be set.
func (m *smallMap[V]) all() iter.Seq2[uint64, V] {
	return func(yield func(uint64, V) bool) {
		for i := m.inline - 1; i >= 0; i-- {
			if !yield(m.keys[i], m.values[i]) {
				return
			}
		}
		for key, value := range m.more {
			if !yield(key, value) {
				return
			}
		}
	}
}

func (m *smallMap[V]) sortedKeys() (keys []uint64) {
	for key := range m.all() {
		keys = append(keys, key)
	}
	slices.Sort(keys)
	return keys
}
