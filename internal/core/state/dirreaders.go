package state

import "github.com/cespare/xxhash/v2"

// dirReaders remembers the ACL name for reading some directories, because every write records that of each directory above it.
// Unlike the rest of the tree it is written by lookups, so shards must not use it. The zero dirReaders is empty.
type dirReaders [1024]dirReadersSlot

type dirReadersSlot struct {
	readers string
	seal    seal // one that is altered is only a miss (S5)
	pathLen uint8
	path    [44]byte // a longer one is not remembered
}

func (c *dirReaders) slot(dir string) *dirReadersSlot {
	return &c[xxhash.Sum64String(dir)%uint64(len(c))]
}

func (s *dirReadersSlot) computeSeal(dir string) seal {
	return sealOf(derivedChecksum.text(dir).text(s.readers).end())
}

// readersOf takes the path of a directory that exists.
func (t *tree) readersOf(dir string) string {
	s := t.readers.slot(dir)
	fits := len(dir) <= len(s.path)
	hasDir := fits && int(s.pathLen) == len(dir) && string(s.path[:len(dir)]) == dir
	if hasDir && s.seal == s.computeSeal(dir) {
		return s.readers
	}
	var n node
	t.findInto(dir, &n)
	if fits && n.hasListing() {
		s.readers = n.acl.GetRead()
		s.pathLen = uint8(copy(s.path[:], dir))
		s.seal = s.computeSeal(dir)
	}
	return n.acl.GetRead()
}

// noteReplaced takes a change to the tree. Either node may be nil.
func (c *dirReaders) noteReplaced(path string, old, n *node) {
	if old == nil || !old.hasListing() {
		return
	}
	if !old.sameInstance(n) || old.aclGeneration != n.aclGeneration { // mutant:A1-dirReaders
		*c.slot(path) = dirReadersSlot{}
	}
}
