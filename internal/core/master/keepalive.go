package master

import (
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// A keepAliveBatch is what the KeepAlives of one Uplink have in common.
type keepAliveBatch struct {
	from    *link
	via     *heartbeatStreak
	tracker uint64
	tracked bool // the proxy knows what these sessions may cache
}

// A keepAlive is one session's request for a renewal, and then the decision.
type keepAlive struct {
	sender
	batch *keepAliveBatch
	stamp int64

	decided bool
	until   clock.Instant      // the end of the session's lease; zero if it was not renewed
	epoch   uint64             // of the renewal
	long    *pb.SessionRenewal // nil if the short form will do
}

// A renewal is what the answer to a KeepAlive says, beside the leases.
type renewal struct {
	owed      []*pb.Invalidation
	epoch     uint64 // zero if the session may have missed more than that (C6)
	interests *pb.InterestKeys
}

// dealKeepAlives gives those of a batch to their shards.
func (m *Master) dealKeepAlives(from *link, via *heartbeatStreak, up *pb.Uplink) {
	tokens, stamps := up.KeepAlives.GetSessions(), up.KeepAlives.GetStamps()
	if len(tokens) == 0 || len(tokens) != len(stamps) {
		return
	}
	from.renews = true
	batch := &keepAliveBatch{from: from, via: via, tracker: up.Tracker, tracked: up.Tracked && up.Tracker != 0}
	for i, token := range tokens {
		m.shards.addKeepAlive(keepAlive{sender: from.sender(token), batch: batch, stamp: stamps[i]})
	}
}

// isRoutine reports whether the renewal would write to nothing but the session's own lease, so that a shard may make it.
func (k *keepAlive) isRoutine(lease *sessionLease) bool { return k.batch.tracked && lease.owesLittle() }

// A renewer decides KeepAlives.
type renewer struct {
	epoch       uint64
	sessions    *sessionTable
	invalidator *invalidator
}

// renew renews a session, whatever it owes, unless the cell has decided to end it (L4).
func (rn renewer) renew(now clock.Instant, k *keepAlive, lease *sessionLease) {
	sess := k.session
	k.decided = true
	if pb.Supersedes(k.stamp, lease.stamp) {
		lease.route = k.batch.from
		lease.stamp = k.stamp
	}
	if lease.expiring || sess.Evicted || sess.Ending() { // mutant:L4-keepAlive
		return
	}
	r := renewal{owed: rn.invalidator.unacknowledged(now, sess, lease), epoch: rn.epoch}
	if !k.batch.tracked {
		rn.invalidator.completeUntracked(now, sess, k.batch.tracker, &r)
	}
	rn.sessions.expiry.noteContact(now, sess, lease, k.batch.via)
	granted := rn.sessions.extend(now, sess, lease, k.batch.via)
	k.until = lease.sessionUntil
	k.epoch = r.epoch
	if len(r.owed) > 0 || r.interests != nil || granted != rn.sessions.granted { // the short form has no room for invalidations (C5), or for lengths of its own // mutant:C5-keepAlive
		long := &pb.Renewal{KeepAlive: k.stamp, Leases: granted, Unacknowledged: r.owed, Epoch: r.epoch}
		k.long = &pb.SessionRenewal{Session: k.token, Renewal: long, Interests: r.interests}
	}
}

// answerKeepAlive takes a KeepAlive from its shard, and decides it if that could not.
func (m *Master) answerKeepAlive(k *keepAlive) {
	out := k.batch.from.urgentBatch()
	switch {
	case k.refused:
	case k.session == nil:
		out.Ended = append(out.Ended, k.token)
	case !k.decided:
		m.renewer.renew(m.now, k, m.sessions.of(k.session))
	}
	if k.until == 0 {
		return
	}
	m.diag.stats.Renewals++
	k.batch.via.noteLease(k.until)
	if k.long != nil {
		k.batch.from.renew(k.long)
		return
	}
	if out.Leases == nil { // they may grow before the batch is sent, and it must not say more than we counted
		out.Leases = m.sessions.granted
		out.RenewedEpoch = m.epoch
	}
	out.RenewedEpoch = min(out.RenewedEpoch, k.epoch)
	out.Renewed.Sessions = append(out.Renewed.Sessions, k.token)
	out.Renewed.Stamps = append(out.Renewed.Stamps, k.stamp)
}
