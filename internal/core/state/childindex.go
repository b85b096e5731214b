package state

// The index keeps children in runs, each of which has a checksum of its own, and that of the run before it. So any
// series of runs shows that none of them is altered and none is missing between them (S5). That proves one page
// of a listing by looking only at its neighbours. A sum in the directory could prove only a whole listing.

import (
	"cmp"
	"iter"
	"slices"
	"strings"

	"github.com/google/btree"

	"github.com/tallowmere/bastion/internal/listing"
	"github.com/tallowmere/bastion/internal/name"
)

// A leaf is a run in the index. It is never empty.
type leaf struct {
	key           childKey // of its first child
	run           childRun
	sum, previous uint32
}

func (l *leaf) computeSum() uint32 {
	return uint32(derivedChecksum.text(l.key.path).number(uint64(l.key.baseLen)).text(l.run.data).number(uint64(l.run.count)))
}

// A childIndex has every node but the root, with siblings side by side in order of name.
type childIndex struct {
	corruption *corruption

	leaves *btree.BTreeG[leaf]
	len    int    // of children
	last   uint32 // the last leaf's sum; zero if there is none, as is the first one's previous

	trail  trail
	unmade []childEdit // len has counted them
}

// A childEdit is a child that has come or gone.
type childEdit struct {
	path   string
	kind   childKind
	isGone bool
}

func newChildIndex(found *corruption) *childIndex {
	return &childIndex{corruption: found, leaves: btree.NewG(32, func(a, b leaf) bool { return a.key.isBefore(b.key) })}
}

// fill puts runs in an index that is empty. They may be in any order, but none may have a child between two of another's.
func (x *childIndex) fill(runs []childRun) {
	leaves := make([]leaf, len(runs))
	for i, run := range runs {
		leaves[i] = leaf{key: run.first(), run: run}
	}
	slices.SortFunc(leaves, func(a, b leaf) int { return a.key.compare(b.key) })
	var open childRun
	for i, l := range leaves {
		open = open.join(l.run)
		if open.count >= 2*minRunChildren || i == len(leaves)-1 {
			x.last = x.addLeaf(open, x.last)
			x.len += open.count
			open = childRun{}
		}
	}
}

// addLeaf returns the sum that the next leaf must have as its previous.
func (x *childIndex) addLeaf(run childRun, previous uint32) uint32 {
	if run.count == 0 {
		return previous
	}
	if run.count > 1 && len(run.data) > maxLeafBytes { // mutant:B3-leaf
		left, right := run.split()
		return x.addLeaf(right, x.addLeaf(left, previous))
	}
	l := leaf{key: run.first(), run: run, previous: previous}
	l.sum = l.computeSum()
	x.leaves.ReplaceOrInsert(l)
	return l.sum
}

// leavesFrom visits the leaves from the one that has a place, or would have it, for as long as
// visit asks for more. It checks that they are all that there should be, and reports whether they are.
func (x *childIndex) leavesFrom(place childKey, visit func(leaf) (more bool)) bool {
	start := leaf{key: place} // unless it is before the first
	x.leaves.DescendLessOrEqual(start, func(l leaf) bool {
		start = l
		return false
	})
	previous := start.previous
	isSound, more := start.key.compare(place) <= 0, true
	x.leaves.AscendGreaterOrEqual(start, func(l leaf) bool {
		isSound = isSound && l.previous == previous && l.computeSum() == l.sum
		previous = l.sum
		more = isSound && visit(l)
		return more
	})
	if !isSound || more && previous != x.last { // mutant:S5-listing
		x.corruption.report("the listing is broken at or after %q", place.path)
		return false
	}
	return true
}

// insert takes a path that is absent.
func (x *childIndex) insert(path string, kind childKind) {
	x.len++
	x.unmade = append(x.unmade, childEdit{path: path, kind: kind})
	x.trail.fallBehind()
}

// remove takes a path that is present.
func (x *childIndex) remove(path string) {
	x.len--
	x.unmade = append(x.unmade, childEdit{path: path, isGone: true})
	x.trail.fallBehind()
}

func (x *childIndex) settle() {
	x.trail.catchUp(func() {
		for _, e := range x.unmade {
			switch had := x.change(e); {
			case had && !e.isGone:
				x.corruption.report("%q is missing, but is still listed", e.path)
			case !had && e.isGone:
				x.corruption.report("the listing is broken at %q", e.path)
			}
		}
		x.unmade = emptied(x.unmade)
	})
}

// change makes an edit, and reports whether the child was there.
func (x *childIndex) change(e childEdit) (had bool) {
	near := make([]leaf, 0, 3) // the child's, one that it may absorb, and the one that then follows
	isSound := x.leavesFrom(childAt(e.path), func(l leaf) bool {
		near = append(near, l)
		return len(near) < 2 || len(near) < 3 && near[0].run.count <= minRunChildren
	})
	if !isSound {
		return false
	}
	var old leaf
	if len(near) > 0 {
		old = near[0]
		near = near[1:]
	}
	run, had := old.run.with(e)
	if run.count < minRunChildren && len(run.data) < maxRunBytes && len(near) > 0 {
		run = run.join(near[0].run)
		x.leaves.Delete(near[0])
		near = near[1:]
	}
	if old.run.count > 0 && (run.count == 0 || run.first() != old.key) {
		x.leaves.Delete(old)
	}
	var second childRun
	if isLongRun(run.count-1, len(run.data)) {
		run, second = run.split()
	}
	sum := x.addLeaf(second, x.addLeaf(run, old.previous))
	if len(near) == 0 {
		x.last = sum
		return had
	}
	near[0].previous = sum
	x.leaves.ReplaceOrInsert(near[0])
	return had
}

// ascend visits the children from a place on, for as long as visit asks for more. A path is good only during its visit.
func (x *childIndex) ascend(from childKey, visit func(childKey, childKind) (more bool)) {
	x.settle() // mutant:S5-settle
	var c childCursor
	hasBegun := false
	x.leavesFrom(from, func(l leaf) bool {
		for c.rest = l.run.data; c.next(); {
			key := childAt(c.path())
			hasBegun = hasBegun || key.compare(from) >= 0
			if hasBegun && !visit(key, c.kind) {
				return false
			}
		}
		return true
	})
}

// walk visits the paths from one on, or from the first if that is empty, for
// as long as visit asks for more. It returns where the next walk begins.
func (x *childIndex) walk(from string, visit func(path string) (more bool)) (next string) {
	more := true
	x.ascend(childAt(cmp.Or(from, name.Root)), func(c childKey, _ childKind) bool {
		if path := strings.Clone(c.path); more {
			more = visit(path)
		} else {
			next = path
		}
		return next == ""
	})
	return next
}

// after yields the children of a directory that sort after a string, which need not be a name.
// A name is good only until the next.
func (x *childIndex) after(dir, after string) iter.Seq[listing.Entry] {
	after = after[:min(len(after), name.MaxLongPath)] // no name sorts between the two
	first := childKey{path: strings.TrimSuffix(dir, "/") + "/" + after, baseLen: uint16(len(after))}
	return func(yield func(listing.Entry) bool) {
		x.ascend(first, func(c childKey, kind childKind) bool {
			if c.parent() != dir {
				return false
			}
			return c.base() == after || yield(listing.Entry{Name: c.base(), Dir: kind&dirChild != 0, Ephemeral: kind&ephemeralChild != 0})
		})
	}
}
