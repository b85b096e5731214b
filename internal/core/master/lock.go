package master

import (
	"github.com/tallowmere/bastion/internal/core/master/link"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// lockWaiters are the callers who wait for their claims on locks to be granted.
// The queue of claims is replicated; this is only where to send the news.
type lockWaiters struct {
	state   *state.State
	byClaim map[requestID]link.Caller
}

// await answers when a claim has been granted or withdrawn.
func (w *lockWaiters) await(from link.Caller, claim requestID) {
	sess := w.state.Session(claim.session)
	if sess == nil || sess.Ending() {
		from.Fail(state.ErrExpired)
		return
	}
	switch c := w.state.Locks.Awaited(sess, claim.id); {
	case c == nil && sess.Evicted:
		from.Fail(state.ErrEvicted)
	case c == nil:
		from.Fail(pb.Errorf(pb.Code_STALE, "the claim has been withdrawn: it was released, or lost the right to write as it waited"))
	case c.Granted():
		from.Reply(&pb.Reply{Grant: c.Sequencer(), LockDelay: new(uint64(c.Delay))})
	default:
		w.byClaim[claim] = replaceCaller(w.byClaim[claim], from)
	}
}

// notify answers the caller, if any, who waits for a claim that has changed.
func (w *lockWaiters) notify(c *state.Claim) {
	claim := requestID{c.Token, c.ID}
	if from, ok := w.byClaim[claim]; ok {
		delete(w.byClaim, claim)
		w.await(from, claim)
	}
}
