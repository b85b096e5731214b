package state

import (
	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// An overlay is how the state will differ once the drafts that have been committed are stored. A Drafter reads
// the state through its overlay, by the methods in this file. Only the planner's is ever other than empty.
type overlay struct {
	edits []sealedEdit
	// places is an open hash table of the last edit of each path. It has an index plus
	// firstPlace, and a place with less is free. So the table need never be cleared.
	places     []uint64
	firstPlace uint64

	drawn      uint64 // revisions, as far as a plan can guess
	zkRevision uint64 // zero unless one has changed a ZooKeeper node

	footprints footprints // added to the cell's, by its version's reckoning
	accounts   map[*account]*addedUsage
	ephemerals map[uint64]int // added to each session whose own have changed, by token

	changesReaders                     bool // of some node that has a listing
	mayGainInterests, mayLoseInterests bool

	// isUnsure says that the last decision rests on something that may have changed, or changes something that the overlay does not have.
	isUnsure bool
}

// An addedUsage is what an overlay adds to an account.
type addedUsage struct {
	fileUsage
	footprints footprints
}

const minOverlayPlaces = 64

func (o *overlay) clear() {
	*o = overlay{
		edits: emptied(o.edits), places: o.places, firstPlace: o.firstPlace + uint64(len(o.edits)) + 1,
		accounts: emptiedMap(o.accounts), ephemerals: emptiedMap(o.ephemerals),
	}
}

// emptiedMap keeps a map's room only if it is quick to clear.
func emptiedMap[K comparable, V any](m map[K]V) map[K]V {
	const few = 8
	if m == nil || len(m) > few {
		return map[K]V{}
	}
	clear(m)
	return m
}

// place returns that of a path's last edit, or the free one that it would take.
func (o *overlay) place(hash uint32, path string) *uint64 {
	for i := int(hash); ; i++ {
		p := &o.places[i&(len(o.places)-1)]
		if *p < o.firstPlace {
			return p
		}
		if e := &o.edits[*p-o.firstPlace]; e.hash == hash && e.path == path {
			return p
		}
	}
}

// find returns the last edit of a path, or nil.
func (o *overlay) find(hash uint32, path string) *sealedEdit {
	if len(o.edits) == 0 {
		return nil
	}
	if p := *o.place(hash, path); p >= o.firstPlace {
		return &o.edits[p-o.firstPlace]
	}
	return nil
}

// noteLast takes the edit that has just been appended.
func (o *overlay) noteLast(by reckoning) {
	first := len(o.edits) - 1
	if 2*len(o.edits) > len(o.places) {
		o.places = make([]uint64, max(2*len(o.places), minOverlayPlaces))
		first = 0
	}
	for i := first; i < len(o.edits); i++ {
		*o.place(o.edits[i].hash, o.edits[i].path) = o.firstPlace + uint64(i)
	}

	e := &o.edits[len(o.edits)-1]
	old, n := e.oldNode(), e.next
	o.count(old, e.oldFootprints[by], -1)
	o.count(n, e.nextFootprints[by], +1)
	if old != nil && old.owner != 0 && !old.sameInstance(n) {
		o.ephemerals[old.owner]--
	}
	if n != nil && n.owner != 0 && !old.sameInstance(n) {
		o.ephemerals[n.owner]++
	}
	if n != nil && n.isListedAsDir() && !old.hasSameReaders(n) {
		o.changesReaders = true // mutant:V4-plan-readers
	}
}

// count takes a node that may be nil.
func (o *overlay) count(n *node, f Footprint, sign int) {
	if n == nil {
		return
	}
	added := o.accounts[n.writer]
	if added == nil {
		added = &addedUsage{}
		o.accounts[n.writer] = added
	}
	added.count(n, sign)
	added.footprints[n.class()].add(f, sign)
	o.footprints[n.class()].add(f, sign)
}

// get is nodeTable.get.
func (dr *Drafter) get(hash uint32, path string, into *node) *node {
	e := dr.overlay.find(hash, path)
	switch {
	case e == nil:
		p, _ := dr.state.tree.nodes.locate(hash, path)
		return dr.state.tree.nodes.unpack(p, into)
	case e.next == nil:
		return nil
	}
	*into = *e.next
	return into
}

// find is tree.findInto.
func (dr *Drafter) find(path string, into *node) *node {
	n := dr.get(dr.state.tree.hash(path), path, into)
	dr.state.tree.verify(path, n)
	return n
}

// has is tree.has.
func (dr *Drafter) has(path string) bool {
	if path == name.Root {
		return true
	}
	hash := dr.state.tree.hash(path)
	if e := dr.overlay.find(hash, path); e != nil {
		return e.next != nil
	}
	p, _ := dr.state.tree.nodes.locate(hash, path)
	return p != nil
}

// changedReadersOf returns the briefReaders of a directory, if the overlay may have changed them.
func (dr *Drafter) changedReadersOf(dir string) (readers string, ok bool) {
	if !dr.overlay.changesReaders {
		return "", false
	}
	e := dr.overlay.find(dr.state.tree.hash(dir), dir)
	if e == nil {
		return "", false
	}
	return e.readers, true
}

// revision returns the last that has been drawn.
func (dr *Drafter) revision() uint64 { return dr.state.meta.revision + dr.overlay.drawn }

func (dr *Drafter) zkRevision() uint64 { return max(dr.state.meta.zkRevision, dr.overlay.zkRevision) }

func (dr *Drafter) cellFootprints() footprints {
	f := dr.state.Accounts.footprints[dr.state.meta.reckoning()]
	f.add(&dr.overlay.footprints) // mutant:V4-plan-cap
	return f
}

func (dr *Drafter) usageOf(a *account) (fileUsage, footprints) {
	u, f := a.fileUsage, a.footprints[dr.state.meta.reckoning()]
	if added := dr.overlay.accounts[a]; added != nil { // mutant:V4-plan-usage
		u.files += added.files
		u.bytes += added.bytes
		f.add(&added.footprints)
	}
	return u, f
}

func (dr *Drafter) ephemeralCount(sess *Session) int {
	return sess.ephemerals.len() + dr.overlay.ephemerals[sess.Token]
}

func (dr *Drafter) ephemeralsOf(sess *Session) *ephemeralSet {
	if _, haveChanged := dr.overlay.ephemerals[sess.Token]; haveChanged { // mutant:V4-plan-ephemerals
		dr.overlay.isUnsure = true
		return &ephemeralSet{}
	}
	return &sess.ephemerals
}

// isUncached is InterestTable.hasNone.
func (dr *Drafter) isUncached(of string) bool {
	o, hasNone := &dr.overlay, dr.state.Interests.hasNone(of)
	if hasNone && o.mayGainInterests || !hasNone && o.mayLoseInterests {
		o.isUnsure = true
	}
	return hasNone
}

// checkFence is LockTable.Check.
func (dr *Drafter) checkFence(seq *pb.Sequencer) *pb.Error {
	err := dr.state.Locks.Check(seq)
	dr.fences = append(dr.fences, fence{seq, err == nil})
	return err
}
