package relay

// A wait for a lock may last for days, and only the master's memory for sessions bounds their number. So when a principal
// has used its share of the room for calls, its oldest waits give way to its new calls, which may be waits too. The claim
// keeps its place at the master, and its client asks again. So every wait still reaches the master, and a grant is only late.

import (
	"container/list"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

// displacedWaitPause is how long a client should leave before it asks again.
const displacedWaitPause = time.Second

var errWaitDisplaced = &pb.Reply{Error: pb.Errorf(pb.Code_OVERLOADED, "the proxy has no room to keep this wait; the claim stands, so ask again")}

// lockWaits has a principal's unanswered Awaits.
type lockWaits struct {
	calls list.List // of callRef, oldest first
	bytes int
}

func (w *lockWaits) add(c *client, k *call) {
	k.place = w.calls.PushBack(callRef{c, k.Id})
	w.bytes += k.size
}

func (w *lockWaits) remove(k *call) {
	w.calls.Remove(k.place)
	w.bytes -= k.size
}

// displaceWaits makes room for a call of a client's principal, for as long as waits have most of what that holds.
func (r *Relay) displaceWaits(c *client, request *pb.Request, size int) {
	size += overhead(request)
	if !isDueAnAnswer(request) {
		size += r.admission.keptFromWaits()
	}
	waits, pool, principal := &c.tenant.waits, r.admission.calls, c.principal.GetName()
	for waits.bytes > 0 && !pool.Fits(principal, size) && waits.bytes > pool.Held(principal)/2 {
		oldest := waits.calls.Front().Value.(callRef)
		k := oldest.client.findCall(oldest.id)
		if !k.sent {
			return // its memory would stay in the queue, and its client would have learned nothing
		}
		r.refuse(oldest.client, r.endCall(oldest.client, k, errWaitDisplaced), displacedWaitPause)
	}
}
