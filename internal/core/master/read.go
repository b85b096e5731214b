package master

import (
	"slices"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/master/feed"
	"github.com/tallowmere/bastion/internal/core/master/link"
	"github.com/tallowmere/bastion/internal/core/master/shard"
	"github.com/tallowmere/bastion/internal/core/share"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// The reader answers the calls that change no file or lock: reads and watches, revalidations
// (revalidate.go), removals of interests (forget.go) and inspections of locks.
//
// A read that must wait is parked: with the batcher until its interest is committed, with
// the invalidator until a pending write is applied, or here until its contents are fetched
// (fetch.go). Whoever gets it back passes it to resume, which decides it afresh.
type reader struct {
	state       *state.State
	invalidator *invalidator
	admission   *admission
	batcher     *batcher
	finder      shard.Finder

	parked   int                           // reads, wherever they are
	listings map[link.AnswerKey]*pb.Answer // made in this turn; they are expensive to make
	fetches  fetchQueue
	deferred share.Queue[uint64, deferredCall]
	feeds    feed.Waiters[heldFeed]
	prefetch state.Prefetcher
}

func newReader(st *state.State, iv *invalidator, a *admission, b *batcher) *reader {
	return &reader{
		state: st, invalidator: iv, admission: a, batcher: b, finder: shard.NewFinder(st, iv),
		listings: map[link.AnswerKey]*pb.Answer{},
		fetches:  fetchQueue{waiting: map[string][]shard.Read{}},
	}
}

func (rd *reader) endTurn() {
	clear(rd.listings)
}

// park charges for a read that is to wait until it is resumed, and reports whether there was room.
func (rd *reader) park(pool *share.Pool, sess *state.Session, r *shard.Read) (ok bool) {
	r.Charge, ok = pool.Take(sess.Principal(), r.SizeVT()+readOverhead)
	if ok {
		rd.parked++
	}
	return ok
}

// parkFirst parks a read of which isFirst and mayParkFirst are true, and reports whether there was room.
func (rd *reader) parkFirst(now clock.Instant, sess *state.Session, r shard.Read) bool {
	return rd.admission.memory.refuseInterest(rd.state, sess, r.Name) == nil && rd.awaitInterest(now, sess, r) == nil
}

// awaitInterest parks a read until its interest is committed, or returns why there is no room.
func (rd *reader) awaitInterest(now clock.Instant, sess *state.Session, r shard.Read) *pb.Error {
	if !rd.admission.space.admitsInterest(now, sess.Principal(), r.Name) {
		return errDisksBehind
	}
	if !rd.park(rd.admission.pools.reads, sess, &r) {
		return rd.admission.pools.errReadsFull
	}
	r.Proposed, r.Growth = true, rd.admission.memory.coming.Force(sess.Principal(), state.InterestGrowth(r.Name))
	rd.batcher.addInterest(r)
	return nil
}

// read answers a read, or parks it, without the help of a shard.
func (rd *reader) read(now clock.Instant, r shard.Read) {
	sess := rd.state.Session(r.Session)
	if sess == nil {
		r.Caller.Fail(state.ErrExpired)
		return
	}
	var f shard.Finding
	rd.finder.Find(sess, &r, &f)
	rd.decide(now, sess, r, &f)
}

// decide answers a read that has been looked up, or parks it.
func (rd *reader) decide(now clock.Instant, sess *state.Session, r shard.Read, f *shard.Finding) {
	var pending *pendingWrite
	if f.Blocked {
		pending = rd.invalidator.blocker(sess, r.Name, f.List)
	}
	if f.Blocked && pending == nil { // an answer since then has ended its being busy
		rd.finder.Find(sess, &r, f)
	}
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
	if pending == nil && !rd.state.Access.MayReadNear(sess, r.Name) { // mutant:A1-read
		rd.readWithoutInterest(now, sess, r, f, noNews)
		return
	}
	noRoom := rd.admission.memory.refuseInterest(rd.state, sess, r.Name)
	switch {
	case pending != nil:
		if r.Wait && rd.holdWatcher(now, sess, r, pending, noNews) {
			return
		}
		noRoom = rd.admission.pools.errReadsFull
	case noRoom == nil && !r.Proposed:
		noRoom = rd.awaitInterest(now, sess, r)
		if noRoom == nil {
			return
		}
	}
	if noNews && noRoom != nil {
		r.Caller.Fail(noRoom)
		return
	}
	rd.answer(now, sess, r, f)
}

// holdWatcher parks the read of a watcher whose name cannot be cached, and reports whether it did.
// With no news it waits for the next change. With news it waits only if fan-outs are over their budget, and only once.
func (rd *reader) holdWatcher(now clock.Instant, sess *state.Session, r shard.Read, pending *pendingWrite, noNews bool) bool {
	until := now
	if !noNews && !r.Held { // mutant:C9-holdWatcher
		until = rd.invalidator.chargeLateWatcher(now, pending, r.Readers())
	}
	if !noNews && until <= now || !rd.park(rd.admission.pools.reads, sess, &r) {
		return false
	}
	r.Held = true
	if noNews {
		pending.addWatcher(r)
	} else {
		rd.invalidator.putOff(now, until, r)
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
		rd.invalidator.noteAnswer(now, r.Name, f.Cacheable, r.Readers())
	}
	if version := found.Version(); !r.NeedsBytes(version) {
		r.Caller.ReplyVersion(version, f.Cacheable)
		return
	}
	key := r.AnswerKey(f)
	if r.Caller.Join(key) {
		return
	}
	if f.Reply != (link.Addressed{}) {
		r.Caller.Answer(key, f.Reply)
		return
	}
	if !r.StatOnly && found.Spilled() {
		rd.awaitContents(sess, r)
		return
	}
	a := rd.listings[key]
	if a == nil {
		if found.IsListing() && !rd.admission.cpu.allowsRead(now, sess.Principal()) {
			rd.deferRead(sess, r)
			return
		}
		if found.IsDirListing() {
			var work int
			a, work = rd.state.List(*found, r.Read, r.Packed)
			rd.admission.cpu.charge(now, sess.Principal(), listedCost*work)
			rd.listings[key] = a
		} else {
			a = rd.state.Answer(f.Found, r.Read)
		}
		shard.SealAnswer(a, key)
	}
	r.Caller.Answer(key, r.Caller.Address(&pb.Reply{Answer: a}))
}

// unpark gives back what a parked read was charged.
func (rd *reader) unpark(r *shard.Read) {
	rd.parked--
	r.Charge.Release()
	r.Growth.Release()
}

// resume looks again at reads that were parked, and cannot wait for the shards.
func (rd *reader) resume(now clock.Instant, reads []shard.Read) {
	for part := range slices.Chunk(reads, state.PrefetchBatch) {
		for _, r := range part {
			rd.prefetch.Sessions(r.Session)
			rd.prefetch.Names(r.Name)
		}
		rd.prefetch.Prefetch(rd.state)
		for _, r := range part {
			rd.unpark(&r)
			rd.read(now, r)
		}
	}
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
	rd.admission.cpu.charge(now, sess.Principal(), listedCost*(len(info.GetHolders())+len(info.GetWaiters())))
	from.Reply(&pb.Reply{Lock: info, Error: err})
}
