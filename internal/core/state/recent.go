package state

// Every replica remembers the last nodes that came or went, as it applies them. So any master, however
// new, can tell a client how a listing differs from a recent version of it, at a cost that follows the changes.
// The record is neither saved nor summed: where it has a gap, the client is given the listing afresh.
//
// Each change is sealed, and names the one before it in its directory. So a walk back from the present
// version of a listing shows that no change is altered and none is missing (S5).

import (
	"hash/maphash"
	"slices"
	"strings"

	"github.com/tallowmere/bastion/internal/core/flat"
	"github.com/tallowmere/bastion/internal/listing"
	"github.com/tallowmere/bastion/internal/name"
)

const (
	// recentBytes bounds the record. That is about 100,000 changes.
	recentBytes = 16 << 20
	// recentOverhead is the memory of a change beside its path, if it is the only one in its directory.
	recentOverhead = 128
	// The record grows and shrinks by so many changes at a time.
	recentBlock = 256
	// maxWalkedChanges bounds the work for one answer.
	maxWalkedChanges = 1 << 14
)

// A recentChange is a node that came or went. One whose path ends in a slash only moved its directory's version.
type recentChange struct {
	path string
	// It took the listing from one version to another. They are equal unless it is the first of its revision there.
	since, revision uint64
	previous        changeRef // in the same directory
	before, after   byte      // the flags of its listing.Entry
	firstSeal       seal      // from when it is planned until it is added
	dir             dirID     // set as it is added
}

// A changeRef names a change by its number, and has its seal. The zero changeRef names none.
type changeRef struct {
	number uint64 // from 1
	seal   seal
}

func (c *recentChange) computeSeal(number uint64) seal {
	h := derivedChecksum.number(number).text(c.path).number(c.since).number(c.revision).number(c.previous.number)
	return sealOf(h.number(uint64(c.before)<<8 | uint64(c.after)).end())
}

func (c *recentChange) split() (dir, base string) {
	at := strings.LastIndexByte(c.path, '/')
	return c.path[:max(at, 1)], c.path[at+1:]
}

// A dirID is the seeded hash of a directory's path, by which it is found with no visit to a path in cold memory.
type dirID uint64

var dirSeed = maphash.MakeSeed()

func dirIDOf(dir string) dirID { return dirID(maphash.String(dirSeed, dir)) }

// A latestChange is a directory's.
type latestChange struct {
	changeRef
	revision uint64
}

// recentChanges is a queue of changes in order of revision. The zero recentChanges is empty.
type recentChanges struct {
	blocks         []*[recentBlock]recentChange
	dropped, added uint64 // it has the numbers after the first, through the second
	bytes          int
	latest         flat.Map[dirID, latestChange]

	trail   trail
	unadded []recentChange
}

func (q *recentChanges) at(number uint64) *recentChange {
	return &q.blocks[(number-1)/recentBlock-q.dropped/recentBlock][(number-1)%recentBlock]
}

// appendRecent takes a draft that is about to be committed.
func appendRecent(changes []recentChange, d *draft) []recentChange {
	first := len(changes)
	for e := range d.shownEdits {
		if e.old.isStagedRoot() {
			e.old = nil
		}
		if !e.old.sameInstance(e.next) {
			dir, _ := name.Split(e.path)
			since := d.edits.at(d.drafter, dir).old.listingVersion()
			changes = append(changes, recentChange{path: e.path, since: since, revision: d.revision, before: e.old.entryFlags(), after: e.next.entryFlags()})
		}
	}
	for e := range d.shownEdits { // a transaction may make a child and delete it again
		if e.old.sameInstance(e.next) && e.next.hasListing() && e.next.listing != e.old.listing && !isLastIn(changes[first:], e.path) {
			changes = append(changes, recentChange{path: strings.TrimSuffix(e.path, "/") + "/", since: e.old.listing, revision: d.revision})
		}
	}
	for i := first; i < len(changes); i++ {
		changes[i].firstSeal = changes[i].computeSeal(0)
	}
	return changes
}

// isLastIn only spares most drafts a change that settle would pass over.
func isLastIn(changes []recentChange, dir string) bool {
	if len(changes) == 0 {
		return false
	}
	parent, _ := changes[len(changes)-1].split()
	return parent == dir
}

// leave takes changes that have been stored.
func (q *recentChanges) leave(changes []recentChange) {
	if len(changes) > 0 {
		q.unadded = append(q.unadded, changes...)
		q.trail.fallBehind()
	}
}

func (q *recentChanges) settle(found *corruption) {
	q.trail.catchUp(func() {
		for _, c := range q.unadded {
			if c.firstSeal != c.computeSeal(0) { // mutant:S5-unadded
				found.report("a recent change to %q is altered", c.path)
				continue
			}
			q.add(c)
		}
		q.unadded = emptied(q.unadded)
	})
}

// entryFlags returns those of a node, which may be nil, in its parent's listing.
func (n *node) entryFlags() byte {
	if n == nil {
		return listing.Entry{Gone: true}.Flags()
	}
	return listing.Entry{Dir: n.isListedAsDir(), Ephemeral: n.owner != 0}.Flags()
}

// add passes over a move of a directory's version that another change has shown already.
func (q *recentChanges) add(c recentChange) {
	dir, base := c.split()
	c.dir = dirIDOf(dir)
	last := q.latest.Get(c.dir)
	isShown := last.number != 0 && last.revision == c.revision
	if isShown && base == "" {
		return
	}
	c.path = strings.Clone(c.path) // it may be part of a far longer one
	c.previous = last.changeRef
	if isShown { // mutant:changes-add
		c.since = c.revision
	}
	if q.added%recentBlock == 0 {
		q.blocks = append(q.blocks, new([recentBlock]recentChange))
	}
	q.added++
	*q.at(q.added) = c
	q.latest.Set(c.dir, latestChange{changeRef{q.added, c.computeSeal(q.added)}, c.revision})
	q.bytes += len(c.path) + recentOverhead
	for q.bytes > recentBytes {
		q.dropOldest()
	}
}

func (q *recentChanges) dropOldest() {
	oldest := q.at(q.dropped + 1)
	q.dropped++
	q.bytes -= len(oldest.path) + recentOverhead
	if q.latest.Get(oldest.dir).number == q.dropped {
		q.latest.Delete(oldest.dir)
	}
	if q.dropped%recentBlock == 0 {
		q.blocks[0] = nil
		q.blocks = q.blocks[1:]
	}
}

// A childChange is how one child differs between two versions of a listing.
type childChange struct {
	name          string
	before, after byte
	age           int32 // how many later changes its directory has had
}

// between returns, in order of name, the children that differ between an earlier version of a listing and the
// present one. It reports how many changes it looked at, and whether the record has them all and all came after a revision.
func (q *recentChanges) between(dir string, from, present, after uint64, found *corruption) (changes []childChange, walked int, ok bool) {
	q.settle(found) // mutant:changes-settle
	ref, version := q.latest.Get(dirIDOf(dir)).changeRef, present
	for ; version > from; walked++ {
		if ref.number <= q.dropped || ref.number > q.added || walked == maxWalkedChanges {
			return nil, walked, false
		}
		c := q.at(ref.number)
		parent, base := c.split()
		if c.computeSeal(ref.number) != ref.seal || parent != dir { // mutant:S5-recent
			found.report("a recent change to %q is altered", dir)
			return nil, walked, false
		}
		if c.revision != version {
			return nil, walked, false
		}
		if c.revision <= after { // mutant:A1-between
			return nil, walked, false
		}
		changes = append(changes, childChange{base, c.before, c.after, int32(walked)})
		ref = c.previous
		version = c.since
	}
	return netChanges(changes), walked, version == from // mutant:changes-between
}

// netChanges makes one of all the changes to each child, and leaves out a child that is as it was.
func netChanges(all []childChange) []childChange {
	slices.SortFunc(all, func(a, b childChange) int {
		if order := strings.Compare(a.name, b.name); order != 0 {
			return order
		}
		return int(b.age - a.age)
	})
	net := all[:0]
	for len(all) > 0 {
		c := all[0]
		for ; len(all) > 0 && all[0].name == c.name; all = all[1:] {
			c.after = all[0].after
		}
		if c.before != c.after {
			net = append(net, c)
		}
	}
	return net
}
