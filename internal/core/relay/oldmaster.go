package relay

// A master of a release that knows no later version than the floor may be an image of a former member (P13).
// It may also be a member that has gone back, which P12 allows. These are told apart by who follows it.

import (
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/version"
)

// versionsSeen has the highest cell versions that the relay has heard of from its own cell.
type versionsSeen struct{ atMaster, anywhere uint32 }

func (r *Relay) noteVersion(from string, report *pb.Report) {
	if report.CellId != r.cell.id {
		return
	}
	r.versions.anywhere = max(r.versions.anywhere, report.Status.GetVersion())
	if from == r.uplink.master {
		r.versions.atMaster = max(r.versions.atMaster, report.Status.GetVersion())
	}
}

// TrustsOldMaster reports whether the relay may link to a replica of such a release. It must have seen its cell
// serve at the floor, and never above, and a replica that it already trusts must follow that one now.
func (r *Relay) TrustsOldMaster(name string) bool {
	if r.versions.atMaster != version.Floor || r.versions.anywhere != version.Floor {
		return false
	}
	for _, report := range r.cell.reports {
		if report.Master == name && report.CellId == r.cell.id && report.Status.GetVersion() == version.Floor {
			return true
		}
	}
	return false
}

var errNoFeeds = &pb.Reply{Error: pb.Errorf(pb.Code_INVALID, "the master runs an earlier release, which cannot read or follow a subtree; upgrade every replica")}

// explainOldMaster returns a reply, or says why in its place if it is such a master's refusal of a request that it does not know.
func (r *Relay) explainOldMaster(k *call, reply *pb.Reply) *pb.Reply {
	isRefusedFeed := k.Feed != nil && reply.Error.GetCode() == pb.Code_INVALID // though we found it valid
	if isRefusedFeed && r.versions.atMaster == version.Floor {
		return errNoFeeds
	}
	return reply
}
