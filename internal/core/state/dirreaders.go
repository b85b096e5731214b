package state

import "github.com/cespare/xxhash/v2"

// dirReaders remembers the ACL name for reading some directories, because every write records that of each directory above it.
// The zero dirReaders is empty.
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

func (s *dirReadersSlot) has(dir string) bool {
	return int(s.pathLen) == len(dir) && len(dir) <= len(s.path) && string(s.path[:len(dir)]) == dir && s.seal == s.computeSeal(dir)
}

// readersOf takes the path of a directory that exists. It writes nothing, so shards may call it.
func (t *tree) readersOf(dir string) string {
	if s := t.readers.slot(dir); s.has(dir) {
		return s.readers
	}
	var n node
	t.findInto(dir, &n)
	return n.acl.GetRead()
}

// rememberReadersOf is readersOf for an entry that is being applied.
func (t *tree) rememberReadersOf(dir string) string {
	s := t.readers.slot(dir)
	if s.has(dir) {
		return s.readers
	}
	var n node
	t.findInto(dir, &n)
	if len(dir) <= len(s.path) && n.hasListing() {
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
