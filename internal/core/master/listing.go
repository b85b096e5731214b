package master

// A long listing is read in pages, and is one moment's view only if they all have one version (P4). A busy
// directory never holds still for that long. So whenever the master tells of a long listing's version it keeps a
// snapshot, and gives later pages from that. If it has none, it gives the present version, and the client starts again.

import (
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// A snapshot is dropped once there are maxListingSnapshots newer ones, or maxListingChanges nodes have come or gone.
// Each of those can leave snapshots holding a few nodes of the index, so they take at most about 100 MiB.
const (
	maxListingSnapshots = 4096
	maxListingChanges   = 8192
)

// listingSnapshots are the versions of long listings that callers may be in the middle of.
type listingSnapshots struct {
	state     *state.State
	byVersion map[listingVersion]*state.ListingSnapshot
	order     []listingVersion // the keys, oldest first
}

type listingVersion struct {
	name    string
	version uint64
}

func newListingSnapshots(st *state.State) listingSnapshots {
	return listingSnapshots{state: st, byVersion: map[listingVersion]*state.ListingSnapshot{}}
}

// keep makes a snapshot of a name, if it is a long listing and has none at its present version.
func (ls *listingSnapshots) keep(name string, found state.Lookup) {
	key := listingVersion{name, found.Version()}
	if found.MayHavePages() && ls.byVersion[key] == nil {
		ls.byVersion[key] = ls.state.SnapshotListing(found)
		ls.order = append(ls.order, key)
	}
}

// find returns the snapshot that a read of a later page asks for, or nil. Only the present version may be cached.
func (ls *listingSnapshots) find(r *pb.Read, found state.Lookup) *state.ListingSnapshot {
	if r.AtVersion == 0 || r.After == "" || r.Interest != 0 {
		return nil
	}
	snapshot := ls.byVersion[listingVersion{r.Name, r.AtVersion}]
	if snapshot == nil || !ls.state.SameReaders(snapshot, found) {
		return nil
	}
	return snapshot
}

// dropOld keeps the snapshots within their bounds.
func (ls *listingSnapshots) dropOld() {
	for len(ls.order) > 0 {
		oldest := ls.order[0]
		if len(ls.order) <= maxListingSnapshots && ls.state.ChangesSince(ls.byVersion[oldest]) <= maxListingChanges {
			return
		}
		delete(ls.byVersion, oldest)
		ls.order[0], ls.order = listingVersion{}, ls.order[1:]
	}
}
