package replica

import (
	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/version"
)

// sharedVersion is the one cell version at which this release runs beside those whose protocol is old.
const sharedVersion = 3

// refuseOld returns why this replica does not work with one of such a release, or nil if it does (V3).
//
// Below that version its first entry as master would halt the other, which nobody has agreed to.
// Above it, the other can only be on an old or empty disk.
func (r *Replica) refuseOld() *pb.Error {
	const format = "%s has data of cell version %d, and so works with no replica of an earlier release; %s"
	v := r.status.Load().GetVersion()
	if v != 0 && v < sharedVersion {
		v = max(v, r.loggedVersion) // only a master can tell us that those entries are committed
	}
	switch {
	case v == 0 || v == sharedVersion: // mutant:V3-refuseOld
		return nil
	case v < sharedVersion:
		return pb.Errorf(pb.Code_INVALID, format, r.cfg.Name, v, version.BelowFloorAdvice)
	default:
		return pb.Errorf(pb.Code_INVALID, format, r.cfg.Name, v, "upgrade that one")
	}
}

// refuseOldMaster is refuseOld for the replica's own proxy, which in an upgrade must serve from such a master.
// A replica that has no state is in no upgrade yet, and what it has found may be old images of former members (P13).
func (r *Replica) refuseOldMaster(string) *pb.Error {
	if r.status.Load().GetVersion() == 0 {
		return pb.Errorf(pb.Code_INVALID, "%s serves from a master of an earlier release only once it has joined that cell", r.cfg.Name)
	}
	return r.refuseOld()
}

// versionOfLog returns the highest cell version in the entries that the store has yet to apply, or 0.
func versionOfLog(found consensus.Disk) (highest uint32) {
	at := found.Position
	for _, e := range found.Entries {
		if e.GetIndex() != at.Index+1 {
			continue
		}
		next, entry, err := at.Replay(e)
		if err != nil {
			break // it is reported when it is applied
		}
		at = next
		if batch, err := state.DecodeEntry(entry.Data); err == nil {
			highest = max(highest, batch.Version)
		}
	}
	return highest
}
