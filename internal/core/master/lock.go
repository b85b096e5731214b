package master

import (
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// lockWaiters are the callers who wait for their claims on locks to be granted.
// The queue of claims is replicated; this is only where to send the news.
type lockWaiters struct {
	state   *state.State
	byClaim map[requestID]caller
}

// await answers when a claim has been granted or withdrawn.
func (w *lockWaiters) await(from caller, claim requestID) {
	sess := w.state.Session(claim.session)
	if sess == nil || sess.Ending() {
		from.fail(state.ErrExpired)
		return
	}
	switch c := w.state.Locks.Awaited(sess, claim.id); {
	case c == nil && sess.Evicted:
		from.fail(state.ErrEvicted)
	case c == nil:
		from.fail(pb.Errorf(pb.Code_STALE, "the claim has been withdrawn: it was released, or lost the right to write as it waited"))
	case c.Granted():
		from.reply(&pb.Reply{Grant: c.Sequencer()})
	default:
		w.byClaim[claim] = w.byClaim[claim].replaceWith(from)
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
