package state

import (
	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// A ListingSnapshot is a directory's listing at one version, from which pages can be read after the directory has changed.
// It is made in constant time, by sharing the tree's index, and holds memory only for the parts of that which change afterwards.
type ListingSnapshot struct {
	index   childIndex
	access  listingAccess
	version uint64
}

// A listingAccess changes whenever somebody may have gained the right to list a path.
type listingAccess struct{ instance, aclGeneration, readersVersion uint64 }

func (t *tree) listingAccess(dir *node) listingAccess {
	if dir == nil {
		return listingAccess{}
	}
	return listingAccess{dir.instance, dir.aclGeneration, t.nodes[listPath(dir.acl.GetRead())].version()}
}

// MayHavePages reports whether the name is that of a listing that may be too long for one answer.
func (l Lookup) MayHavePages() bool {
	return l.listing && l.node != nil && l.node.dir && int(l.node.count)*(name.MaxComponent+entryOverhead) > pageBytes
}

// SnapshotListing returns the present version of a listing.
func (s *State) SnapshotListing(of Lookup) *ListingSnapshot {
	return &ListingSnapshot{s.tree.index.clone(), s.tree.listingAccess(of.node), of.Version()}
}

// ChangesSince returns how many nodes have been made or deleted since a snapshot, anywhere. Its memory grows with that.
func (s *State) ChangesSince(snapshot *ListingSnapshot) uint64 {
	return s.tree.index.changes - snapshot.index.changes
}

// SameReaders reports whether all who may read a listing now could also have read a snapshot of it when that was made (A1).
func (s *State) SameReaders(snapshot *ListingSnapshot, now Lookup) bool {
	return snapshot.access == s.tree.listingAccess(now.node)
}

// Read answers a read of the listing.
func (ls *ListingSnapshot) Read(r *pb.Read) *pb.Answer {
	path, _ := name.Parse(r.Name)
	a := &pb.Answer{Version: ls.version}
	a.Entries, a.More = ls.index.page(path, r.After)
	return a
}
