package slow

import (
	"math"
	"slices"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// A Reply is that to a change which has been applied. Nothing else writes to its trace or its command from then on.
type Reply struct {
	trace   *Trace
	command *pb.Command
	began   clock.Instant // here too, so that a quick change needs no second visit
}

// Reply returns that to the trace's change.
func (t *Trace) Reply(c *pb.Command) Reply { return Reply{t, c, t.began} }

// Replies are those of one master that have yet to leave its outbox. The zero Replies has none.
type Replies struct {
	held    []heldReply // oldest first
	overdue []overdueReply
}

type heldReply struct {
	Reply
	needs   Confirmation
	readyAt clock.Instant // when its work was done
}

// An overdueReply has been held so long that it is slow for certain. It keeps none of its request's memory, which no pool now counts (P11).
type overdueReply struct {
	trace   Trace
	subject subject
	needs   Confirmation
	readyAt clock.Instant
	changes int // that it stands for
}

// A Confirmation is a poll that has been answered (L1) and an index whose state has been confirmed (V4), or those that a reply needs.
type Confirmation struct{ Poll, Index uint64 }

// Everything is what any reply may need.
var Everything = Confirmation{math.MaxUint64, math.MaxUint64}

func (c Confirmation) covers(needs Confirmation) bool {
	return c.Poll >= needs.Poll && c.Index >= needs.Index
}

// Hold takes the replies of a turn that began at some time.
func (rs *Replies) Hold(log *Log, began clock.Instant, needs Confirmation, replies []Reply) {
	if len(replies) == 0 {
		return
	}
	readyAt := max(began, log.host.Now())
	for _, r := range replies {
		rs.held = append(rs.held, heldReply{r, needs, readyAt})
	}
}

// Sent says that all have left which needed no more than a Confirmation.
func (rs *Replies) Sent(log *Log, now clock.Instant, has Confirmation) { rs.end(log, now, has, false) }

// Drop says that the rest will never leave.
func (rs *Replies) Drop(log *Log, now clock.Instant) { rs.end(log, now, Everything, true) }

func (rs *Replies) end(log *Log, now clock.Instant, has Confirmation, isUnfinished bool) {
	for len(rs.overdue) > 0 && has.covers(rs.overdue[0].needs) {
		r := &rs.overdue[0]
		r.trace.Lap(now, Poll)
		log.note(&r.trace, r.subject, r.changes, isUnfinished)
		rs.overdue = rs.overdue[1:]
	}
	done := 0
	for _, r := range rs.held {
		if !has.covers(r.needs) {
			if now.Sub(r.readyAt) < Threshold {
				break
			}
			rs.addOverdue(r)
		} else if max(now, r.readyAt).Sub(r.began) >= Threshold {
			r.trace.Lap(r.readyAt, Apply)
			r.trace.Lap(now, Poll)
			log.note(r.trace, subjectOf(r.command), 1, isUnfinished)
		}
		done++
	}
	rs.held = slices.Delete(rs.held, 0, done)
}

// addOverdue keeps one reply for all that were made within a Threshold, so that they take little memory however long they wait.
// It is the one whose change came first.
func (rs *Replies) addOverdue(r heldReply) {
	if n := len(rs.overdue); n == 0 || r.readyAt.Sub(rs.overdue[n-1].readyAt) >= Threshold {
		rs.overdue = append(rs.overdue, overdueReply{needs: r.needs, readyAt: r.readyAt})
	}
	last := &rs.overdue[len(rs.overdue)-1]
	if last.changes == 0 || r.began < last.trace.began {
		r.trace.Lap(r.readyAt, Apply)
		last.trace = *r.trace
		last.subject = subjectOf(r.command).cloned()
	}
	last.changes++
}
