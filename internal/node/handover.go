package node

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/consensus"
	"github.com/tallowmere/bastion/internal/pb"
)

// A handover that the cell was slow to finish is a failover to its clients,
// and they are owed the whole grace period. So a successor accepts a bequest
// only if it has seen entries commit without a long gap, for some time.
const (
	longGap   = time.Second
	steadyFor = 2 * time.Second
)

// A rhythm is how entries have lately been committed. Even an idle master commits some.
type rhythm struct{ last, steadySince clock.Instant }

func (r *rhythm) beat(now clock.Instant) {
	if r.last == 0 || now.Sub(r.last) > longGap {
		r.steadySince = now
	}
	r.last = now
}

// bequest returns what the last master left us, or nil if it did not hand over in good order.
func (n *Node) bequest(now clock.Instant, note []byte) *pb.Bequest {
	b := &pb.Bequest{}
	if len(note) == 0 || b.UnmarshalVT(note) != nil || now.Sub(n.rhythm.last) > longGap || now.Sub(n.rhythm.steadySince) < steadyFor {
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

func (n *Node) noteForSuccessor(now clock.Instant) []byte { return pb.Encode(n.master.Bequest(now)) }
