package zkimport

// A ZooKeeper has no identity, and many addresses. So each copy has an origin, with hashes of the address and the path that it came from.
// A node that still has its time of creation shows that an address is the source's. Where there is none, a copy is taken for another ZooKeeper's only if the source cannot have deleted it.

import (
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
)

// mark returns the part of an origin that stands for the tree's address.
func (t *Tree) mark() uint32 { return uint32(xxhash.Sum64String(t.servers))&addressBits | copiedBit }

// pathMark returns the part for one of its paths.
func (t *Tree) pathMark(fromRoot string) uint32 {
	return uint32(xxhash.Sum64String(path.Join("/", t.chroot, fromRoot))) & pathBits
}

func (e *existing) mark() uint32 { return e.zk.Origin & (addressBits | copiedBit) }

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

func (p *planner) originFor(t *Tree, n *node) uint32 {
	origin := p.marks[0] | t.pathMark(n.path)
	if n.path == "/" {
		origin |= rootBit
	}
	return origin
}

// mayBeFrom reports whether a node that the source lacks, though it has the parent, may be a copy of one that it had.
func (p *planner) mayBeFrom(t *Tree, at string) bool {
	old := p.nodes[at]
	if old.mark() == 0 || old.zk.Origin&pathBits != t.pathMark(strings.TrimPrefix(at, p.root)) {
		return false
	}
	if slices.Contains(p.marks, old.mark()) {
		return true
	}
	for ; at != p.root; at = path.Dir(at) {
		switch parent := p.source[path.Dir(at)]; {
		case parent.stat.Ctime == 0: // the roots of all ZooKeepers are alike
			wasMergedIn := old.zk.Origin&rootBit != 0 && p.nodes[p.root].mark() != 0
			return p.rootHasLostChild && !wasMergedIn
		case p.nodes[path.Dir(at)].isCopyOf(parent):
			return false // it would have that one's mark
		}
	}
	return t.mayBeRemade
}

// hasLostChild takes a node, and how many of its children are persistent. It errs only towards true.
func (n *node) hasLostChild(children int32) bool { return n.created() > children }

func (t *Tree) rootHasLostChild() bool {
	var children int32
	for _, n := range t.nodes[1:] {
		if path.Dir(n.path) == "/" {
			children++
		}
	}
	return t.nodes[0].hasLostChild(children)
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
		children := above.stat.NumChildren
		if at == "/" {
			children-- // ZooKeeper's own is not counted as created
		}
		if above.hasLostChild(children) {
			return true, nil
		}
	}
	return false, nil
}
