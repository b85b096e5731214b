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

// zkReadersSeal lets a ZooKeeper node's readers be checked (S5) without all of its own ACL, which can take kilobytes.
func zkReadersSeal(instance uint64, readers string) uint16 {
	return uint16(derivedChecksum.number(instance).text(readers).end())
}

// readersOf returns the briefReaders of a node, and whether there is one. It writes nothing, so shards may call it.
func (t *tree) readersOf(path string) (readers string, ok bool) {
	p := t.nodes.find(path)
	return t.readersIn(path, p), p != nil
}

// readersIn takes the item of a path, or nil.
func (t *tree) readersIn(path string, p packedNode) string {
	if p == nil {
		return ""
	}
	if p.extras().zkLen == 0 {
		var n node
		t.verify(path, t.nodes.unpack(p, &n))
		return n.acl.GetRead()
	}
	acl, err := t.nodes.aclIn(p)
	audience, own := aclInZnode(p.znode())
	readers := briefReaders(acl.GetRead(), audience, own, p.extras().aclGeneration)
	if err != nil || p.extras().readersSeal != zkReadersSeal(p.header().instance, readers) {
		t.corruption.report("the readers of %q are altered", path)
	}
	return readers
}

// rememberReadersOf is readersOf for a directory, and the planner.
func (t *tree) rememberReadersOf(dir string) string {
	if len(dir) > len(dirReadersSlot{}.path) {
		return t.readersIn(dir, t.nodes.find(dir))
	}
	s := t.readers.slot(dir)
	if s.has(dir) {
		return s.readers
	}
	p := t.nodes.find(dir)
	readers := t.readersIn(dir, p)
	if p != nil && (p.header().dir || p.extras().zkLen > 0) {
		s.readers = readers
		s.pathLen = uint8(copy(s.path[:], dir))
		s.seal = s.computeSeal(dir)
	}
	return readers
}

// hasSameReaders takes two nodes, of which either may be nil.
func (n *node) hasSameReaders(m *node) bool {
	return n.sameInstance(m) && n.aclGeneration == m.aclGeneration && n.zkACL() == m.zkACL()
}

// noteReplaced takes a change to the tree. Either node may be nil.
func (c *dirReaders) noteReplaced(path string, old, n *node) {
	if old == nil || !old.hasListing() {
		return
	}
	if !old.hasSameReaders(n) { // mutant:A1-dirReaders
		*c.slot(path) = dirReadersSlot{}
	}
}
