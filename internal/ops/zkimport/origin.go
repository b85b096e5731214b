package zkimport

// A ZooKeeper has no identity, and many addresses. So each copy has an origin, with hashes of the address and the path that it came from.
// A node that still has its time of creation shows that an address is the source's. Where origins
// leave a doubt, as all do from below cell version 7, a node is kept only if the source cannot have deleted it.

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/go-zookeeper/zk"
)

// The parts of an origin. One that is zero is of no copy, or of one from below cell version 7.
const (
	copiedBit   = 1
	rootBit     = 2 // it was the root of its import
	addressBits = 0x0003_fffc
	pathBits    = 0xfffc_0000
	markBits    = addressBits | copiedBit
)

// mark returns the part of an origin that stands for the tree's address.
func (t *Tree) mark() uint32 { return uint32(xxhash.Sum64String(t.servers))&addressBits | copiedBit }

// pathMark returns the part for one of its paths.
func (t *Tree) pathMark(fromRoot string) uint32 {
	return uint32(xxhash.Sum64String(path.Join("/", t.chroot, fromRoot))) & pathBits
}

func (e *existing) mark() uint32 { return e.zk.Origin & markBits }

// marksOf returns the marks that copies of the source have, and first the one for new copies.
func (p *planner) marksOf(t *Tree) []uint32 {
	marks := map[uint32]bool{}
	for at, old := range p.nodes {
		if n := p.source[at]; old.isCopyOf(n) && n.stat.Ctime != 0 && old.mark() != 0 {
			marks[old.mark()] = true
		}
	}
	return append(slices.Sorted(maps.Keys(marks)), t.mark())
}

// originFor gives a new copy its parent's mark, and leaves an old one its own, or none. So one source's marks differ only at the root of an import.
func (p *planner) originFor(t *Tree, n *node) uint32 {
	at := path.Join(p.root, n.path)
	switch old := p.nodes[at]; {
	case old.isCopyOf(n) && old.mark() == 0:
		return 0
	case old.isCopyOf(n) && n.stat.Ctime != 0:
		return old.zk.Origin&^pathBits | t.pathMark(n.path)
	case at == p.root:
		return p.marks[0] | rootBit | t.pathMark(n.path)
	}
	inherited := p.originFor(t, p.source[path.Dir(at)]) & markBits
	return cmp.Or(inherited, p.marks[0]) | t.pathMark(n.path)
}

// mayBeFrom reports whether a node that the source lacks, though it has the parent, may be a copy of one that it had.
func (p *planner) mayBeFrom(t *Tree, at string) bool {
	old := p.nodes[at]
	hasOrigin := old.mark() != 0
	switch {
	case hasOrigin && old.zk.Origin&pathBits != t.pathMark(strings.TrimPrefix(at, p.root)):
		return false
	case slices.Contains(p.marks, old.mark()):
		return true
	}
	cameAlone := false // in a subtree, whose import saw no parent to take a mark from
	for ; at != p.root; at = path.Dir(at) {
		cameAlone = cameAlone || p.nodes[at].zk.Origin&rootBit != 0
		switch above, parent := p.nodes[path.Dir(at)], p.source[path.Dir(at)]; {
		case above.isCopyOf(parent) && above.mark() == 0:
			wasNumberedHere := wasIssued(at, above.zk.Created) && !wasIssued(at, parent.created())
			return parent.hasLostChild() && !wasNumberedHere
		case parent.stat.Ctime == 0: // the roots of all ZooKeepers are alike
			return hasOrigin && parent.hasLostChild()
		case cameAlone && parent.hasLostChild():
			return hasOrigin
		case above.isCopyOf(parent):
			return false // it would have that one's mark
		}
	}
	return hasOrigin && t.mayBeRemade
}

func (n *node) hasLostChild() bool {
	children := n.stat.NumChildren
	if n.stat.Ctime == 0 {
		children = max(children-1, 0) // ZooKeeper's own was never created
	}
	return n.created() != children
}

// mayBeRemade reports whether any node above the source's root has ever lost a child.
func (s *Source) mayBeRemade() (bool, error) {
	for at := s.root; at != "/"; {
		at = path.Dir(at)
		var above node
		err := s.ask(func() (err error) {
			_, above.stat, err = s.conn.Exists(at)
			return err
		})
		if errors.Is(err, zk.ErrNoAuth) {
			return true, nil
		}
		if err != nil {
			return false, fmt.Errorf("reading the ZooKeeper's %s: %w", at, err)
		}
		if above.hasLostChild() {
			return true, nil
		}
	}
	return false, nil
}
