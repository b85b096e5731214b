package master

import (
	"sync/atomic"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/master/feed"
	"github.com/tallowmere/bastion/internal/core/master/lease"
	"github.com/tallowmere/bastion/internal/core/master/link"
	"github.com/tallowmere/bastion/internal/core/master/shard"
	"github.com/tallowmere/bastion/internal/core/share"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/core/stats"
	"github.com/tallowmere/bastion/internal/pb"
)

// From sharedContents on, it costs less to keep a file's answer for other links than to check its contents again.
const sharedContents = 1 << 10

// A reader answers one shard's queries (query.go), above all its reads and watches. Readers run side by side.
//
// A read that must wait is parked: with the batcher until its interest is committed (interest.go), with
// the invalidator until a pending write is applied, or until its contents are fetched
// (fetch.go). Whoever gets it back gives it to its shard, and it is decided afresh.
type reader struct {
	state       *state.View
	sessions    *lease.Table
	invalidator *invalidator
	admission   *admission
	diag        *diagnostics
	finder      shard.Finder
	intake      *intake // takes the calls that are not queries
	results     *results

	parked       atomic.Int64                // reads, wherever they are
	answers      link.AnswerTable[*pb.Reply] // of this turn, that were expensive to make
	deferred     share.Queue[uint64, deferredCall]
	hadDeferred  bool // the last turn had time for some
	lastGroupLen int  // a guess at that of the next interestGroup
	charged      int  // all that this reader has added to the budget, which others share
	fetches      fetchTable
	feeds        feed.Waiters[heldFeed]
	unsent       feed.Unsent
	sampler      stats.Sampler
	lastCaller   notedCaller
}

func newReader(in *intake, diag *diagnostics, shards int) *reader {
	return &reader{
		state: in.state, sessions: in.sessions, invalidator: in.invalidator, admission: in.admission, fetches: newFetchTable(in.state, shards), diag: diag,
		finder: shard.NewFinder(in.state, in.invalidator), intake: in, results: in.results,
		unsent: feed.NewUnsent(in.admission.pools.pages),
	}
}

// park charges for a read that is to wait until it is resumed, and reports whether there was room.
func (rd *reader) park(pool *share.Pool, sess *state.Session, r *shard.Read) (ok bool) {
	r.Fetched = nil // they would be kept at no charge
	r.Charge, ok = pool.Take(sess.Principal(), r.SizeVT()+zkWeight(r.ZK)+readOverhead)
	if ok {
		rd.parked.Add(1)
	}
	return ok
}

// parkFirst parks a read that says that its interest is new, and reports whether it had the right and the room.
func (rd *reader) parkFirst(sess *state.Session, r shard.Read) bool {
	return rd.finder.MayParkFirst(sess, &r) && rd.state.Accounts.CanAddInterest(sess) && rd.awaitInterest(sess, r)
}

// read decides a read whose session has yet to be found.
func (rd *reader) read(now clock.Instant, r shard.Read) {
	sess := rd.state.Session(r.Session)
	if sess == nil {
		r.Caller.Fail(state.ErrExpired)
		return
	}
	rd.decide(now, sess, r)
}

// decide answers a read, or parks it.
func (rd *reader) decide(now clock.Instant, sess *state.Session, r shard.Read) {
	if r.ZK != nil {
		rd.readZK(now, sess, r)
		return
	}
	if err := rd.state.RefuseLongName(r.Name); err != nil {
		r.Caller.Fail(err)
		return
	}
	f := &shard.Finding{}
	rd.finder.Find(sess, &r, f)
	if f.Refusal != nil {
		r.Caller.Reply(&pb.Reply{Error: f.Refusal, Unreadable: rd.state.Access.DescribeUnreadable(sess, f.Found)})
		return
	}
	if f.Cacheable || r.Interest == 0 {
		rd.answer(now, sess, r, f)
		return
	}

	// A watch that learns nothing new must get leave to cache, or it would
	// not be told of the next change (F4). Any other read can do without.
	noNews := r.Wait && f.Found.Version() == r.Known
	noRoom := rd.admission.pools.errReadsFull
	switch {
	case f.Blocked:
		if r.Wait && rd.holdWatcher(now, sess, r, f.List, noNews) {
			return
		}
	case !rd.state.Access.MayReadNear(sess, r.Name): // mutant:A1-read
		rd.readWithoutInterest(now, sess, r, f, noNews)
		return
	case !rd.state.Accounts.CanAddInterest(sess):
		noRoom = rd.state.Accounts.InterestLimit(sess)
	case r.Proposed:
		noRoom = r.NoRoom
	case rd.awaitInterest(sess, r):
		return
	}
	if noNews && noRoom != nil {
		r.Caller.Fail(noRoom)
		return
	}
	rd.answer(now, sess, r, f)
}

// holdWatcher parks the read of a watcher whose name cannot be cached, and reports whether it did.
// With no news it waits for the next change. With news it waits only if fan-outs are over their budget, and only once.
func (rd *reader) holdWatcher(now clock.Instant, sess *state.Session, r shard.Read, list string, noNews bool) bool {
	pending, stripe := rd.invalidator.lockBlocker(sess, r.Name, list)
	if pending == nil { // the coordinator has just ended it
		rd.decide(now, sess, r)
		return true
	}
	defer stripe.Unlock()
	until := now
	if !noNews && !r.Held { // mutant:C9-holdWatcher
		until = rd.invalidator.chargeLateWatcher(now, pending, r.Readers()).Add(-r.Waited)
	}
	if !noNews && until <= now || !rd.park(rd.admission.pools.reads, sess, &r) {
		return false
	}
	r.Held = true
	if noNews {
		pending.addWatcher(r)
	} else {
		rd.results.putOff = append(rd.results.putOff, putOffWatcher{r, until})
	}
	return true
}

// answer sends a proxy no bytes that it or its client has, and each distinct
// answer once, however many ask for it.
func (rd *reader) answer(now clock.Instant, sess *state.Session, r shard.Read, f *shard.Finding) {
	if r.Caller.Gone() {
		return
	}
	found := &f.Found
	if r.Interest != 0 && f.IsPending {
		if calms := rd.invalidator.noteAnswer(now, &r, f.Cacheable); calms {
			rd.results.calming = append(rd.results.calming, r.Name)
		}
	}
	if version := found.Version(); !r.NeedsBytes(version) {
		r.Caller.ReplyVersion(version, f.Cacheable)
		return
	}
	key := r.AnswerKey(f)
	if r.Caller.Join(key) {
		return
	}
	if !r.StatOnly && found.Spilled() && !found.Supply(rd.fetches.contentsFor(&r, r.Name)) && !found.Supply(rd.fetches.readAtOnce(found.Fetch())) {
		rd.awaitContents(sess, r, found)
		return
	}
	reply := rd.answers.Get(key)
	if reply == nil {
		if found.IsListing() && !rd.admission.cpu.allowsRead(now, sess.Principal()) {
			rd.deferRead(sess, r)
			return
		}
		if reply = rd.makeAnswer(now, sess, &r, found, key); reply.Error != nil {
			r.Caller.Fail(reply.Error)
			return
		}
	}
	r.Caller.Answer(key, reply)
}

func (rd *reader) makeAnswer(now clock.Instant, sess *state.Session, r *shard.Read, found *state.Lookup, key link.AnswerKey) *pb.Reply {
	var a *pb.Answer
	if found.IsDirListing() {
		var work int
		a, work = rd.state.List(*found, r.Read, r.Packed)
		rd.charge(now, sess.Principal(), listedCost*work)
		if a == nil {
			return &pb.Reply{Error: state.ErrLongChild}
		}
	} else {
		a = rd.state.Answer(*found, r.Read)
	}
	reply := &pb.Reply{Answer: shard.SealAnswer(a, key)}
	if found.IsDirListing() || len(a.Contents) >= sharedContents {
		rd.answers.Add(key, reply)
	}
	return reply
}

// unpark gives back what a parked read was charged.
func (rd *reader) unpark(r *shard.Read) {
	rd.parked.Add(-1)
	rd.fetches.heldBytes -= r.Fetched.Size()
	r.Charge.Release()
}

// inspect says who holds a lock, and who waits for it.
func (rd *reader) inspect(now clock.Instant, from link.Caller, sess *state.Session, path string) {
	if err := rd.state.Locks.PermitInspect(sess, path); err != nil {
		from.Fail(err)
		return
	}
	if !rd.admission.cpu.allowsRead(now, sess.Principal()) {
		rd.deferCall(from, sess, len(path), func(now clock.Instant, sess *state.Session) { rd.inspect(now, from, sess, path) })
		return
	}
	info, err := rd.state.Locks.Inspect(path)
	rd.charge(now, sess.Principal(), listedCost*(len(info.GetHolders())+len(info.GetWaiters())))
	from.Reply(&pb.Reply{Lock: info, Error: err})
}
