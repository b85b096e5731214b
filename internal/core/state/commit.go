package state

// A draft takes effect in two steps. To commit it does all the hashing and encoding, and puts
// its edits in the planner's overlay. To store it only copies the results to where readers look.

import (
	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/bastion/internal/pb"
)

// A planner is the Drafter whose drafts are committed. It keeps those until they are stored.
type planner struct {
	Drafter
	isAhead bool // they are stored later, by Install; otherwise at once

	commits []commit
	stored  int // of those

	// What the commits have for the records of changes:
	feed     []byte // see feedRecord.unadded
	zkEvents []byte
	recent   []recentChange
	history  eventLog // its events are numbered as they are stored

	links []byte // a buffer
	above plainChains
}

// A commit is what a draft leaves to be stored. Its edits and records are in the planner, after the last one's.
type commit struct {
	feedStart    int
	ends         commitEnds
	published    []string
	zkEventsHash uint64

	changesZK, setsReaders, setsZKReaders bool
}

type commitEnds struct{ edits, zkEvents, recent, history int }

// A sealedEdit is one with all that it takes to store it.
type sealedEdit struct {
	path   string
	hash   uint32
	hasOld bool
	old    node  // of its contents only the length is good
	next   *node // sealed; or nil

	sum                           uint64 // added to the tree's
	oldFootprints, nextFootprints [reckonings]Footprint
	readers                       string // the briefReaders of next, if that can have children
}

func (e *sealedEdit) oldNode() *node {
	if !e.hasOld {
		return nil
	}
	return &e.old
}

// seal checks an edit's old node, and seals its next.
func (t *tree) seal(e *sealedEdit, from edit) {
	e.path = from.path
	e.hash = from.hash
	e.next = from.next
	if e.hasOld = from.old != nil; e.hasOld {
		e.old = *from.old
		e.sum = -t.verify(e.path, from.old)
		e.oldFootprints = from.old.footprints(e.path)
	}
	if n := e.next; n != nil {
		e.sum += n.reseal(e.path)
		e.nextFootprints = n.footprints(e.path)
		if n.isListedAsDir() {
			e.readers = briefReaders(n.acl.GetRead(), n.zkACL().audience(), n.zkACL(), n.aclGeneration)
		}
	}
}

// beginEntry takes what an entry's drafts need to know of it.
func (p *planner) beginEntry(b *pb.Batch) {
	p.limits = p.state.meta.limits(capOf(b))
	p.time = stamp(min(b.Time, maxStamp))
	p.history.time = p.time
	p.entryAge = age(b.Age)
}

// clear forgets all that has not been handed to the state, and begins to work ahead.
func (p *planner) clear() {
	p.dropUnstored()
	p.feed = p.feed[:0]
	p.isAhead = true
}

// dropUnstored leaves the overlay empty. From then on each draft is stored as it is committed.
func (p *planner) dropUnstored() {
	if p.stored < len(p.commits) {
		p.feed = p.feed[:p.commits[p.stored].feedStart]
	}
	p.commits = emptied(p.commits)
	p.stored = 0
	p.zkEvents = p.zkEvents[:0]
	p.recent = emptied(p.recent)
	p.history.List = emptied(p.history.List)
	p.overlay.clear()
	p.above = plainChains{}
	p.isAhead = false
}

// dropSpares lets go of objects whose neighbours would keep contents in memory.
func (p *planner) dropSpares() {
	p.spareNodes = nil
	p.history.spareEvents = nil
	p.history.spareNodes = nil
}

// leaveTrail ends an entry. It gives the feeds' record what has been stored.
func (p *planner) leaveTrail(s *View) {
	p.dropUnstored()
	p.feed = s.feed.leave(p.feed)
}

// commit takes one of the planner's drafts, or nil.
func (s *State) commit(d *draft) {
	if d == nil {
		return
	}
	p, o := &s.planner, &s.planner.overlay
	p.spareNodes = p.spareNodes[d.copies:] // mutant:S1-spareNodes
	c := commit{feedStart: len(p.feed), published: d.published, changesZK: d.changesZK}
	if s.events.isWanted {
		p.history.noteDraft(d)
	}
	p.recent = appendRecent(p.recent, d)
	for e := range d.edits.made {
		if n := e.next; n != nil && !n.dir && n.generation == d.revision {
			n.checksum = xxhash.Sum64String(n.contents) // only now, or the master would work it out twice
		}
		if _, isList := listName(e.path); isList || e.old.isStagedRoot() || e.next.isStagedRoot() { // mutant:V4-plan-lists
			o.isUnsure = true
		}
		o.edits = append(o.edits, sealedEdit{})
		s.tree.seal(&o.edits[len(o.edits)-1], e)
		o.noteLast(s.meta.reckoning())
	}
	o.drawn++
	if d.changesZK {
		o.zkRevision = d.revision
	}
	c.setsReaders = p.recordForFeeds(d)
	p.recordZK(d, &c)
	c.ends = commitEnds{len(o.edits), len(p.zkEvents), len(p.recent), len(p.history.List)}
	p.commits = append(p.commits, c)
	if !p.isAhead {
		s.storeCommits(len(p.commits))
		p.dropUnstored()
	}
}

// commitAlone is commit outside any entry.
func (s *State) commitAlone(draft func(*Drafter) *draft) {
	s.Settle()
	s.planner.clear()
	s.planner.isAhead = false
	s.commit(draft(&s.planner.Drafter))
	s.planner.leaveTrail(&s.View)
}

// storeCommits stores the planner's first so many, but for those that have been.
func (s *State) storeCommits(through int) {
	for p := &s.planner; p.stored < through; p.stored++ {
		var from commitEnds
		if p.stored > 0 {
			from = p.commits[p.stored-1].ends
		}
		c, revision := &p.commits[p.stored], s.meta.nextRevision()
		for i := from.edits; i < c.ends.edits; i++ {
			s.prefetchEditsAhead(i)
			e := &p.overlay.edits[i]
			s.Contents.refresh(e)
			s.Contents.markEdit(e, s.store(e))
		}
		s.events.adopt(p.history.List[from.history:c.ends.history])
		s.recent.leave(p.recent[from.recent:c.ends.recent])
		if c.ends.zkEvents > from.zkEvents {
			s.zkEvents.add(revision, p.zkEvents[from.zkEvents:c.ends.zkEvents], c.zkEventsHash)
		}
		s.noteCommit(c, revision)
	}
}

func (s *State) noteCommit(c *commit, revision uint64) {
	if c.changesZK {
		s.meta.zkRevision = revision
	}
	if c.setsReaders {
		s.feed.rights.readersSet = revision
	}
	if c.setsZKReaders {
		s.zkRights.readersSet = revision
	}
	for _, root := range c.published {
		s.feed.published.add(root, revision, s.feed.floor)
	}
}

// store makes an edit to the tree, and brings the other parts in step. It returns the node's item, or nil.
func (s *State) store(e *sealedEdit) packedNode {
	path, old, n := e.path, e.oldNode(), e.next
	if n == nil {
		s.Locks.forgetIdle(path)
	}
	item := s.tree.store(e)
	if before, after := s.Access.reloadList(path, old, n); before != after {
		s.feed.rights.noteList(before, after, s.meta.revision)
		s.zkRights.noteListAt(path, before, after, s.meta.revision)
	}
	s.Accounts.chargeEdit(e)
	s.Sessions.trackEphemeral(path, old, n)
	if old.isZK() || n.isZK() {
		s.reapable.replace(path, old, n)
	}
	if n.isZK() {
		s.zkRights.lists.add(n.acl.GetRead())
	}
	return item
}

// replace is store for a node that comes from no draft. Either node may be nil.
func (s *State) replace(path string, old, n *node) { s.store(s.tree.sealed(path, old, n)) }

func (t *tree) sealed(path string, old, n *node) *sealedEdit {
	e := &sealedEdit{}
	t.seal(e, edit{path: path, hash: t.hash(path), old: old, next: n})
	return e
}
