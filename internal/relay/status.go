package relay

import (
	"maps"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// probeWait is how long a replica has to answer before it is called unreachable.
const probeWait = 400 * time.Millisecond

// cell is what the relay knows of the replicas. It answers status requests
// from that, for they matter most when there is no master to ask.
type cell struct {
	replicas []*pb.Address
	applied  uint64                // the index as of which those are the members
	reports  map[string]*pb.Report // the last from each linked replica

	proxies []*pb.ProxyStatus // the latest roster
	self    self
	usher   usher

	probe   uint64 // the last sent
	queries []query
}

// Replicas returns the members that the caller should keep links to; none until a replica has reported.
func (r *Relay) Replicas() []*pb.Address { return r.cell.replicas }

// learnReplicas believes the master, or else whoever has applied the most: the
// master may have joined while we were away, so that we have no link to it.
func (r *Relay) learnReplicas(from string, report *pb.Report) {
	if applied := report.Status.GetApplied(); from == r.master || applied >= r.cell.applied {
		r.cell.replicas, r.cell.applied = report.Replicas, applied
	}
	if report.Roster != nil && (from == r.master || r.master == "") {
		r.cell.proxies = report.Roster.Proxies
	}
}

// A query is a status request that waits for fresh reports.
type query struct {
	client    *client
	id, probe uint64
	deadline  clock.Instant
}

func (r *Relay) askStatus(now clock.Instant, c *client, id uint64) {
	r.cell.queries = append(r.cell.queries, query{c, id, r.cell.probe + 1, now.Add(probeWait)})
}

// answerStatus answers the queries that are ready, and probes for the newest.
// A zero now is before every deadline.
func (r *Relay) answerStatus(now clock.Instant) {
	c := &r.cell
	for len(c.queries) > 0 && (now >= c.queries[0].deadline || c.answered(c.queries[0].probe)) {
		q := c.queries[0]
		c.queries = c.queries[1:]
		r.reply(r.clients[q.client.id], q.id, &pb.Reply{Status: r.status(q.probe)})
	}
	if n := len(c.queries); n > 0 && now != 0 && c.queries[n-1].probe > c.probe {
		c.probe++
		for _, name := range slices.Sorted(maps.Keys(c.reports)) {
			r.out.ToReplica(name, &pb.Uplink{Probe: c.probe})
		}
	}
}

func (c *cell) answered(probe uint64) bool {
	for _, report := range c.reports {
		if report.Probe < probe {
			return false
		}
	}
	return len(c.reports) > 0
}

func (r *Relay) status(probe uint64) *pb.CellStatus {
	status := &pb.CellStatus{Proxies: r.cell.proxies}
	for _, a := range r.cell.replicas {
		rs := &pb.ReplicaStatus{Name: a.Name, Addr: a.Addr, State: "unreachable"}
		if report := r.cell.reports[a.Name]; report.GetProbe() >= probe && report.Status != nil {
			rs.State, rs.Applied, rs.Detail = report.Status.State, report.Status.Applied, report.Status.Detail
			if a.Name == r.master {
				status.Master, status.Epoch, status.Sessions = a.Name, r.epoch, report.Status.Sessions
				status.Spare = report.Status.Spare
			}
		}
		status.Replicas = append(status.Replicas, rs)
	}
	return status
}
