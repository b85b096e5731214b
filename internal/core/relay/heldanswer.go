package relay

// The answers to a popular file's watchers are held here until their turns come (pace.go). One leaves sooner if that saves a frame:
//
//   - with its client's next renewal, whose write it shares. So however slowly a full machine takes a fan-out, all are
//     told within the time between two KeepAlives, as renewals tell them of invalidations (C5).
//   - when its client reads the name. The client then has a cache hit, and the master is not asked.
//
// Any time is safe, since an answer is checked against C10 as it leaves.

import (
	"github.com/tallowmere/bastion/internal/pb"
)

var errAnswered = &pb.Reply{Error: pb.Errorf(pb.Code_OVERLOADED, "a watch of this name has just been answered; look in the cache, or try again")}

// A heldAnswer is the master's answer to one or more long polls.
type heldAnswer struct {
	reply  *pb.Reply
	uplink uint64 // the number of the one by which it came
	// sharedKey is the interest key of the name, if it is the answer to another client's poll (C11). Otherwise it is zero.
	sharedKey uint64
}

// hold gives a call its answer, to be sent by sendHeld.
func (c *client) hold(k *call, answer *heldAnswer) {
	k.held = answer
	if len(c.held) == 0 {
		c.held = c.firstHeld[:0]
	}
	c.held = append(c.held, k)
}

// sendHeld sends a call's answer, unless that has gone already. Only a frame in its turn counts in the window.
// The call may be nil. It reports whether the client was given leave to cache.
func (r *Relay) sendHeld(c *client, k *call, isItsTurn bool) (isCached bool) {
	if k == nil || k.held == nil {
		return false
	}
	held := k.held
	k.held = nil
	for len(c.held) > 0 && c.held[0].held == nil {
		takeFirst(&c.held)
	}
	if held.uplink != r.uplink.number { // mutant:F3-sendHeld
		return false // the call has been sent again since, and must have only one reply
	}
	if held.sharedKey != 0 && !r.shareAnswer(c, k, held.reply, held.sharedKey) {
		return false
	}
	f := r.endCall(c, k, held.reply)
	f.WantsReceipt = isItsTurn && r.fanouts.window.noteAnswer(r.now, c)
	isCached = f.Replies[0].Answer.GetCacheable()
	r.out.ToClient(c.id, f, false)
	return isCached
}

// sendAllHeld is for a client that is being written to anyway.
func (r *Relay) sendAllHeld(c *client) {
	for len(c.held) > 0 {
		r.sendHeld(c, takeFirst(&c.held), false)
	}
}

// answerFromHeld sends the client's newest held answer if it is for a read's name, and reports whether the read then needs no other.
func (r *Relay) answerFromHeld(c *client, request *pb.Request) bool {
	if len(c.held) == 0 || !c.readsFromPolls || request.Read.GetInterest() == 0 {
		return false
	}
	k := c.held[len(c.held)-1]
	if k.Read.Name != request.Read.Name || request.Read.Wait || !r.sendHeld(c, k, false) {
		return false
	}
	r.sendReply(c, request.Id, errAnswered)
	return true
}
