package consensus

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// L1: the log is the master lease.
//
// A master's lease runs for M from the moment it proposed its newest committed
// entry. Every successor holds that entry, and cannot have received it before
// it was proposed. So a successor that waits M, plus drift, from when it last
// received any entry (or started, and so forgot when) has outlasted every
// lease there is. Nothing here depends on how votes are given, so restarts,
// forced elections and membership changes cannot break it.
//
// Replicas may be configured with different M, so the log says how long a
// lease may be. A master takes no more than the committed length, and lowers
// that only once its own wait is over: until then a predecessor's longer lease
// may still run, and its own successor must know.

// maxLease bounds the lease length that a log may declare.
const maxLease = time.Minute

// maxRenewals is how many entries may be in flight before renewing is pointless.
const maxRenewals = 16

// Mastership says whether a replica may act as master.
type Mastership struct {
	// Term is the replica's current term. Each has at most one master.
	Term uint64

	// Serving means that this replica is master of Term, has been handed every
	// entry of earlier terms, and has outlasted all earlier leases. Once true,
	// it stays so until the replica leaves office, for good in that term.
	Serving bool

	// Until is when the lease ends unless it is renewed; zero if not Serving. A
	// Serving master's lease may lapse and resume. Check it after reading an answer.
	Until clock.Instant

	// Note is what the previous master passed to HandOver, if this one is Serving
	// and follows it directly. Otherwise it is empty.
	Note []byte
}

// Holds reports whether the lease is valid at now.
func (m Mastership) Holds(now clock.Instant) bool { return now < m.Until }

// Mastership returns this replica's claim to be master. It is cheap.
func (n *Node) Mastership(now clock.Instant) Mastership {
	if !n.serving(now) {
		return Mastership{Term: n.term}
	}
	l := &n.master.lease
	return Mastership{Term: n.term, Serving: true, Until: l.until, Note: l.note}
}

func (n *Node) serving(now clock.Instant) bool {
	return n.master != nil && now >= n.master.lease.from && n.master.handover == nil
}

// A lease is the master lease of one term.
type lease struct {
	from     clock.Instant // when the wait ends; Never until the term's first entry is applied
	until    clock.Instant
	declared time.Duration   // the length at the end of our log
	proposed []clock.Instant // when each entry not yet applied was proposed
	latest   clock.Instant   // when the newest entry was
	note     []byte
}

func (l *lease) propose(now clock.Instant) {
	l.proposed = append(l.proposed, now)
	l.latest = now
}

// extendLease counts an entry of the master's own, which took it from one
// position to the next.
func (n *Node) extendLease(before, at Position) {
	l := &n.master.lease
	if before.Term != at.Term {
		l.declared, l.note = before.lease.length, before.lease.note
		l.from = n.received.Add(clock.PlusDrift(before.lease.length))
		if before.lease.released {
			l.from = 0
		}
	}
	l.until = max(l.until, l.proposed[0].Add(min(n.cfg.lease(), at.lease.length)))
	l.proposed = l.proposed[1:]
}

// renewLease proposes an entry if the master has been idle, or if the log
// should declare another length.
func (n *Node) renewLease(now clock.Instant) {
	l := &n.master.lease
	if l.from == clock.Never || n.master.handover != nil {
		return
	}
	length := n.cfg.lease()
	if now < l.from {
		length = max(length, l.declared)
	}
	idle := now.Sub(l.latest) >= n.cfg.lease()/4 && len(l.proposed) < maxRenewals
	if (idle || length != l.declared) && n.propose(now, tagLease, pb.Encode(leaseTerms{length: length}.proto())) {
		l.declared = length
	}
}
