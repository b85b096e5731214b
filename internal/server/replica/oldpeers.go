package replica

import (
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/version"
)

// sharedVersion is the one cell version at which this release runs beside those whose protocol is old.
const sharedVersion = 3

// refuseOld returns why this replica does not work with one of such a release, or nil if it does (V3).
// Its own proxy goes by that too, since in an upgrade the master may be such a replica.
//
// Below that version its first entry as master would halt the other, which nobody has agreed to.
// Above it, the other can only be on an old or empty disk.
func (r *Replica) refuseOld() *pb.Error {
	const format = "%s has data of cell version %d, and so works with no replica of an earlier release; %s"
	switch v := r.status.Load().GetVersion(); {
	case v == 0 || v == sharedVersion: // mutant:V3-refuseOld
		return nil
	case v < sharedVersion:
		return pb.Errorf(pb.Code_INVALID, format, r.cfg.Name, v, version.BelowFloorAdvice)
	default:
		return pb.Errorf(pb.Code_INVALID, format, r.cfg.Name, v, "upgrade that one")
	}
}
