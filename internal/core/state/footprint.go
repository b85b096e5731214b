package state

// What nodes are reckoned to take decides what an entry does, so all of this file is fixed for each cell version.

import "github.com/tallowmere/bastion/internal/name"

// CompactVersion is the first cell version that reckons with packed nodes, and saves interests in packed pages.
const CompactVersion = 4

// A reckoning is a cell version's way of counting bytes. Totals are kept
// by each of them, so that a cell whose version is raised has nothing to count again.
type reckoning int

const (
	looseReckoning reckoning = iota
	compactReckoning
	reckonings
)

func (m *cellMeta) reckoning() reckoning {
	if m.version < CompactVersion {
		return looseReckoning
	}
	return compactReckoning
}

const (
	inlineBytes   = 256 // contents up to this size are always in memory
	listExpansion = 16  // memory for each byte of a list, whose members are kept in a set

	looseOverhead = 256 // a node's fields, and its places in the tree

	// From CompactVersion, in memory:
	itemOverhead      = 160 // an item with all its extras, and its places in both indexes
	ephemeralOverhead = 48  // its place in its session's list, which has the path too
	stampsOverhead    = 16  // its times, as items are rounded
	// and on disk:
	recordOverhead   = 112 // a node's record, and that of its lock
	contentsOverhead = 32  // the record of contents that are not inline
)

// A Footprint is the bytes that nodes are reckoned to take at each replica.
type Footprint struct{ Disk, Memory int }

func (f *Footprint) add(g Footprint, sign int) {
	f.Disk += sign * g.Disk
	f.Memory += sign * g.Memory
}

// footprint counts the path twice: it may be in two keys on disk, and is in an item and the child index in memory.
func (n *node) footprint(path string, by reckoning) Footprint {
	if n == nil {
		return Footprint{}
	}
	names, size := 2*len(path)+len(n.acl.GetRead())+len(n.acl.GetWrite())+len(n.acl.GetChange()), n.size()
	f := Footprint{Disk: names + len(n.writer.name) + size, Memory: names}
	if _, isList := listName(path); isList {
		f.Memory += listExpansion * size
	} else if !n.isChargedToDisk() {
		f.Memory += size
	}
	if by == looseReckoning {
		return Footprint{f.Disk + looseOverhead, f.Memory + looseOverhead + len(n.writer.name)}
	}
	f.add(Footprint{recordOverhead, itemOverhead}, +1)
	if n.isChargedToDisk() {
		f.Disk += contentsOverhead + min(len(path), longLockPath) // a lock's key is then a third
	}
	if n.zk != nil {
		f.add(n.zk.footprint(path), +1)
	}
	if n.created != 0 { // an older node is not charged for its time, or a full cell would refuse to overwrite it
		f.Memory += stampsOverhead
	}
	if n.owner != 0 {
		f.Memory += ephemeralOverhead + len(path)
	}
	return f
}

// footprints returns what a node is charged by each reckoning. The root is free.
func (n *node) footprints(path string) (f [reckonings]Footprint) {
	if path == name.Root {
		return f
	}
	for by := range reckonings {
		f[by] = n.footprint(path, by)
	}
	return f
}

// A nodeClass is how much right a node has to the reserve. Each class has more than those before it.
type nodeClass int

const (
	ordinary nodeClass = iota
	empty              // a directory too
	ephemeral
	nodeClasses
)

func (n *node) class() nodeClass {
	switch {
	case n.owner != 0:
		return ephemeral
	case n.size() == 0:
		return empty
	}
	return ordinary
}

// footprints are those of some nodes, by class.
type footprints [nodeClasses]Footprint

// count adds a node, which may be nil, or with a sign of -1 takes it away.
func (f *footprints) count(path string, n *node, by reckoning, sign int) {
	if n != nil && path != name.Root {
		f[n.class()].add(n.footprint(path, by), sign)
	}
}

func (f *footprints) add(g *footprints) {
	for class := range f {
		f[class].add(g[class], +1)
	}
}

func (f *footprints) total() (sum Footprint) {
	for _, g := range f {
		sum.add(g, +1)
	}
	return sum
}

// growth takes f for what a change adds. It is the total, but that nothing
// which is freed makes up for nodes that have less right to the reserve.
func (f *footprints) growth() (most Footprint) {
	var sum Footprint
	for _, g := range f {
		sum.add(g, +1)
		most = Footprint{max(most.Disk, sum.Disk), max(most.Memory, sum.Memory)}
	}
	return most
}
