package master

import (
	"github.com/tallowmere/bastion/internal/core/master/lease"
	"github.com/tallowmere/bastion/internal/core/master/link"
	"github.com/tallowmere/bastion/internal/core/master/shard"
	"github.com/tallowmere/bastion/internal/pb"
)

// dealKeepAlives gives those of a batch to their shards.
func (m *Master) dealKeepAlives(from *link.Link, via *lease.Streak, up *pb.Uplink) {
	tokens, stamps := up.KeepAlives.GetSessions(), up.KeepAlives.GetStamps()
	if len(tokens) == 0 || len(tokens) != len(stamps) {
		return
	}
	from.Renews = true
	batch := &shard.KeepAliveBatch{Size: len(tokens), From: from, Via: via, Tracker: up.Tracker, Tracked: up.Tracked && up.Tracker != 0}
	for i, token := range tokens {
		m.shards.AddKeepAlive(shard.KeepAlive{Sender: shard.SenderOf(from, token), Batch: batch, Stamp: stamps[i]})
	}
}

// answerKeepAlive takes a KeepAlive from its shard, and decides it if that could not.
func (m *Master) answerKeepAlive(k *shard.KeepAlive) {
	out := k.Batch.From.UrgentBatch()
	switch {
	case k.Refused:
	case k.Session == nil:
		out.Ended = append(out.Ended, k.Token)
	case !k.Decided:
		m.renewer.Renew(m.now, k, m.sessions.Of(k.Session))
	}
	if k.Until == 0 {
		return
	}
	m.diag.stats.Renewals++
	k.Batch.Via.NoteLease(k.Until)
	if !k.Batch.Tracked && k.Session.InterestCount() > 0 {
		m.invalidator.wide.NoteMoved(m.now)
	}
	if k.Long != nil {
		k.Batch.From.Renew(k.Long)
		return
	}
	if out.Leases == nil { // they may grow before the batch is sent, and it must not say more than we counted
		out.Leases = m.sessions.Lengths()
		out.RenewedEpoch = m.epoch
		out.Renewed.Sessions = make([]uint64, 0, k.Batch.Size)
		out.Renewed.Stamps = make([]int64, 0, k.Batch.Size)
	}
	out.RenewedEpoch = min(out.RenewedEpoch, k.Epoch)
	out.Renewed.Sessions = append(out.Renewed.Sessions, k.Token)
	out.Renewed.Stamps = append(out.Renewed.Stamps, k.Stamp)
}
