package consensus

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// maxIdleEntries is how many entries may be in flight before another that says nothing is pointless.
const maxIdleEntries = 64

// Mastership says whether a replica may act as master. It may have been replaced
// without knowing it, so its answers must wait for a poll (L1): see poll.go.
type Mastership struct {
	// Term is the replica's current term. Each has at most one master.
	Term uint64

	// Serving means that this replica is master of Term, and has been handed every entry of
	// earlier terms. Once true, it stays so until the replica steps down, for good in that term.
	Serving bool

	// Note is what the previous master passed to HandOver or Resign, if this one is
	// Serving and follows it directly. Otherwise it is empty.
	Note []byte
}

// Mastership returns this replica's claim to be master. It is cheap.
func (n *Node) Mastership() Mastership {
	if !n.leader.serving() {
		return Mastership{Term: n.self.term}
	}
	return Mastership{Term: n.self.term, Serving: true, Note: n.leader.predecessor.note}
}

// serving reports whether this is the cell's master: see Mastership. A nil leader is not.
func (ld *leader) serving() bool {
	return ld != nil && ld.hasAppliedOwnEntry() && ld.handover == nil // mutant:L1-serving
}

func (ld *leader) hasAppliedOwnEntry() bool { return ld.log.position.Term == ld.term }

// inFlight is when a leader proposed each entry that it has yet to apply.
type inFlight struct {
	since  []clock.Instant // oldest first
	latest clock.Instant   // of the newest entry, applied or not
}

func (f *inFlight) add(now clock.Instant) {
	f.since = append(f.since, now)
	f.latest = now
}

func (f *inFlight) removeOldest() { f.since = f.since[1:] }

// oldestWait returns for how long the oldest entry in flight has been so.
func (f *inFlight) oldestWait(now clock.Instant) time.Duration {
	if len(f.since) == 0 {
		return 0
	}
	return now.Sub(f.since[0])
}

// proposeIfIdle keeps entries coming, so that a master which cannot commit finds that out before a client does.
func (ld *leader) proposeIfIdle(now clock.Instant) {
	isIdle := now.Sub(ld.inFlight.latest) >= ld.cfg.idleCommitInterval()
	if ld.serving() && isIdle && len(ld.inFlight.since) < maxIdleEntries {
		ld.propose(now, tagLease, pb.Encode(&pb.PeerLease{}))
	}
}
