package relay

// A relay answers status requests itself, from the replicas' reports, for they matter most when there is no master to ask.

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// probeTimeout is how long a replica has to answer before it is called unreachable.
const probeTimeout = 400 * time.Millisecond

// statusQueries holds the status requests that wait for fresh reports. The replicas
// are asked for those by a numbered probe, which serves all the requests since the last.
type statusQueries struct {
	lastProbe uint64
	waiting   []statusQuery // oldest first
}

type statusQuery struct {
	client    ClientID
	id, probe uint64
	deadline  clock.Instant
}

func (s *statusQueries) add(now clock.Instant, client ClientID, id uint64) {
	s.waiting = append(s.waiting, statusQuery{client, id, s.lastProbe + 1, now.Add(probeTimeout)})
}

// nextProbe returns the number of a probe to send, or zero if no query needs one.
func (s *statusQueries) nextProbe() uint64 {
	if n := len(s.waiting); n == 0 || s.waiting[n-1].probe <= s.lastProbe {
		return 0
	}
	s.lastProbe++
	return s.lastProbe
}

// takeReady removes and returns the queries whose probes have been answered, or have timed out.
func (s *statusQueries) takeReady(now clock.Instant, cell *cellView) (ready []statusQuery) {
	n := 0
	for n < len(s.waiting) && (now >= s.waiting[n].deadline || cell.allAnswered(s.waiting[n].probe)) {
		n++
	}
	ready, s.waiting = s.waiting[:n], s.waiting[n:]
	return ready
}

// answerStatus answers the queries that are ready.
func (r *Relay) answerStatus() {
	var answer *pb.Reply // shared by the queries of one probe
	var headroom *pb.Headroom
	var probe uint64
	for _, q := range r.statusQueries.takeReady(r.now, &r.cell) {
		if answer == nil || probe != q.probe {
			answer, probe = &pb.Reply{Status: r.cell.status(q.probe)}, q.probe
			answer.Status.Refusals = append(answer.Status.Refusals, r.past.describe()...)
			headroom = answer.Status.Headroom
			answer.Status.Headroom = withoutAccounts(headroom)
		}
		c, reply := r.clients.byID[q.client], answer
		if c != nil && c.principal.GetRole() == pb.Principal_ADMIN && headroom != nil {
			reply = &pb.Reply{Status: proto.CloneOf(answer.Status)}
			reply.Status.Headroom = headroom
		}
		r.finishCall(c, q.id, reply)
	}
}

// withoutAccounts leaves only the shares of the largest tenants, since anybody with a certificate may ask for the status.
func withoutAccounts(h *pb.Headroom) *pb.Headroom {
	if h == nil {
		return nil
	}
	public := &pb.Headroom{Resources: h.Resources, BusiestPart: h.BusiestPart, Busy: h.Busy}
	for _, t := range h.Tenants {
		public.Tenants = append(public.Tenants, &pb.Headroom_Tenant{Resource: t.Resource, Share: t.Share})
	}
	return public
}
