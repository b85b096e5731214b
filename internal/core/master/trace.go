package master

// Each client's change has a slow.Trace, which the parts on its way give their laps. Package slow does the rest.

import (
	"cmp"
	"slices"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/master/slow"
	"github.com/tallowmere/bastion/internal/pb"
)

// A changeTracer is the part of diagnostics that follows changes. Shards may use only noteAdmission and noteRepeat.
type changeTracer struct {
	log      *slow.Log
	refusals slow.Refusals
	replies  []slow.Reply // since the last TakeReplies
	isTaken  bool         // somebody calls that

	committedAt clock.Instant // zero if nobody says
}

// RecordSlowIn makes the master add to a log that outlives it. TakeReplies must then follow each Flush.
func (m *Master) RecordSlowIn(log *slow.Log) {
	log.TakeOffice(m.now, m.epoch)
	m.diag.tracer.log = log
	m.diag.tracer.isTaken = true
}

// NoteArrival says when the batch was read, if it may have to wait for the master.
func (s Screened) NoteArrival(at clock.Instant) {
	for _, call := range s.others {
		if call.change != nil {
			call.change.trace.Arrive(at)
		}
	}
}

// noteAdmission takes a client's change that has just been accepted, or else why it must be sent again.
func (t *changeTracer) noteAdmission(ch *change, retry *pb.Error) {
	switch retry {
	case nil:
		t.refusals.Admit(&ch.trace, ch.command.Request)
	case errDuplicate: // the first has the trace
	default:
		t.refusals.Refuse(&ch.trace, ch.command.Request, retry)
		t.log.NoteUnfinished(&ch.trace, ch.command)
	}
}

// noteRepeat takes a change that has taken effect already, as many have whose master was lost.
func (t *changeTracer) noteRepeat(ch *change) {
	t.refusals.Admit(&ch.trace, ch.command.Request)
	t.log.NoteAnswered(&ch.trace, ch.command)
}

// NoteCommitted says since when the next entries have been waiting to be applied.
func (m *Master) NoteCommitted(at clock.Instant) { m.diag.tracer.committedAt = at }

// lapLog takes a change whose entry is being applied.
func (t *changeTracer) lapLog(now clock.Instant, p *proposal, ch *change) {
	ch.trace.Lap(p.proposedAt, slow.Entry)
	ch.trace.Lap(cmp.Or(t.committedAt, now), slow.Commit)
	ch.trace.Lap(now, slow.Apply)
}

// addDeferred adds the claims again that had to wait for an entry with their rivals.
func (b *batcher) addDeferred(now clock.Instant, applied *proposal) {
	for _, ch := range applied.deferred {
		ch.trace.Lap(applied.proposedAt, slow.Entry)
		ch.trace.Lap(now, slow.Behind)
	}
	b.add(applied.deferred)
}

// noteFinished takes any change as its reply is made.
func (t *changeTracer) noteFinished(ch *change) {
	if t.isTaken && ch.command.Change != nil {
		t.replies = append(t.replies, ch.trace.Reply(ch.command))
	}
}

// TakeReplies adds those to changes that have just been flushed, in a turn that began at some time.
func (m *Master) TakeReplies(began clock.Instant, needs slow.Confirmation, into *slow.Replies) {
	t := &m.diag.tracer
	into.Hold(t.log, began, needs, t.replies)
	t.replies = slices.Delete(t.replies, 0, len(t.replies))
}

// NoteDeposed records what the oldest change in the log was waiting for. The next master will know only that it was late.
func (m *Master) NoteDeposed(now clock.Instant) {
	for _, p := range m.batcher.proposed {
		if i := slices.IndexFunc(p.changes, func(ch *change) bool { return ch.command.Change != nil }); i >= 0 {
			ch := p.changes[i]
			ch.trace.Lap(p.proposedAt, slow.Entry)
			ch.trace.Lap(now, slow.Commit)
			m.diag.tracer.log.NoteUnfinished(&ch.trace, ch.command)
			return
		}
	}
}
