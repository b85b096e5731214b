package state

// These let a salvage, a backup or a sole voter's start do without the contents that a store has lost. No running replica uses them.

import (
	"slices"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// RestoredWithoutContents is Restored for a caller that has passed no record from FirstContentsKey on.
// That caller must Verify the contents of each of the Spilled files that it keeps.
func (s *State) RestoredWithoutContents() error {
	if err := s.assembleRestores(); err != nil {
		return err
	}
	s.Contents.hashBalance = 0
	return s.Restored()
}

// Spilled returns, in the order of their keys, the paths of the files whose contents only the store has.
func (cs *ContentStore) Spilled() (paths []string) {
	cs.tree.walk("", func(path string, n *node) bool {
		if n.spilled() {
			paths = append(paths, path)
		}
		return true
	})
	slices.Sort(paths)
	return paths
}

// FindUnread follows RestoredWithoutContents, and asks whether each of the Spilled files has an empty record.
func (cs *ContentStore) FindUnread(isEmpty func(key string) bool) {
	cs.addUnread(slices.DeleteFunc(cs.Spilled(), func(path string) bool { return !isEmpty(contentsKey(path)) }))
}

// LeaveOut deletes a file, outside the log. One that must stay is given no data, at its next version.
func (s *State) LeaveOut(path string) (isDeleted bool) {
	s.meta.verify()
	defer s.meta.reseal()
	s.commitAlone(func(dr *Drafter) *draft {
		d := dr.newDraft(&Session{account: s.tree.get(path).writer})
		isDeleted = d.leaveOut(path)
		return d
	})
	return isDeleted
}

func (d *draft) leaveOut(path string) (isDeleted bool) {
	parent, _ := name.Split(path)
	n := d.at(path)
	isDeleted = !mustStay(n, d.at(parent)) && !n.isStagedRoot()
	switch {
	case isDeleted:
		d.unlink(path)
	case n.isZK():
		n = d.changeZnode(path)
		d.setZKData(path, n, nil)
		n.zk.version++
	default:
		_ = d.overwrite(&pb.Op{Path: path}, n) // which refuses only a directory or an ephemeral file
	}
	return isDeleted
}

// mustStay is true of a ZooKeeper node that has children, or is a mount's root. It is also true of a lasting file with an ACL
// of its own: whoever may create in its directory could take its name, and contents that were put back would get the directory's ACL.
func mustStay(n, parent *node) bool {
	switch {
	case n.isZK() && (n.childCount() > 0 || !parent.isZK()):
		return true
	case n.owner != 0:
		return false
	}
	return !sameACL(n.acl, parent.acl) || n.isZK() && n.zk.acl != parent.zk.acl
}
