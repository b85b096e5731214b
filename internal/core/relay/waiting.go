package relay

// The master trims the lanes of a session that is renewed and sends nothing in them (master/idlelanes.go).
// But KeepAlives pass every queue, and changes do not. So KeepAlives tell it of the changes that have got no further than here.

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// reportWaitingEvery bounds the work of searching a client's calls. It must be less than the time between the master's looks.
const reportWaitingEvery = 5 * time.Second

// waitingChanges is what a client may have to report. Lane 0 is never trimmed, so its changes are left out.
type waitingChanges struct {
	mayHaveAny    bool
	lowestRefused uint64 // since the last report, or zero; the client may be about to send it again
	nextReportAt  clock.Instant
}

func (w *waitingChanges) noteHeld(r *pb.Request) {
	if r.Change.GetLane() > 0 {
		w.mayHaveAny = true
	}
}

func (w *waitingChanges) noteRefused(r *pb.Request) {
	if r.Change.GetLane() > 0 {
		w.mayHaveAny = true
		w.lowestRefused = lowerRequest(w.lowestRefused, r.Id)
	}
}

// reportWaiting adds the client's oldest unanswered change to a batch that has its KeepAlive, if that is due.
func (c *client) reportWaiting(now clock.Instant, ka *pb.KeepAlives) {
	if !c.waiting.mayHaveAny || now < c.waiting.nextReportAt {
		return
	}
	lowest := c.waiting.lowestRefused
	for id, k := range c.calls.all() {
		if k.Change.GetLane() > 0 {
			lowest = lowerRequest(lowest, id)
		}
	}
	c.waiting = waitingChanges{mayHaveAny: lowest != 0, nextReportAt: now.Add(reportWaitingEvery)}
	if lowest != 0 {
		ka.WaitingSessions = append(ka.WaitingSessions, c.token)
		ka.WaitingRequests = append(ka.WaitingRequests, lowest)
	}
}

// lowerRequest is min, for numbers of which zero means none.
func lowerRequest(a, b uint64) uint64 {
	if a == 0 || b == 0 {
		return max(a, b)
	}
	return min(a, b)
}
