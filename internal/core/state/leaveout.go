package state

// These let a salvage do without the contents that a store has lost. No running replica uses them.

import (
	"slices"

	"github.com/tallowmere/bastion/internal/name"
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

// LeaveOut deletes a file, outside the log. A ZooKeeper node that has
// children, or is a mount's root, must stay: it is given no data, at its next version.
func (s *State) LeaveOut(path string) (isDeleted bool) {
	s.meta.verify()
	defer s.meta.reseal()
	d := s.newDraft(&Session{account: s.tree.get(path).writer})
	parent, _ := name.Split(path)
	n := d.at(path)
	isDeleted = !n.isZK() || n.childCount() == 0 && d.at(parent).isZK()
	if isDeleted {
		d.unlink(path)
	} else {
		n = d.changeZnode(path)
		d.setZKData(path, n, nil)
		n.zk.version++
	}
	s.commit(d)
	return isDeleted
}
