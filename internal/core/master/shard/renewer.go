package shard

import (
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/master/lease"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/prefetch"
)

// FreeListedInterests is how many interests an untracked session's renewal may list without any budget.
const FreeListedInterests = 64

// A leaseRequest is one session's KeepAlive, or its acknowledgement of an invalidation of this epoch.
type leaseRequest struct {
	Sender
	batch *Batch
	isAck bool
	id    uint64 // of the invalidation
	stamp int64  // of the KeepAlive
}

// A Renewal is what the answer to a KeepAlive says, beside the leases.
type Renewal struct {
	Owed      []*pb.Invalidation
	Epoch     uint64 // zero if the session may have missed more than that (C6)
	Interests *pb.InterestKeys
}

// A Renewer has what it takes to decide KeepAlives.
type Renewer struct {
	Epoch    uint64
	Sessions *lease.Table
	Ledger   *lease.Ledger
	// CompleteUntracked adds what is needed if the proxy does not know what the session may cache. Shards call it side by side.
	CompleteUntracked func(now clock.Instant, sess *state.Session, tracker uint64, r Renewal) Renewal
}

func (s *Shard) unpackLeases(b Batch) {
	for _, acks := range b.Acks {
		if acks.Ack.GetEpoch() != s.renewer.Epoch { // mutant:C7-acknowledge
			continue // C7
		}
		for _, token := range acks.Sessions {
			s.leases.Push(leaseRequest{Sender: Sender{Token: token}, batch: &b, isAck: true, id: acks.Ack.GetId()})
		}
	}
	for i, token := range b.Tokens {
		s.leases.Push(leaseRequest{Sender: Sender{Token: token}, batch: &b, stamp: b.Stamps[i]})
	}
}

// StepLeases takes a few acknowledgements and KeepAlives.
func (s *Shard) StepLeases(now clock.Instant) {
	for s.leases.Len() < leasesPerStep && s.leaseBatches.size > 0 {
		s.unpackLeases(s.leaseBatches.pop())
	}
	requests := s.leases.Peek(leasesPerStep)
	for i := range requests {
		s.lookups.Session(requests[i].Token)
	}
	s.lookups.Prefetch(s.state)
	for i := range requests {
		r := &requests[i]
		if s.identify(&r.Sender, r.batch.From); r.Session != nil {
			prefetch.Object(s.renewer.Sessions.Of(r.Session))
		}
	}
	for i := range requests {
		s.answerLease(now, &requests[i])
	}
	s.leases.Drop(len(requests))
}

func (s *Shard) answerLease(now clock.Instant, r *leaseRequest) {
	if r.Session == nil {
		if !r.isAck && !r.Refused {
			out := r.batch.From.OfShard.UrgentBatch()
			out.Ended = append(out.Ended, r.Token)
		}
		return
	}
	record := s.renewer.Sessions.Of(r.Session)
	record.Lock()
	defer record.Unlock()
	if r.isAck {
		s.acknowledged = record.Acknowledge(r.id, s.acknowledged)
	} else {
		s.renew(now, r, record)
	}
}

// renew renews a session, whatever it owes, unless the cell has decided to end it (L4).
func (s *Shard) renew(now clock.Instant, k *leaseRequest, record *lease.Record) {
	rn, sess, b := &s.renewer, k.Session, k.batch
	record.NoteKeepAlive(b.From, k.stamp)
	if record.Expiring || sess.Evicted || sess.Ending() { // mutant:L4-keepAlive
		return
	}
	r := Renewal{Owed: rn.Ledger.Unacknowledged(now, sess, record), Epoch: rn.Epoch}
	if !b.Tracked {
		r = rn.CompleteUntracked(now, sess, b.Tracker, r)
	}
	if b.VoidsCaches {
		r.Owed = rn.Ledger.Summary()
	}
	granted := rn.Sessions.Renew(now, sess, record, b.Via)
	s.renewals++
	// The short form has no room for invalidations (C5), or for lengths of its own. Those in it share an epoch.
	needsLongForm := r.Interests != nil || r.Epoch == 0 || granted != rn.Sessions.Lengths()
	if len(r.Owed) > 0 || needsLongForm { // mutant:C5-keepAlive
		long := &pb.Renewal{KeepAlive: k.stamp, Leases: granted, Unacknowledged: r.Owed, Epoch: r.Epoch, Horizon: b.Horizon}
		b.From.OfShard.Renew(&pb.SessionRenewal{Session: k.Token, Renewal: long, Interests: r.Interests})
		return
	}
	out := b.From.OfShard.UrgentBatch()
	if out.Leases == nil { // they may grow before the batch is sent, and it must not say more than we counted
		out.Leases = granted
		out.RenewedEpoch = rn.Epoch
		out.ExpectRenewed(len(b.Tokens))
	}
	if out.RenewedHorizon == nil || b.Horizon.GrantedAt < out.RenewedHorizon.GrantedAt { // mutant:C6-leastHorizon
		out.RenewedHorizon = b.Horizon
	}
	out.Renewed.Sessions = append(out.Renewed.Sessions, k.Token)
	out.Renewed.Stamps = append(out.Renewed.Stamps, k.stamp)
}
