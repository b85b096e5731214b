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
	"github.com/tallowmere/bastion/internal/prefetch"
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

// A leafRef is what the tree has of a leaf. The start of its key decides most comparisons, which then need no visit to cold memory.
type leafRef struct {
	start keyStart
	*leaf
}

func refTo(l *leaf) leafRef { return leafRef{l.key.start(), l} }

func (r leafRef) isBefore(other leafRef) bool {
	for i := range r.start {
		if r.start[i] != other.start[i] {
			return r.start[i] < other.start[i]
		}
	}
	return r.key.isBefore(other.key)
}

// A childIndex has every node but the root, with siblings side by side in order of name.
type childIndex struct {
	corruption *corruption

	leaves *btree.BTreeG[leafRef]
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
	seal   seal
}

func (e *childEdit) computeSeal() seal {
	return sealOf(derivedChecksum.text(e.path).number(uint64(e.kind)).flags(e.isGone).end())
}

func newChildIndex(found *corruption) *childIndex {
	return &childIndex{corruption: found, leaves: btree.NewG(32, leafRef.isBefore)}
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
	l := &leaf{previous: previous}
	l.setRun(run)
	x.leaves.ReplaceOrInsert(refTo(l))
	return l.sum
}

func (l *leaf) setRun(run childRun) {
	l.key = run.first()
	l.run = run
	l.sum = l.computeSum()
}

// leavesFrom visits the leaves from the one that has a place, or would have it, for as long as visit asks for more. It checks
// that they are all that there should be, and reports whether they are. Visit must verify each leaf whose run it reads.
func (x *childIndex) leavesFrom(place childKey, visit func(*leaf) (more bool)) bool {
	start := refTo(&leaf{key: place}) // unless it is before the first
	x.leaves.DescendLessOrEqual(start, func(r leafRef) bool {
		start = r
		return false
	})
	previous := start.previous
	isSound, more := start.key.compare(place) <= 0, true
	x.leaves.AscendGreaterOrEqual(start, func(r leafRef) bool {
		isSound = isSound && r.previous == previous
		previous = r.sum
		more = isSound && visit(r.leaf)
		return more
	})
	if !isSound || more && previous != x.last { // mutant:S5-listing
		x.corruption.report("the listing is broken at or after %q", place.path)
		return false
	}
	return true
}

func (x *childIndex) verify(l *leaf) (isSound bool) {
	if l.computeSum() != l.sum { // mutant:S5-leaf
		x.corruption.report("the listing is broken at %q", l.key.path)
		return false
	}
	return true
}

// insert takes a path that is absent.
func (x *childIndex) insert(path string, kind childKind) {
	x.len++
	x.leave(childEdit{path: path, kind: kind})
}

// remove takes a path that is present.
func (x *childIndex) remove(path string) {
	x.len--
	x.leave(childEdit{path: path, isGone: true})
}

func (x *childIndex) leave(e childEdit) {
	e.seal = e.computeSeal()
	x.unmade = append(x.unmade, e)
	x.trail.fallBehind()
}

func (x *childIndex) settle() {
	x.trail.catchUp(func() {
		for i, e := range x.unmade {
			if i%prefetchedEdits == 0 && len(x.unmade) > 1 {
				x.prefetchLeaves(prefetch.FirstPart(x.unmade[i:], prefetchedEdits))
			}
			switch had := x.change(e); {
			case e.seal != e.computeSeal(): // mutant:S5-unmade
				x.corruption.report("a change to the listing is altered at %q", e.path)
			case had && !e.isGone:
				x.corruption.report("%q is missing, but is still listed", e.path)
			case !had && e.isGone:
				x.corruption.report("the listing is broken at %q", e.path)
			}
		}
		x.unmade = emptied(x.unmade)
	})
}

const prefetchedEdits = 16

// prefetchLeaves asks for those that some edits will change. The tree's own misses still come one by one.
func (x *childIndex) prefetchLeaves(edits []childEdit) {
	leaves, sought := make([]*leaf, 0, prefetchedEdits), new(leaf)
	for _, e := range edits {
		sought.key = childAt(e.path)
		x.leaves.DescendLessOrEqual(refTo(sought), func(r leafRef) bool {
			leaves = append(leaves, r.leaf)
			prefetch.Object(r.leaf)
			return false
		})
	}
	for _, l := range leaves {
		prefetch.String(l.run.data)
	}
}

// change makes an edit, and reports whether the child was there.
func (x *childIndex) change(e childEdit) (had bool) {
	place := childAt(e.path)
	near := make([]*leaf, 0, 3) // the child's, one that it may absorb, and the one that then follows
	isSound := x.leavesFrom(place, func(l *leaf) bool {
		near = append(near, l)
		return len(near) < 2 || len(near) < 3 && near[0].run.count <= minRunChildren
	})
	old := &leaf{}
	if len(near) > 0 {
		old = near[0]
		near = near[1:]
		isSound = isSound && x.verify(old) && (len(near) == 0 || place.isBefore(near[0].key))
	}
	if !isSound {
		return !e.isGone // which is reported
	}
	run, had := old.run.with(e)
	if run.count < minRunChildren && len(run.data) < maxRunBytes && len(near) > 0 && x.verify(near[0]) {
		run = run.join(near[0].run)
		x.leaves.Delete(refTo(near[0]))
		near = near[1:]
	}
	sum := x.replaceRun(old, run)
	if len(near) == 0 {
		x.last = sum
	} else {
		near[0].previous = sum
	}
	return had
}

// replaceRun takes a leaf, which is empty if the index is. It returns what addLeaf does.
func (x *childIndex) replaceRun(l *leaf, run childRun) uint32 {
	isLong := isLongRun(run.count-1, len(run.data))
	if run.count > 0 && run.first() == l.key && !isLong && len(run.data) <= maxRunBytes {
		l.setRun(run)
		return l.sum
	}
	if l.run.count > 0 {
		x.leaves.Delete(refTo(l))
	}
	var second childRun
	if isLong {
		run, second = run.split()
	}
	return x.addLeaf(second, x.addLeaf(run, l.previous))
}

// ascend visits the children from a place on, for as long as visit asks for more. A path is good only during its visit.
func (x *childIndex) ascend(from childKey, visit func(childKey, childKind) (more bool)) {
	x.settle() // mutant:S5-settle
	var c childCursor
	hasBegun := false
	x.leavesFrom(from, func(l *leaf) bool {
		if !x.verify(l) {
			return false
		}
		for c.rest = l.run.data; c.next(); {
			key := c.key()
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
