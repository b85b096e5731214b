package state

// A feed shows a node only to those who could have found and read it: who may read the node,
// and list each directory from the subtree's root down to it (A1). A change is judged by
// the ACL names of its own time and by today's lists, so a feed cannot pass a change to its principal's lists.

import (
	"cmp"

	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// A rightsHistory has the revisions at which rights to read last changed.
type rightsHistory struct {
	readersSet uint64          // on any node
	everyone   uint64          // joined or left a list, or too many did to name
	byHash     [1 << 12]uint64 // a principal did; a collision costs another a needless reading
}

func (h *rightsHistory) of(principal string) *uint64 {
	if principal == pb.Everyone {
		return &h.everyone
	}
	return &h.byHash[xxhash.Sum64String(principal)%uint64(len(h.byHash))]
}

// noteList takes a list that has changed. Either may be nil.
func (h *rightsHistory) noteList(before, after *aclList, revision uint64) {
	note := func(from, to *aclList) {
		for _, principal := range cmp.Or(from, &aclList{}).dropped(to, maxRevocations) {
			*h.of(principal) = revision
		}
	}
	note(before, after) // mutant:A1-feed-left
	note(after, before) // mutant:A1-feed-joined
}

// listsChangedAfter reports whether a session's rights may differ from those at a revision, for a change to some list.
func (h *rightsHistory) listsChangedAfter(sess *Session, revision uint64) bool {
	return !sess.Admin() && max(h.everyone, *h.of(sess.Principal())) > revision
}

// A readGuard is the ACL names for reading a node and the directories above it, from the node up.
// Each follows the length of its path. One that could refuse nobody whom those before it allow is left out.
type readGuard []byte

// appendGuard takes a node that may be nil.
func appendGuard(b []byte, path string, n *node, readersOf func(dir string) string) []byte {
	if n == nil {
		return b
	}
	last := n.acl.GetRead()
	b = appendText(appendNumbers(b, uint64(len(path))), last)
	for last != "" && path != name.Root { // administrators may read everything
		path, _ = name.Split(path)
		if readers := readersOf(path); readers != last && readers != pb.Everyone { // mutant:A1-feed-above
			b = appendText(appendNumbers(b, uint64(len(path))), readers)
			last = readers
		}
	}
	return b
}

func (d *draft) readersBefore(path string) string {
	if e := d.edits.find(path); e != nil && e.old != nil {
		return e.old.acl.GetRead()
	}
	return d.state.tree.rememberReadersOf(path)
}

// A subscriber is a session, with the root of the subtree that it asks about. It is good until the next Apply.
type subscriber struct {
	access  *AccessControl
	session *Session
	root    string
	guard   readGuard // its memory is used again
}

// passes reports whether there is a node behind a guard, and the subscriber may see it.
func (sub *subscriber) passes(g readGuard) bool {
	for rest := fields(g); len(rest) > 0 && int(rest.number()) >= len(sub.root); {
		readers := asString(rest.bytes())
		if !sub.access.allows(sub.session, readers) { // mutant:A1-feed
			return false
		}
	}
	return len(g) > 0
}

// sees takes a node that is in the tree, or nil.
func (sub *subscriber) sees(path string, n *node) bool {
	if sub.session.Admin() {
		return n != nil
	}
	sub.guard = appendGuard(sub.guard[:0], path, n, sub.access.tree.readersOf)
	return sub.passes(sub.guard)
}

// seesNear is sees for the node at a path or, if that is absent, the nearest above it.
func (sub *subscriber) seesNear(path string) bool {
	for !sub.access.tree.has(path) {
		path, _ = name.Split(path)
	}
	return sub.sees(path, sub.access.tree.find(path))
}

// highestUnlistable returns the first node that may not be read on the way from below the root down to a directory, or "". That need not exist.
func (sub *subscriber) highestUnlistable(dir string) (found string) {
	for t := sub.access.tree; !sub.session.Admin() && len(dir) > len(sub.root); dir, _ = name.Split(dir) {
		if t.has(dir) && !sub.access.allows(sub.session, t.readersOf(dir)) {
			found = dir
		}
	}
	return found
}
