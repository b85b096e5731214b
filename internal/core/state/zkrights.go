package state

// A watch cannot end with an error, so a change of rights can cost a ZooKeeper client its connection (Z6).
// Its events therefore go by a history of their own, which leaves out the lists that no ZooKeeper node has had.

import (
	"cmp"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/bastion/internal/pb"
)

// A zkRightsHistory has the revisions at which the cell's rights to read ZooKeeper's nodes last changed.
type zkRightsHistory struct {
	readersSet uint64 // on any node
	anyList    uint64 // gained or lost a principal
	beforeLoad uint64 // the last of either that this state has no record of
	listHistory

	lists nameFilter // those of the nodes' readers, past and present
}

// A nameFilter is a set of fixed size, which may seem to have names that were never added.
type nameFilter [1 << 10]uint64

func (f *nameFilter) place(name string) (word *uint64, bit uint64) {
	hash := xxhash.Sum64String(name)
	return &f[hash/64%uint64(len(f))], 1 << (hash % 64)
}

func (f *nameFilter) add(name string) {
	word, bit := f.place(name)
	*word |= bit
}

func (f *nameFilter) mayHave(name string) bool {
	word, bit := f.place(name)
	return *word&bit != 0
}

// noteListAt takes a list that has changed. Either may be nil.
func (h *zkRightsHistory) noteListAt(path string, before, after *aclList, revision uint64) {
	if aclName, _ := listName(path); h.lists.mayHave(aclName) && h.noteList(before, after, revision) {
		h.anyList = revision
	}
}

func (p *LoadPart) noteZKReaders(n *node) {
	if !n.isZK() {
		return
	}
	if p.zkReaders == nil {
		p.zkReaders = map[string]uint64{}
	}
	if readers := n.acl.GetRead(); n.aclGeneration > p.zkReaders[readers] {
		p.zkReaders[strings.Clone(readers)] = n.aclGeneration
	}
}

// loadZKRights takes the zkReaders of each part of a state that has been loaded.
func (s *State) loadZKRights(parts []map[string]uint64) {
	h := &s.zkRights
	for _, part := range parts {
		for readers, setAt := range part {
			h.lists.add(readers)
			h.beforeLoad = max(h.beforeLoad, setAt, s.listChangedAt(readers))
		}
	}
	h.readersSet = h.beforeLoad
}

// listChangedAt returns a revision since which an ACL name has stood for the same principals.
func (s *View) listChangedAt(aclName string) uint64 {
	if aclName == "" || aclName == pb.Everyone {
		return 0
	}
	if l := s.Access.lists[aclName]; l != nil && l.hasMarks && s.Version() >= listMarkVersion {
		return s.meta.revision // that of the rise is not kept
	}
	if list := s.tree.find(pb.ListDir + "/" + aclName); list != nil {
		return list.generation
	}
	return cmp.Or(s.tree.find(pb.ListDir), s.tree.find("/")).listing
}

// zkNewsRevision returns the last revision that a reply to any ZooKeeper client may wait for.
func (s *View) zkNewsRevision() uint64 {
	return max(s.meta.zkRevision, s.zkRights.readersSet, s.zkRights.anyList)
}

// zkRightsRevision returns the last revision that may have changed which ZooKeeper nodes the cell's ACLs let a session read.
func (s *View) zkRightsRevision(sess *Session) uint64 {
	if sess.Admin() {
		return 0
	}
	return max(s.zkRights.readersSet, s.zkRights.joined.last(sess), s.zkRights.left.last(sess))
}

// mayHaveHadRight reports whether today's lists hide an event of a revision that those of its own time may have shown.
func (s *View) mayHaveHadRight(sess *Session, r sealedRevision, mount string) bool {
	mayHaveLost := func(readers string) bool {
		return !s.Access.allows(sess, readers) && s.listChangedAt(readers) >= r.number()
	}
	for e := range r.zkEvents {
		if mayHaveLost(e.readers[0]) || mayHaveLost(e.readers[1]) {
			return true
		}
		for length, readers := range e.above.all { // each of which can hide it from a recursive watch
			if length >= len(mount) && mayHaveLost(readers) {
				return true
			}
		}
	}
	return false
}
