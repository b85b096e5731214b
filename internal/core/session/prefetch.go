package session

import (
	"hash/maphash"

	"github.com/tallowmere/bastion/internal/prefetch"
)

// PrefetchHit asks for the memory that a hit comes to after so many steps, and reports whether it has more steps.
// It is for a caller that reads from thousands of sessions, and can so wait for many of them at once.
func (s *Session) PrefetchHit(name string, steps int) (more bool) {
	index := &s.reader.cache.byName
	if index.len == 0 {
		return false
	}
	hash, mask := maphash.String(indexSeed, name), uint64(len(index.slots)-1)
	i := hash & mask
	if steps == 0 {
		prefetch.Slice(index.slots[i:min(i+3, mask+1)])
		return true
	}
	for index.slots[i].entry != nil && index.slots[i].hash != hash {
		i = (i + 1) & mask
	}
	switch e := index.slots[i].entry; {
	case e == nil:
		return false
	case steps == 1:
		prefetch.Object(e)
	case steps == 2:
		prefetch.Object(e.answer)
	case e.answer != nil:
		prefetch.String(e.answer.Node.Data)
	}
	return steps < 3
}
