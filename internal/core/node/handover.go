package node

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// A handover that the cell was slow to finish is a failover to its clients, and
// they are owed the whole grace period. The note does not say how old it is. So a
// successor accepts it only if it has been seeing entries commit, up to now and
// since before the note was written. Even an idle master commits some.
const (
	// longGap allows for a sick master's slow commits, and then an election on slow disks.
	longGap = 3 * time.Second
	// Entries must have kept coming for steadyFor. One gap counts for at most gapCredit
	// of that, or a burst of old entries and then a slow election would be enough.
	steadyFor = 1500 * time.Millisecond
	gapCredit = 500 * time.Millisecond
)

// A commitHistory is how entries have lately been committed.
type commitHistory struct {
	replayed uint64 // the last entry that was on disk at the start; those up to it may be of any age
	last     clock.Instant
	steady   time.Duration // since the last long gap
}

// observe notes that an entry has been applied.
func (h *commitHistory) observe(now clock.Instant, index uint64) {
	if index <= h.replayed { // mutant:handover-observe-2
		return
	}
	gap := now.Sub(h.last)
	h.steady += min(gap, gapCredit)
	if h.last == 0 || gap > longGap { // mutant:handover-observe
		h.steady = 0
	}
	h.last = now
}

func (h *commitHistory) isSteady(now clock.Instant) bool {
	return now.Sub(h.last) <= longGap && h.steady >= steadyFor
}

// acceptHandover returns what the last master left us, or nil if it did not hand over in good order.
func (h *commitHistory) acceptHandover(now clock.Instant, note []byte, st *state.State) *pb.HandoverState {
	b := &pb.HandoverState{}
	if b.UnmarshalVT(note) != nil || b.Failover == nil || !h.isSteady(now) {
		return nil
	}
	if !st.Follows(b.Basis) { // mutant:V4-acceptHandover
		return nil
	}
	return b
}

// HandOver passes the mastership to the replica named, or the best placed if
// that is empty, with no wait for a lease and no new grace period.
func (n *Node) HandOver(now clock.Instant, to string) error {
	if !n.serving(now) {
		return consensus.ErrNotMaster
	}
	if to == n.cfg.Consensus.Name {
		return nil
	}
	return n.consensus.HandOver(now, to, n.noteForSuccessor(now))
}

func (n *Node) noteForSuccessor(now clock.Instant) []byte {
	note := n.master.HandoverState(now)
	note.Basis = n.sum()
	note.Clocks = append(note.Clocks, &pb.HandoverState_Clock{Run: n.consensus.Run(), Reading: int64(now)})
	return pb.Encode(note)
}
