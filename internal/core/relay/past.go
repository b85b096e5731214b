package relay

// If all of a cell's disks are put back to old images, no replica can tell. But whoever saw
// the lost part of its past can: the revision that it saw is one that the cell now lacks (R2).
// So a relay follows no master that lacks a revision which it has passed on, and passes
// on nothing for a client that has seen such a revision. See state/history.go.

import (
	"fmt"

	"github.com/tallowmere/bastion/internal/pb"
)

// pastSeen is what a relay knows of its cell's past.
type pastSeen struct {
	revision uint64  // the highest that any answer has rested on
	epoch    uint64  // the highest in which one has
	gaps     pb.Gaps // of the newest master, if there is one
	reached  uint64  // that master's revision. A gap beyond it is only planned.
	refused  string  // the master that lacks revision, if any
	skipped  bool    // it has gone on without that revision. Otherwise it may merely not know that it has been replaced.

	turnedAway []ClientID // since the last TakeTurnedAway
}

func (p *pastSeen) note(epoch, revision uint64) {
	if !p.skipped {
		p.epoch = max(p.epoch, epoch)
		p.revision = max(p.revision, revision)
	}
}

func (p *pastSeen) describe() []string {
	switch {
	case p.skipped:
		return []string{wentBack(p.revision, "proxy")}
	case p.refused != "":
		return []string{fmt.Sprintf("the server that was asked has seen revision %d, which %s lacks: "+
			"either %[2]s is master no longer, or the cell has gone back in time and needs its newest disks", p.revision, p.refused)}
	}
	return nil
}

func wentBack(revision uint64, who string) string {
	return fmt.Sprintf("the cell has gone back in time: it lacks revision %d, which this %s has seen. "+
		"Stop its replicas, and put their newest disks back; or to accept the loss, back it up, 'bastion restore' that, and restart its callers", revision, who)
}

// vetMaster returns the master that it is given, or none if that lacks a revision which the relay has seen.
func (r *Relay) vetMaster(master string, epoch uint64) (string, uint64) {
	history := r.cell.reports[master].GetHistory()
	gaps := pb.Gaps(history.GetGaps())
	r.past.reached = history.GetRevision()
	// A report is older than the answers that follow it, so only a new master's revision can be compared.
	isNew := master != r.uplink.master || epoch != r.uplink.epoch
	isBehind := isNew && history != nil && history.Revision < r.past.revision // mutant:R2-behind
	// A master that is behind has only planned its last gap. If it has been replaced, its successor's revisions may lie there.
	if isBehind && epoch < r.past.epoch {
		gaps = nil
	}
	r.past.skipped = gaps.Has(r.past.revision) // mutant:R2-skipped
	if isBehind || r.past.skipped {
		r.past.refused = master
		r.past.gaps = gaps
		return "", 0
	}
	hasNewGap := gaps.End() != r.past.gaps.End()
	r.past.refused = ""
	r.past.gaps = gaps
	if (isNew || hasNewGap) && len(gaps) > 0 {
		for _, c := range r.clients.byID {
			r.vetClient(c)
		}
	}
	return master, epoch
}

func (r *Relay) vetClient(c *client) {
	if !c.sawLostPast && r.past.gaps.Has(c.seen) {
		c.sawLostPast = true
		r.past.turnedAway = append(r.past.turnedAway, c.id)
	}
}

// SetClientSeen says which revision a client gave in its hello. Call it before FromClient.
func (r *Relay) SetClientSeen(id ClientID, revision uint64) {
	c := r.clients.byID[id]
	c.seen = revision
	r.vetClient(c)
}

// TakeTurnedAway returns, in no order, the clients that have been found to have seen
// a past which the cell has lost. Hang up on them: they are told why when they call again.
func (r *Relay) TakeTurnedAway() []ClientID {
	ids := r.past.turnedAway
	r.past.turnedAway = nil
	return ids
}

// WentBack returns an error if the cell has lost a revision that a client has seen. If it has
// only lost the relay's own, the client is not at fault, and the error is that of a server which cannot take it.
func (r *Relay) WentBack(seenByClient uint64) *pb.Error {
	switch {
	case r.past.gaps.Has(seenByClient) && seenByClient > r.past.reached:
		// Only a master that commits its gap shows that it has no successor, whose revisions may lie there.
		return pb.Errorf(pb.Code_OVERLOADED, "this client has seen revision %d, which this server's master lacks; that may have been replaced", seenByClient)
	case r.past.gaps.Has(seenByClient):
		return pb.Errorf(pb.Code_INVALID, "%s", wentBack(seenByClient, "client"))
	case r.past.skipped:
		return pb.Errorf(pb.Code_OVERLOADED, "%s", wentBack(r.past.revision, "proxy"))
	}
	return nil
}
