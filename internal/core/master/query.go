package master

import (
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/master/link"
	"github.com/tallowmere/bastion/internal/core/master/shard"
	"github.com/tallowmere/bastion/internal/core/share"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// entryCost is the cost of one entry of a revalidation.
	entryCost = 4
	// absenceCost is what it costs besides to check that an entry's name is absent (S5).
	absenceCost = 16
)

// isQuery reports whether a request, which may be nil, only reads the state, and so is for a reader to answer.
func isQuery(r *pb.Request) bool {
	switch {
	case r == nil:
		return false
	case r.Read != nil, r.Check != nil, r.Revalidate != nil, r.Feed != nil, r.Inspect != nil, r.ZkRead != nil:
		return true
	}
	return false
}

// refuseCall returns why a call is not to be acted on: it was altered (S4), is malformed, or lacks the session that it needs.
func refuseCall(call *pb.Call) *pb.Error {
	r := call.Request
	if r.IsAltered() { // mutant:S4-call
		return pb.ErrAltered
	}
	if err := r.Validate(); err != nil {
		return err
	}
	if call.Session == 0 && r.Question == nil && r.Open == nil {
		return errUnopened
	}
	return nil
}

// Answer implements shard.Reader.
func (rd *reader) Answer(now clock.Instant, q *shard.Query) {
	from := q.Read.Caller
	var err *pb.Error
	switch {
	case q.Call == nil:
		rd.unpark(&q.Read)
	case !isQuery(q.Call.Request):
		call := q.Call.Detached()
		rd.intake.take(now, linkCall{from: from.Link, screenedCall: screenedCall{call, screenChange(call)}})
		return
	default:
		err = refuseCall(q.Call) // mutant:S4-lookUp
		if err == nil && !q.Refused {
			rd.noteCall(now, q.Session, q.Call)
		}
	}
	switch {
	case err != nil:
		from.Fail(err)
	case q.Refused:
		from.Fail(errAdminByProxy)
	case q.Session == nil:
		from.Fail(state.ErrExpired)
	case q.Read.Read == nil:
		rd.query(now, from, q.Session, q.Call.Request)
	case q.IsNewInterest() && rd.parkFirst(q.Session, q.Read):
	default:
		rd.invalidator.sessions.NoteCall(now, q.Session, from.Link)
		rd.decide(now, q.Session, q.Read)
	}
}

// query answers one that is not a Read.
func (rd *reader) query(now clock.Instant, from link.Caller, sess *state.Session, r *pb.Request) {
	rd.invalidator.sessions.NoteCall(now, sess, from.Link)
	switch {
	case r.Check != nil:
		from.Reply(&pb.Reply{Error: rd.state.Locks.Check(r.Check)})
	case r.Revalidate != nil:
		rd.revalidate(now, from, sess, r.Revalidate)
	case r.Feed != nil:
		rd.feed(now, from, sess, r.Feed, 0)
	case r.ZkRead != nil:
		rd.readZK(now, sess, shard.Read{ZK: r.ZkRead, Caller: from, Session: sess.Token})
	case r.Inspect != nil:
		rd.inspect(now, from, sess, r.Inspect.Path)
	}
}

// noteCall counts a valid query. Its session is nil if it has ended.
func (rd *reader) noteCall(now clock.Instant, sess *state.Session, call *pb.Call) {
	r := call.Request
	rd.results.reads += uint64(len(r.ZkRead.GetOps()))
	if r.Read != nil {
		rd.results.reads++
		if !rd.sampler.Skip() {
			rd.diag.busiest.reads.add(sess, r, rd.sampler.Take())
		}
	}
	if sess != nil {
		rd.lastCaller.note(now, sess, call, &rd.admission.cpu)
	}
}

// A notedCaller is what the budget was last told, which need not be told again.
type notedCaller struct {
	principal string
	at        clock.Instant
	demand    share.Demand
}

// note counts a session's principal as calling.
func (last *notedCaller) note(now clock.Instant, sess *state.Session, call *pb.Call, cpu *cpuBudget) {
	demand := share.Demand{Unhurried: call.Unhurried, Quiet: call.Quiet, Heavy: call.Heavy, Bytes: int(call.UnansweredBytes)}
	if caller := (notedCaller{sess.Principal(), now, demand}); caller != *last {
		*last = caller
		cpu.noteCall(now, caller.principal, demand)
	}
}

// revalidate answers a revalidation, once its principal has the time.
func (rd *reader) revalidate(now clock.Instant, from link.Caller, sess *state.Session, r *pb.Revalidate) {
	cpu := &rd.admission.cpu
	if !cpu.allowsRead(now, sess.Principal()) {
		size := r.SizeVT() + entryOverhead*len(r.Entries)
		rd.deferCall(from, sess, size, func(now clock.Instant, sess *state.Session) { rd.revalidate(now, from, sess, r) })
		return
	}
	reply, absent := rd.finder.Revalidate(sess, r.Entries)
	rd.charge(now, sess.Principal(), entryCost*len(r.Entries)+absenceCost*absent)
	from.Reply(reply)
}
