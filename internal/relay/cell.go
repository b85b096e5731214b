package relay

import (
	"maps"
	"slices"

	"github.com/tallowmere/bastion/internal/pb"
)

// cell is what the relay knows of the replicas. It answers status requests
// from that, for they matter most when there is no master to ask.
type cell struct {
	id       uint64 // zero until known
	replicas []*pb.Address
	applied  uint64                // the index as of which those are the members
	reports  map[string]*pb.Report // the last from each linked replica

	proxies []*pb.ProxyStatus // the latest roster

	probe   uint64 // the last sent
	queries []query
}

// BelongTo says which cell this is. The relay follows no master of any other (P13).
func (r *Relay) BelongTo(cell uint64) {
	r.cell.id = cell
	maps.DeleteFunc(r.cell.reports, func(_ string, report *pb.Report) bool { return r.cell.isForeign(report) })
	r.cell.replicas, r.cell.applied = nil, 0 // they may have been another cell's
	r.follow()
}

// Cell returns what BelongTo was told, or zero.
func (r *Relay) Cell() uint64 { return r.cell.id }

// isForeign reports whether a report is known to come from another cell of the same name.
func (c *cell) isForeign(report *pb.Report) bool {
	return c.id != 0 && report.CellId != 0 && report.CellId != c.id
}

// newestMaster returns the linked replica that claims the highest epoch, if any.
func (c *cell) newestMaster() (name string, epoch uint64) {
	for replica, report := range c.reports {
		if e := report.Status.GetEpoch(); e > epoch { // no two replicas have one epoch
			name, epoch = replica, e
		}
	}
	return name, epoch
}

// Replicas returns the members that the caller should keep links to; none until a replica of this cell has reported.
func (r *Relay) Replicas() []*pb.Address { return r.cell.replicas }

// learnReplicas believes the master. With none it believes whoever has applied the
// most: the master may have joined while we were away, so that we have no link to it.
func (r *Relay) learnReplicas(from string, report *pb.Report) {
	if applied := report.Status.GetApplied(); from == r.master || r.master == "" && applied >= r.cell.applied {
		r.cell.replicas, r.cell.applied = report.Replicas, applied
	}
	if report.Roster != nil && (from == r.master || r.master == "") {
		r.cell.proxies = report.Roster.Proxies
	}
}

// LinkDown notes that a replica can no longer be heard.
func (r *Relay) LinkDown(name string) {
	delete(r.cell.reports, name)
	r.follow()
}

// follow turns to the newest master, and gives it all that is unanswered.
func (r *Relay) follow() {
	master, epoch := r.cell.newestMaster()
	if r.cell.reports[master].GetCellId() != r.cell.id {
		master, epoch = "", 0
	}
	if master == r.master && epoch == r.epoch {
		return
	}
	r.master, r.epoch, r.outage = master, epoch, false
	r.shelf = shelf{}
	r.resend()
}

// relink notes that a replica is reached by a new link. The report is
// taken first, since the link may not lead to the process that the last one did.
func (r *Relay) relink(name string, report *pb.Report) {
	epoch := r.epoch
	r.FromReplica(name, &pb.Downlink{Report: report})
	if name == r.master && epoch == r.epoch {
		r.resend()
	}
}

// resend starts afresh with the master, which has had nothing by the present link.
func (r *Relay) resend() {
	r.pending = pending{began: r.now}
	if r.master == "" {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(r.clients)) {
		c := r.clients[id]
		c.keepAliveQueued = false
		if r.bySession[c.token] == c { // no renewal ever reaches a connection that its session has left
			r.queueKeepAlive(c)
		}
		r.queueArrival(c)
		r.requeue(c)
	}
	r.flushKeepAlives()
}
