package relay

import "github.com/tallowmere/bastion/internal/pb"

// strandAfter is stuckAfter in rounds of pings.
const strandAfter = int(stuckAfter / pingEvery)

// isStranded reports whether a replica's own proxy cannot get calls to a master that others can reach,
// though small packets may pass: its link is too narrow for them, or drops large ones (P10). A proxy that
// stands alone does not judge that. The cause may be a busy master, and it has thousands of clients to move.
func (r *Router) isStranded(stalled bool) bool {
	inVain := r.inVain >= strandAfter && (stalled || r.hasCallsOut())
	return r.relay.isEmbedded() && (inVain || r.relay.pending.prompt.isStuck(r.relay.now))
}

func (r *Router) hasCallsOut() bool { return r.relay.pending.prompt.out > 0 }

// endsWait reports whether a batch from the master shows that the relay is getting through to it.
func (r *Router) endsWait(d *pb.Downlink) bool {
	if r.hasCallsOut() {
		return d.Taken > 0 && !d.Bulk
	}
	return isAnswer(d)
}

// hasMaster reports whether a replica of this cell has lately said that it has a master.
func (r *Router) hasMaster(rt *route) bool {
	return r.hears(rt) && rt.used != nil && rt.used.report.Master != "" && rt.used.report.CellId == r.relay.Cell()
}
