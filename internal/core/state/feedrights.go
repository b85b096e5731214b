package state

// A feed shows a node only to those who could have found and read it: who may read the node,
// and list each directory from the subtree's root down to it (A1). A change is judged by
// the ACL names of its own time and by today's lists, so a feed cannot pass a change to its principal's lists.

import (
	"cmp"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// To look a node up takes lookupWork, and as much again for each lookupBytes of its path.
	lookupWork          = 2
	lookupBytes         = 1 << 10
	aclNameBytesPerWork = 128
	// maxRememberedDirs bounds the memory that one page's subscriber takes.
	maxRememberedDirs = 1 << 10
)

// A rightsHistory has the revisions at which rights to read last changed.
type rightsHistory struct {
	readersSet  uint64 // on any node
	zkACLsBound uint64 // the cell rose to ZKReadersVersion
	listHistory
}

// A listHistory is of all the lists, or of some.
type listHistory struct{ joined, left listMoves }

// maxNotedPrincipals bounds each half of a listMoves.
const maxNotedPrincipals = 1 << 16

// listMoves has the revisions at which principals last joined any list, or last left one.
type listMoves struct {
	everyone uint64 // did, or may be among those who did and are forgotten

	// When each principal did, by the hash of its name. Once newer is full, it takes older's place.
	newer, older map[uint64]uint64
	olderThrough uint64 // no revision in older is later
}

func (m *listMoves) note(principal string, revision uint64) {
	if principal == pb.Everyone {
		m.everyone = revision
		return
	}
	if len(m.newer) == maxNotedPrincipals {
		m.everyone = max(m.everyone, m.olderThrough)
		m.older = m.newer
		m.olderThrough = revision
		m.newer = nil
	}
	if m.newer == nil {
		m.newer = map[uint64]uint64{}
	}
	m.newer[xxhash.Sum64String(principal)] = revision
}

func (m *listMoves) last(sess *Session) uint64 {
	if sess.Admin() {
		return 0
	}
	hash := xxhash.Sum64String(sess.Principal())
	return max(m.everyone, m.newer[hash], m.older[hash])
}

// noteList takes a list that has changed. Either may be nil. It reports whether anybody has joined or left.
func (h *listHistory) noteList(before, after *aclList, revision uint64) (hasMoves bool) {
	note := func(moves *listMoves, from, to *aclList) {
		for _, principal := range cmp.Or(from, &aclList{}).dropped(to, maxListLines) {
			moves.note(principal, revision)
			hasMoves = true
		}
	}
	note(&h.left, before, after)   // mutant:A1-feed-left
	note(&h.joined, after, before) // mutant:A1-feed-joined
	return hasMoves
}

// listsChangedAfter reports whether a session's rights may differ from those at a revision, for a change to some list or to the rules.
func (h *rightsHistory) listsChangedAfter(sess *Session, revision uint64) bool {
	return !sess.Admin() && max(h.joined.last(sess), h.left.last(sess), h.zkACLsBound) > revision
}

// A subscriber is a session, with the root of a subtree that it has been permitted to read. It is good until the next Apply.
type subscriber struct {
	access  *AccessControl
	session *Session
	root    string

	isAtZKPort bool // where ZooKeeper's ACLs are judged apart, by the connection's identities

	record   *feedRecord          // if it is to judge changes
	revision uint64               // of the change at hand
	past     map[[2]string]string // what pastReaders has found

	unlistable map[string]string // what highestUnlistable has said
	work       int               // so far, in the unit of a feed's
	isUnsure   bool              // it has been refused for want of an ACL: see pastReaders
}

// mayRead reports whether the subscriber is among some readers.
func (sub *subscriber) mayRead(readers string) bool {
	sub.work += len(readers) / aclNameBytesPerWork
	return sub.access.isReader(sub.session, readers)
}

// mayReadAt is mayRead for the readers that a path has had, which may refer to its node's ACL.
func (sub *subscriber) mayReadAt(path, readers string) bool {
	aclName, acl, _ := strings.Cut(readers, zkReadersMark)
	if !strings.HasPrefix(acl, zkACLReference) || !sub.access.isBoundByZK(sub.session) {
		return sub.mayRead(readers)
	}
	sub.work += lookupWork * (1 + len(path)/lookupBytes)
	if n := sub.access.tree.find(path); n != nil && n.zkACL().orReference(n.aclGeneration) == zkACL(acl) {
		return sub.mayRead(n.readers())
	}
	return sub.mayRead(aclName) && sub.mayRead(sub.pastReaders(path, acl))
}

// pastReaders returns those that a reference stood for. The next change to its node has them.
// If that takes too long to find it returns "", and the subscriber is unsure.
func (sub *subscriber) pastReaders(path, reference string) string {
	key, tree := [2]string{path, reference}, sub.access.tree
	if readers, ok := sub.past[key]; ok || sub.record == nil {
		return readers
	}
	if sub.past == nil {
		sub.past = map[[2]string]string{}
	}
	for r := range sub.record.after(sub.revision, tree.subtreeID(path), tree.corruption) {
		sub.work += len(r) / feedBytesPerWork
		for e := range r.entries {
			if sub.work++; e.path == path {
				sub.past[key] = e.before.ownReaders()
				return sub.past[key]
			}
		}
		if sub.work > 2*maxFeedWork {
			break
		}
	}
	sub.isUnsure = true
	return ""
}

// passes reports whether there is a node behind a guard, and the subscriber may see it.
func (sub *subscriber) passes(path string, g readGuard) bool {
	isAbove := false // the node's own link is paid for with its change
	for pathLen, readers := range g.all {
		if pathLen < len(sub.root) {
			break
		}
		if isAbove {
			sub.work++
		}
		if !sub.mayReadAt(path[:pathLen], readers) { // mutant:A1-feed
			return false
		}
		isAbove = true
	}
	return g.first != noLink
}

// lists reports whether there is a node behind a guard, and the subscriber may see the directory that has it.
func (sub *subscriber) lists(path string, g readGuard) bool {
	if g.first == noLink {
		return false
	}
	above := g.above()
	return above.first == noLink || sub.passes(path, above)
}

// sees takes a node that is in the tree, or nil.
func (sub *subscriber) sees(path string, n *node) bool {
	dir, _ := name.Split(path)
	return n != nil && sub.mayRead(n.readers()) && sub.highestUnlistable(dir) == ""
}

// isRefusedAt reports whether a path has a node that the subscriber may not read.
func (sub *subscriber) isRefusedAt(path string) bool {
	if sub.session.Admin() {
		return false
	}
	sub.work += lookupWork * (1 + len(path)/lookupBytes)
	readers, ok := sub.access.tree.readersOf(path)
	if sub.isAtZKPort {
		readers = aclNameIn(readers)
	}
	return ok && !sub.mayReadAt(path, readers)
}

// highestUnlistable returns the first node that may not be read on the way from below the root down to a directory, or "". That need not exist.
func (sub *subscriber) highestUnlistable(dir string) string {
	if sub.session.Admin() || len(dir) <= len(sub.root) {
		return ""
	}
	found, ok := sub.unlistable[dir]
	if ok {
		return found
	}
	dir = strings.Clone(dir) // a walk of the index uses its memory again
	parent, _ := name.Split(dir)
	found = sub.highestUnlistable(parent)
	if found == "" && sub.isRefusedAt(dir) {
		found = dir
	}
	if sub.unlistable == nil || len(sub.unlistable) >= maxRememberedDirs {
		sub.unlistable = map[string]string{}
	}
	sub.unlistable[dir] = found
	sub.work += 1 + len(dir)/lookupBytes
	return found
}
