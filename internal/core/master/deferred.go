package master

// A listing, an Inspect, a Revalidate or a Txn that is over its principal's budget of time (budget.go) waits here
// for a later turn. To refuse it would cost the proxy and the client more than to answer it, and it would only come back.

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/master/link"
	"github.com/tallowmere/bastion/internal/core/master/shard"
	"github.com/tallowmere/bastion/internal/core/share"
	"github.com/tallowmere/bastion/internal/core/state"
)

// deferredFlows is how many flows a principal's sessions are spread over. One session's
// flood then holds up few of the others, and yet a turn takes no time for each session that waits.
const deferredFlows = 8

// A deferredCall is decided afresh when its turn comes.
type deferredCall struct {
	caller    link.Caller
	session   uint64
	principal string
	charge    share.Charge
	decide    func(now clock.Instant, sess *state.Session)
}

// deferCall keeps a call that takes so many bytes, or refuses it if there is no room.
func (rd *reader) deferCall(from link.Caller, sess *state.Session, size int, decide func(clock.Instant, *state.Session)) {
	rd.deferInFlow(sess.Token%deferredFlows, from, sess, size, decide)
}

func (rd *reader) deferInFlow(flow uint64, from link.Caller, sess *state.Session, size int, decide func(clock.Instant, *state.Session)) {
	charge, ok := rd.admission.pools.fetches.Take(sess.Principal(), size+2*readOverhead)
	if !ok {
		from.Fail(rd.admission.pools.errFetchesFull)
		return
	}
	rd.deferred.Push(sess.Principal(), flow, deferredCall{from, sess.Token, sess.Principal(), charge, decide})
}

// deferRead is a function of its own so that only a read which waits is moved to the heap.
func (rd *reader) deferRead(sess *state.Session, r shard.Read) {
	rd.deferCall(r.Caller, sess, r.SizeVT()+r.Fetched.Size(), func(now clock.Instant, _ *state.Session) { rd.read(now, r) })
}

// deferChange keeps a change that has not been admitted. To the rest of the master it is one that the network has delayed.
func (rd *reader) deferChange(since clock.Instant, from link.Caller, sess *state.Session, call linkCall) {
	call.Call = call.Detached()
	flow := deferredFlows + sess.Token%deferredFlows // so that it waits behind no backlog of listings
	rd.deferInFlow(flow, from, sess, call.change.size, func(now clock.Instant, sess *state.Session) {
		if timeout := time.Duration(call.Request.Timeout); timeout > 0 && now.Sub(since) > timeout {
			from.Fail(errOverloaded) // its caller has gone
			return
		}
		call.change.hasHadTurn = true
		rd.intake.change(now, from, sess, call)
	})
}

// isWaiting reports whether BeginTurn has anything to do.
func (rd *reader) isWaiting(now clock.Instant) bool {
	return !rd.deferred.IsEmpty() || rd.feeds.IsDue(now, rd.state.Revision()) || rd.fetches.isRecheckDue(rd.state.Revision())
}

// BeginTurn implements shard.Reader. The deferred calls have the first use of a turn's budget.
func (rd *reader) BeginTurn(now clock.Instant) {
	rd.wakeFeeds(now)
	rd.recheckWanted(now)
	if rd.deferred.IsEmpty() {
		return
	}
	cpu := &rd.admission.cpu
	rd.deferred.Pause(func(d deferredCall) bool { return !cpu.allowsRead(now, d.principal) })
	rd.hadDeferred = rd.deferred.Len() > 0
	for rd.deferred.Len() > 0 {
		rd.deferred.Pop(func(d deferredCall) (cost int) {
			before := rd.charged
			d.charge.Release()
			switch sess := rd.state.Session(d.session); {
			case d.caller.Gone():
			case sess == nil:
				d.caller.Fail(state.ErrExpired)
			default:
				d.decide(now, sess)
			}
			rd.charge(now, d.principal, deferredCost)
			return rd.charged - before
		})
	}
}
