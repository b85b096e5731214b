package relay

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tallowmere/bastion/internal/pb"
)

// A cellView is what a relay has learned of its cell from the replicas' reports.
type cellView struct {
	id       uint64 // zero until known
	presumed uint64 // until then, the cell whose status is shown; zero if there is no telling
	replicas []*pb.Address
	fixed    bool                  // no report may change those, since any may be another cell's
	applied  uint64                // the index as of which those are the members
	source   string                // the replica that listed them
	reports  map[string]*pb.Report // the last from each linked replica
	proxies  []*pb.ProxyStatus     // the latest list of proxies
	absent   *pb.Inventory         // what came with that; it may be nil

	ancestors []uint64 // the ids of the cells that this one was restored from; a Welcome shares it

	cellAt map[string]uint64 // by replica, the cell in its last report, even a foreign one
}

func newCellView() cellView {
	return cellView{reports: map[string]*pb.Report{}, cellAt: map[string]uint64{}}
}

// setID forgets whatever may have come from another cell.
func (v *cellView) setID(id, presumed uint64) {
	if v.shownID() != cmp.Or(id, presumed) {
		v.proxies, v.absent, v.ancestors = nil, nil, nil
	}
	v.id, v.presumed = id, presumed
	maps.DeleteFunc(v.reports, func(_ string, report *pb.Report) bool { return v.isForeign(report) })
	v.replicas, v.fixed, v.applied, v.source = nil, false, 0, ""
}

// shownID returns the id of the cell that the view describes, or zero.
func (v *cellView) shownID() uint64 { return cmp.Or(v.id, v.presumed) }

// isForeign reports whether a report is known to come from another cell of the same name.
func (v *cellView) isForeign(report *pb.Report) bool {
	return v.shownID() != 0 && report.CellId != 0 && report.CellId != v.shownID()
}

// leadsElsewhere reports whether the link to a replica is known to end in a cell other than the one that the relay has joined.
func (v *cellView) leadsElsewhere(name string) bool {
	return v.id != 0 && v.cellAt[name] != 0 && v.cellAt[name] != v.id
}

// isUnverified reports whether a report comes from a cell that may or may not be this one.
func (v *cellView) isUnverified(report *pb.Report) bool {
	return v.shownID() == 0 && report.CellId != 0
}

// linked returns the names of the replicas that can be heard, in order.
func (v *cellView) linked() []string { return slices.Sorted(maps.Keys(v.reports)) }

// newestMaster returns the linked replica that claims the highest epoch, if any.
func (v *cellView) newestMaster() (name string, epoch uint64) {
	for replica, report := range v.reports {
		if e := report.Status.GetEpoch(); e > epoch { // no two replicas have one epoch
			name, epoch = replica, e
		}
	}
	return name, epoch
}

// ownMaster is newestMaster, but only if that is known to be of this cell.
func (v *cellView) ownMaster() (name string, epoch uint64) {
	name, epoch = v.newestMaster()
	if report := v.reports[name]; report.GetCellId() != v.id || report.GetStatus().IsBelowFloor() { // mutant:V3-ownMaster
		return "", 0
	}
	return name, epoch
}

// learnMembers believes the master. With none it believes whoever has applied the
// most: the master may have joined while we were away, so that we have no link to it.
// Among equals it keeps to one, since their lists differ while a cell is being moved.
func (v *cellView) learnMembers(from, master string, report *pb.Report) {
	if v.fixed {
		return
	}
	if report.CellId == v.shownID() && len(report.Ancestors) > 0 { // a replica that awaits its first snapshot knows of none
		v.ancestors = report.Ancestors
	}
	applied := report.Status.GetApplied()
	winsTie := from == v.source || v.reports[v.source] == nil
	if from == master || master == "" && (applied > v.applied || applied == v.applied && winsTie) {
		v.replicas, v.applied, v.source = report.Replicas, applied, from
	}
	if report.ProxyList != nil && from == v.source && (from == master || master == "") { // the others may have empty disks
		v.absent = report.ProxyList.Absent
	}
	if report.ProxyList != nil && (from == master || master == "") {
		v.proxies = report.ProxyList.Proxies
	}
}

// allAnswered reports whether every linked replica has answered a probe, and there is at least one.
func (v *cellView) allAnswered(probe uint64) bool {
	for _, report := range v.reports {
		if report.Probe < probe {
			return false
		}
	}
	return len(v.reports) > 0
}

// status describes the cell. A replica that has not answered the probe is unreachable.
func (v *cellView) status(probe uint64) *pb.CellStatus {
	status := &pb.CellStatus{Proxies: v.proxies, MissingProxies: v.missingProxies()}
	master, epoch := v.newestMaster()
	for _, a := range v.replicas {
		rs := &pb.ReplicaStatus{Name: a.Name, Addr: a.Addr, State: "unreachable", Zone: v.absent.ZoneOf(a.Name)}
		switch report := v.reports[a.Name]; {
		case report.GetProbe() < probe || report.Status == nil:
		case v.isUnverified(report):
			rs.State = "unverified"
			rs.Detail = "a replica of cell " + pb.CellID(report.CellId) + " answers here; the server that was asked has yet to join a cell, and cannot tell if that is its own"
		default:
			rs.State, rs.Applied, rs.Detail = report.Status.State, report.Status.Applied, report.Status.Detail
			rs.Version, rs.Program = report.Status.Version, report.Status.Program
			rs.Zone, rs.Run = report.Status.Zone, report.Status.Run
			status.Version = max(status.Version, rs.Version)
			status.Refusals = append(status.Refusals, report.Status.Refusals...)
			if a.Name == master {
				status.Master, status.Epoch, status.Sessions = a.Name, epoch, report.Status.Sessions
				status.Spare, status.Succession = report.Status.Spare, report.Status.Succession
				status.FitVoters = report.Status.FitVoters
				status.SurvivableLosses = report.Status.SurvivableLosses
				status.Tolerance = report.Status.Tolerance
				status.Headroom = report.Headroom
			}
		}
		status.Replicas = append(status.Replicas, rs)
	}
	slices.Sort(status.Refusals)
	status.Refusals = slices.Compact(status.Refusals)
	return status
}

func (v *cellView) awaitsVouch() bool {
	for _, report := range v.reports {
		if report.AwaitsVouch {
			return true
		}
	}
	return false
}
