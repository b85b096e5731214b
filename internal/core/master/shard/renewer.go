package shard

import (
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/master/lease"
	"github.com/tallowmere/bastion/internal/core/master/link"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// FreeListedInterests is how many interests an untracked session's renewal may list without any budget.
const FreeListedInterests = 64

// A KeepAliveBatch is what the KeepAlives of one Uplink have in common.
type KeepAliveBatch struct {
	Size    int // how many there are
	From    *link.Link
	Via     *lease.Streak
	Tracker uint64
	Tracked bool // the proxy knows what these sessions may cache
}

// A KeepAlive is one session's request for a renewal, and then the decision.
type KeepAlive struct {
	Sender
	Batch *KeepAliveBatch
	Stamp int64

	Decided bool
	Until   clock.Instant      // the end of the session's lease; zero if it was not renewed
	Epoch   uint64             // of the renewal
	Long    *pb.SessionRenewal // nil if the short form will do
}

// A Renewal is what the answer to a KeepAlive says, beside the leases.
type Renewal struct {
	Owed      []*pb.Invalidation
	Epoch     uint64 // zero if the session may have missed more than that (C6)
	Interests *pb.InterestKeys
}

// isRoutine reports whether the renewal would write to nothing but the session's own lease, so that a shard may make it.
func (k *KeepAlive) isRoutine(record *lease.Record) bool {
	listsLittle := k.Batch.Tracked || k.Session.InterestCount() <= FreeListedInterests
	return listsLittle && record.OwesLittle()
}

// A Renewer decides KeepAlives.
type Renewer struct {
	Epoch    uint64
	Sessions *lease.Table
	Ledger   *lease.Ledger
	// CompleteUntracked adds what is needed if the proxy does not know what the session may cache.
	// It must write nothing, unless the session has more than FreeListedInterests.
	CompleteUntracked func(now clock.Instant, sess *state.Session, tracker uint64, r Renewal) Renewal
}

// Renew renews a session, whatever it owes, unless the cell has decided to end it (L4).
func (rn Renewer) Renew(now clock.Instant, k *KeepAlive, record *lease.Record) {
	sess := k.Session
	k.Decided = true
	record.NoteKeepAlive(k.Batch.From, k.Stamp)
	if record.Expiring || sess.Evicted || sess.Ending() { // mutant:L4-keepAlive
		return
	}
	r := Renewal{Owed: rn.Ledger.Unacknowledged(now, sess, record), Epoch: rn.Epoch}
	if !k.Batch.Tracked {
		r = rn.CompleteUntracked(now, sess, k.Batch.Tracker, r)
	}
	granted, until := rn.Sessions.Renew(now, sess, record, k.Batch.Via)
	k.Until = until
	k.Epoch = r.Epoch
	if len(r.Owed) > 0 || r.Interests != nil || granted != rn.Sessions.Lengths() { // the short form has no room for invalidations (C5), or for lengths of its own // mutant:C5-keepAlive
		long := &pb.Renewal{KeepAlive: k.Stamp, Leases: granted, Unacknowledged: r.Owed, Epoch: r.Epoch}
		k.Long = &pb.SessionRenewal{Session: k.Token, Renewal: long, Interests: r.Interests}
	}
}
