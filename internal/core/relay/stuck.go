package relay

import (
	"slices"

	"github.com/tallowmere/bastion/internal/pb"
)

// A link that drops large packets still makes new connections, which work until they carry one. Any proxy can tell
// that from its failed links. It admits to being stalled well before it takes itself to be cut off, so that if the
// fault is one that all proxies share, each finds the others stalled too, and none sends all its clients to them.
const (
	stalledAfterLinks = 2
	cutOffAfterLinks  = 5
)

// In TLS such a link makes no new connection, since a handshake needs large packets. The old links to the followers
// go on working, because they carry little. So a proxy also counts as cut off if, for this many rounds, neither a link nor a
// tunnel has reached a master that followers still have. They give up a master that is really silent several times sooner.
const cutOffAfterMissed = 20

func (r *Router) countMissedRound(rt *route) {
	isFollower := func(other *route) bool { return other != rt && r.hears(other) && r.follows(other, rt.to.Name) }
	isUnpinged := rt.active != nil && rt.active.report.Master == ""
	switch {
	case isUnpinged || !slices.ContainsFunc(r.routes, isFollower):
		rt.missedRounds = 0
	case rt.active == nil || rt.active.overdue():
		rt.missedRounds++
	}
}

// showsArrival reports whether a batch shows that what the proxy sends is still arriving. A reply
// does not, since it may be to a long poll that the master has held from before the fault.
func showsArrival(d *pb.Downlink) bool {
	return d.Pong || d.Taken > 0 || len(d.Renewals)+len(d.Renewed.GetSessions()) > 0
}

func (r *Router) missesMaster() bool {
	return slices.ContainsFunc(r.routes, func(rt *route) bool { return rt.missedRounds >= cutOffAfterMissed })
}

// testLink sends a large ping on a link whose forerunners have failed. Once the proxy's clients have left
// nothing else would show that the fault remains, and the cell would send them back. Nothing
// behind that ping may arrive, so the proxy first says how it is.
func (r *Router) testLink(l *link) {
	if status := r.relay.self.announced; status != nil {
		r.net.Send(l.id, &pb.Uplink{Proxy: status})
	}
	r.net.Send(l.id, &pb.Uplink{Ping: true, Padding: pb.PingPadding(pb.MaxPingPadding)})
}

// stuckRounds is stuckAfter in rounds of pings.
const stuckRounds = int(stuckAfter / pingEvery)

// isStuck reports whether a replica's own proxy cannot get calls to a master that others can reach,
// though small packets may pass: its link is too narrow for them, or drops large ones (P10). A proxy that
// stands alone needs more evidence, for the cause may be a busy master, and it has thousands of clients to move.
func (r *Router) isStuck(stalled bool) bool { return r.relay.self.isEmbedded() && r.callsWait(stalled) }

// callsWait reports whether the master has taken no changes for stuckAfter, or has yet to take some that old.
func (r *Router) callsWait(stalled bool) bool {
	unserved := r.unservedRounds >= stuckRounds && (stalled || r.hasCallsOut())
	return unserved || r.relay.uplink.priority.isStuck(r.relay.now)
}

// Either end of a link reports a batch that is slow to arrive, about once in a round, or less often if packets are rarer.
// It takes a second of that to show that the link is narrow.
const (
	slownessPerRound = 3
	narrowSlowness   = 40
	maxReportGap     = 8 // rounds: the time for a packet at 30 kbit/s, below which a link is taken for dead
)

// noteSlowBatch counts a report for all the rounds since the last, unless that was long ago.
func (rt *route) noteSlowBatch(round int) {
	rounds := max(round-rt.lastSlowRound, 1)
	if rounds > maxReportGap {
		rounds = 1
	}
	rt.slowness = min(rt.slowness+rounds*slownessPerRound, narrowSlowness*3/2)
	rt.lastSlowRound = round
}

// isCongested reports whether calls are waiting for the link itself, which has been carrying slow batches all the while.
// A master that is only busy reads its batches at full speed, and then withholds credit.
//
// The link may be full for only a few seconds, and with one tenant's calls (P11). So this
// sends no client away unasked. Those who are waiting ping, and the pong tells them.
func (r *Router) isCongested(toMaster *route) bool {
	u, now := &r.relay.uplink, r.relay.now
	return toMaster.slowness >= narrowSlowness && (r.callsWait(false) || u.priority.isBacklogged(now, u.large.isFull(now)) || u.reads.isBacklogged(now, false))
}

func (r *Router) hasCallsOut() bool { return len(r.relay.uplink.priority.batches) > 0 }

// showsProgress reports whether a batch from the master shows that the relay is getting through to it.
func (r *Router) showsProgress(d *pb.Downlink) bool {
	if r.hasCallsOut() {
		return d.Taken > 0 && !d.Bulk
	}
	return isAnswer(d)
}

// hasMaster reports whether a replica of this cell has lately said that it has a master.
func (r *Router) hasMaster(rt *route) bool {
	return r.hears(rt) && rt.active != nil && rt.active.report.Master != "" && rt.active.report.CellId == r.relay.Cell()
}
