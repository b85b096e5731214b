package consensus

import (
	"maps"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// A refusal is a message that was not heeded because of an operator's mistake, by this replica or by another.
type refusal struct {
	reason    string
	hasMaster bool // the other replica's cell is working
	at        clock.Instant
}

// refusals sends this replica's refusals, and remembers the last between it and each
// other replica, in either direction, for the status and the operator's log.
type refusals struct {
	self     *localReplica
	follower *follower
	out      *output

	byName map[string]refusal // at most maxRefusals
}

const (
	// refusalShown is how long a refusal is remembered. Both sides keep trying, so one that lasts is renewed.
	refusalShown   = 3 * time.Second
	maxRefusals    = 2 * maxMembers
	maxReasonBytes = 1 << 10
)

// refuse tells the sender of msg why it is not heeded.
func (rs *refusals) refuse(now clock.Instant, msg *pb.PeerMessage, reason string) {
	rs.record(now, msg.From, reason, fromMaster(msg))
	reply := rs.self.message(pb.PeerMessage_REFUSAL, senderOf(msg), 0)
	reply.Reason, reply.HasMaster = reason, rs.follower.knownMaster(now) != ""
	rs.out.send(reply)
}

func (rs *refusals) record(now clock.Instant, name, reason string, hasMaster bool) {
	last, known := rs.recent(now)[name]
	if !known && len(rs.byName) >= maxRefusals || len(reason) > maxReasonBytes {
		return
	}
	rs.byName[name] = refusal{reason: reason, hasMaster: hasMaster, at: now}
	if last.reason != reason {
		rs.out.warn(reason)
	}
}

// recent forgets the refusals that have not been renewed, and returns the rest.
func (rs *refusals) recent(now clock.Instant) map[string]refusal {
	maps.DeleteFunc(rs.byName, func(_ string, r refusal) bool { return now.Sub(r.at) >= refusalShown })
	return rs.byName
}

func (rs *refusals) reasons(now clock.Instant) []string {
	var all []string
	for _, d := range rs.recent(now) {
		all = append(all, d.reason)
	}
	slices.Sort(all)
	return slices.Compact(all)
}

// ofThisReplica says why a working cell refuses this replica, or is empty. Both sides
// of a refusal look alike, so the one without a master is taken to be the stray.
func (rs *refusals) ofThisReplica(now clock.Instant) string {
	if rs.follower.knownMaster(now) != "" {
		return ""
	}
	for _, name := range slices.Sorted(maps.Keys(rs.recent(now))) {
		if d := rs.byName[name]; d.hasMaster && d.at > rs.follower.master.heard {
			return d.reason
		}
	}
	return ""
}
