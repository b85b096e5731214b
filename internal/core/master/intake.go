package master

import (
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/master/lease"
	"github.com/tallowmere/bastion/internal/core/master/link"
	"github.com/tallowmere/bastion/internal/core/master/shard"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/core/stats"
	"github.com/tallowmere/bastion/internal/pb"
)

// A linkCall is a call, and the link by which it came. With no call it stands for the end of a batch, which earns that link credit.
// The call's memory is used again once the coordinator has taken that end, so whatever keeps it longer must keep it Detached.
type linkCall struct {
	from *link.Link
	screenedCall

	// Only for the end of a batch.
	arrivedAt clock.Instant
	received  *pb.ReceivedUplink
}

// An intake takes one shard's calls that are not queries. It refuses what it can, admits changes, and passes the rest to the coordinator.
type intake struct {
	state       *state.View
	drafter     *state.Drafter
	sessions    *lease.Table
	invalidator *invalidator
	admission   *admission
	restore     *restoreWait
	busiest     *busiest
	tracer      *changeTracer
	results     *results
	reader      *reader // of the same shard, which keeps what is put off

	calls      shard.Queue[linkCall]
	prefetcher state.WritePrefetcher
	sampler    stats.Sampler
	lastCaller notedCaller
}

// step takes a few of the calls.
func (in *intake) step(now clock.Instant, mustYield func() bool) {
	calls := in.calls.Peek(state.PrefetchChanges)
	in.prefetch(calls)
	done := 0
	for done < len(calls) && (done == 0 || !mustYield()) {
		in.take(now, calls[done])
		done++
	}
	in.calls.Drop(done)
}

func (in *intake) take(now clock.Instant, c linkCall) {
	if c.from.Closed {
		return
	}
	if c.Call == nil {
		in.passOn(c)
		return
	}
	from, r := c.from.ShardCallerOf(c.Call), c.Request
	var err *pb.Error
	if c.change == nil {
		err = refuseCall(c.Call)
	}
	switch {
	case c.from.Standalone && isAdministrators(in.state, c.Call):
		from.Fail(errAdminByProxy)
	case err != nil:
		from.Fail(err)
	case r.Question != nil:
		in.passOn(c)
	case r.Open != nil:
		in.open(now, from, c)
	default:
		in.takeOfSession(now, from, c)
	}
}

// takeOfSession takes a request that is made in the name of a session.
func (in *intake) takeOfSession(now clock.Instant, from link.Caller, c linkCall) {
	sess := in.state.Session(c.Session)
	if c.Request.Change != nil && !in.sampler.Skip() {
		in.busiest.changes.add(sess, c.Request, in.sampler.Take())
	}
	if sess == nil {
		from.Fail(state.ErrExpired)
		return
	}
	in.lastCaller.note(now, sess, c.Call, &in.admission.cpu)
	in.sessions.NoteCall(now, sess, c.from)
	switch {
	case len(c.Request.Forgets) > 0:
		in.results.removals = append(in.results.removals, c)
	case c.change != nil:
		in.change(now, from, sess, c)
	default:
		in.passOn(c)
	}
}

func (in *intake) passOn(c linkCall) {
	in.results.calls = append(in.results.calls, passedCall{linkCall: c})
}

// takeCall takes what an intake has passed on.
func (m *Master) takeCall(c passedCall) {
	if c.Call == nil {
		c.received.Release()
		m.batcher.oweCredit(m.now, c.from, c.arrivedAt)
		return
	}
	if c.isAdmitted {
		m.invalidate(&c.change.change, c.touches)
		return
	}
	from, r := c.from.CallerOf(c.Call), c.Request
	switch sess := m.state.Session(c.Session); {
	case r.Question != nil:
		from.Reply(m.diagnose(r.Question))
	case c.reply != nil:
		from.Reply(c.reply)
	case c.change != nil:
		m.admission.takeDuplicate(from, c.change.command)
	case sess == nil:
		from.Fail(state.ErrExpired)
	case r.Await != nil:
		m.waiters.await(from, requestID{c.Session, r.Await.Claim})
	case r.Usage != nil:
		from.Reply(m.diag.usage(sess, r.Usage))
	default:
		from.Fail(pb.Errorf(pb.Code_INVALID, "status is for a proxy to answer"))
	}
}
