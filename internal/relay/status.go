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

// A query is a status request that waits for fresh reports.
type query struct {
	client    *client
	id, probe uint64
	deadline  clock.Instant
}

func (r *Relay) askStatus(c *client, id uint64) {
	r.cell.queries = append(r.cell.queries, query{c, id, r.cell.probe + 1, r.now.Add(probeWait)})
}

// answerStatus answers the queries that are ready.
func (r *Relay) answerStatus() {
	c := &r.cell
	var answer *pb.Reply // shared by the queries of one probe
	var probe uint64
	for len(c.queries) > 0 && (r.now >= c.queries[0].deadline || c.answered(c.queries[0].probe)) {
		q := c.queries[0]
		c.queries = c.queries[1:]
		if answer == nil || probe != q.probe {
			answer, probe = &pb.Reply{Status: r.status(q.probe)}, q.probe
		}
		r.reply(r.clients[q.client.id], q.id, answer)
	}
}

// probe asks the replicas for reports, once for all the queries since it last did.
func (r *Relay) probe() {
	c := &r.cell
	if n := len(c.queries); n > 0 && c.queries[n-1].probe > c.probe {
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
	master, epoch := r.cell.newestMaster()
	for _, a := range r.cell.replicas {
		rs := &pb.ReplicaStatus{Name: a.Name, Addr: a.Addr, State: "unreachable"}
		if report := r.cell.reports[a.Name]; report.GetProbe() >= probe && report.Status != nil {
			rs.State, rs.Applied, rs.Detail = report.Status.State, report.Status.Applied, report.Status.Detail
			rs.Version, rs.Program = report.Status.Version, report.Status.Program
			status.Version = max(status.Version, rs.Version)
			status.Refusals = append(status.Refusals, report.Status.Refusals...)
			if a.Name == master {
				status.Master, status.Epoch, status.Sessions = a.Name, epoch, report.Status.Sessions
				status.Spare, status.Succession = report.Status.Spare, report.Status.Succession
			}
		}
		status.Replicas = append(status.Replicas, rs)
	}
	slices.Sort(status.Refusals)
	status.Refusals = slices.Compact(status.Refusals)
	return status
}
