package master

import (
	"slices"

	"github.com/tallowmere/bastion/internal/clock"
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

	parked   int                      // reads, wherever they are
	listings map[answerKey]*pb.Answer // made in this turn; they are expensive to make
	fetches  fetchQueue
	deferred share.Queue[uint64, deferredCall]
	prefetch state.Prefetcher
}

func newReader(st *state.State, iv *invalidator, a *admission, b *batcher) *reader {
	return &reader{
		state: st, invalidator: iv, admission: a, batcher: b,
		listings: map[answerKey]*pb.Answer{},
		fetches:  fetchQueue{waiting: map[string][]read{}},
	}
}

func (rd *reader) endTurn() {
	clear(rd.listings)
}

// A read is a Read that may have to wait: for its interest to be committed,
// for contents, or, as a watch, for a change.
type read struct {
	*pb.Read
	caller   caller
	session  uint64
	atProxy  uint64       // the version that the proxy has
	charge   share.Charge // while it waits
	growth   share.Charge // what its interest will weigh, while that is on its way
	packed   bool         // a listing may be given so
	others   uint32       // the sessions to which the proxy will also give the answer (C11)
	held     bool         // it is a watcher's, and has been parked with the invalidator
	proposed bool         // its interest has been through the log
}

func newRead(from caller, call *pb.Call) read {
	return read{Read: call.Request.Read, caller: from, session: call.Session, atProxy: call.CachedVersion, others: call.Others, packed: call.MayPack()}
}

func (r read) readers() int { return 1 + int(r.others) }

// An answerKey tells apart all answers that can differ.
type answerKey struct {
	name, after                 string
	version, since              uint64
	statOnly, cacheable, packed bool
}

// isFirst reports whether a read, which may be nil, says that its interest is new.
// Then only its right is checked until that is committed, when the read is decided
// like any other. So if it lies, it has only waited for the log.
func isFirst(r *pb.Read) bool { return r.GetFirst() && r.Interest != 0 }

// park charges for a read that is to wait until it is resumed, and reports whether there was room.
func (rd *reader) park(pool *share.Pool, sess *state.Session, r *read) (ok bool) {
	r.charge, ok = pool.Take(sess.Principal(), r.SizeVT()+readOverhead)
	if ok {
		rd.parked++
	}
	return ok
}

// parkFirst parks a read of which isFirst is true, and reports whether it had the right and the room.
func (rd *reader) parkFirst(now clock.Instant, sess *state.Session, r read) bool {
	return rd.state.Access.MayReadNear(sess, r.Name) && // mutant:A1-parkFirst
		rd.admission.memory.refuseInterest(rd.state, sess, r.Name) == nil && rd.awaitInterest(now, sess, r) == nil
}

// awaitInterest parks a read until its interest is committed, or returns why there is no room.
func (rd *reader) awaitInterest(now clock.Instant, sess *state.Session, r read) *pb.Error {
	if !rd.admission.space.admitsInterest(now, sess.Principal(), r.Name) {
		return errDisksBehind
	}
	if !rd.park(rd.admission.pools.reads, sess, &r) {
		return rd.admission.pools.errReadsFull
	}
	r.proposed, r.growth = true, rd.admission.memory.coming.Force(sess.Principal(), state.InterestGrowth(r.Name))
	rd.batcher.addInterest(r)
	return nil
}

// read answers a read, or parks it.
func (rd *reader) read(now clock.Instant, r read) {
	sess := rd.state.Session(r.session)
	if sess == nil {
		r.caller.fail(state.ErrExpired)
		return
	}
	found := rd.state.Lookup(r.Name)
	pending, err := rd.permitRead(sess, r.Name, found)
	if err != nil {
		r.caller.reply(&pb.Reply{Error: err, Unreadable: rd.state.Access.DescribeUnreadable(sess, found)})
		return
	}
	cacheable := mayCache(sess, r.Interest, found, pending)
	if cacheable || r.Interest == 0 {
		rd.answer(now, sess, r, found, cacheable)
		return
	}
	// A watch that learns nothing new must get leave to cache, or it would
	// not be told of the next change (F4). Any other read can do without.
	noNews := r.Wait && found.Version() == r.Known
	if pending == nil && !rd.state.Access.MayReadNear(sess, r.Name) { // mutant:A1-read
		rd.readWithoutInterest(now, sess, r, found, noNews)
		return
	}
	noRoom := rd.admission.memory.refuseInterest(rd.state, sess, r.Name)
	switch {
	case pending != nil:
		if r.Wait && rd.holdWatcher(now, sess, r, pending, noNews) {
			return
		}
		noRoom = rd.admission.pools.errReadsFull
	case noRoom == nil && !r.proposed:
		noRoom = rd.awaitInterest(now, sess, r)
		if noRoom == nil {
			return
		}
	}
	if noNews && noRoom != nil {
		r.caller.fail(noRoom)
		return
	}
	rd.answer(now, sess, r, found, false)
}

// holdWatcher parks the read of a watcher whose name cannot be cached, and reports whether it did.
// With no news it waits for the next change. With news it waits only if fan-outs are over their budget, and only once.
func (rd *reader) holdWatcher(now clock.Instant, sess *state.Session, r read, pending *pendingWrite, noNews bool) bool {
	until := now
	if !noNews && !r.held { // mutant:C9-holdWatcher
		until = rd.invalidator.chargeLateWatcher(now, pending, r.readers())
	}
	if !noNews && until <= now || !rd.park(rd.admission.pools.reads, sess, &r) {
		return false
	}
	r.held = true
	if noNews {
		pending.addWatcher(r)
	} else {
		rd.invalidator.putOff(now, until, r)
	}
	return true
}

// permitRead refuses a read that the session has no right to (A1). It comes
// before all else, and again whenever a read that waited goes on, so neither a
// known version nor another caller's answer is a way round it.
//
// It returns the pending write, if any, that keeps the answer out of the session's cache (C3, A2).
func (rd *reader) permitRead(sess *state.Session, name string, found state.Lookup) (*pendingWrite, *pb.Error) {
	list, err := rd.state.Access.PermitRead(sess, found)
	return rd.invalidator.blocker(sess, name, list), err // mutant:A1-permitRead
}

// mayCache is the one place where leave to cache is given, to a session that has the right to read.
func mayCache(sess *state.Session, interest uint64, found state.Lookup, pending *pendingWrite) bool {
	return interest != 0 && found.HasInterest(sess, interest) && // C1 // mutant:C1-mayCache
		pending == nil // C3, A2 // mutant:C3-mayCache
}

// answer sends a proxy no bytes that it or its client has, and each distinct
// answer once, however many ask for it.
func (rd *reader) answer(now clock.Instant, sess *state.Session, r read, found state.Lookup, cacheable bool) {
	if r.caller.gone() {
		return
	}
	version := found.Version()
	if r.Interest != 0 {
		rd.invalidator.noteAnswer(now, r.Name, cacheable, r.readers())
	}
	if version == 0 || version == r.Known || version == r.atProxy {
		r.caller.replyVersion(version, cacheable)
		return
	}
	key := answerKey{name: r.Name, version: version, statOnly: r.StatOnly, cacheable: cacheable}
	if found.IsListing() { // of a file it means nothing, and must not get a caller a copy of its own
		key.after = r.After
		key.since = r.ListedVersion(r.packed)
		key.packed = r.packed
	}
	if same := r.caller.link.answers[key]; same != nil {
		r.caller.join(same)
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
			a, work = rd.state.List(found, r.Read, r.packed)
			rd.admission.cpu.charge(now, sess.Principal(), listedCost*work)
			rd.listings[key] = a
		} else {
			a = rd.state.Read(r.Read)
		}
		a.Cacheable = key.cacheable
		a.Checksum = a.ComputeChecksum(r.Name) // mutant:S4-answer
	}
	r.caller.link.answers[key] = r.caller.reply(&pb.Reply{Answer: a})
}

// resume looks again at reads that were parked.
func (rd *reader) resume(now clock.Instant, reads []read) {
	rd.parked -= len(reads)
	for part := range slices.Chunk(reads, state.PrefetchBatch) {
		for _, r := range part {
			rd.prefetch.Sessions(r.session)
			rd.prefetch.Names(r.Name)
		}
		rd.prefetch.Prefetch(rd.state)
		for _, r := range part {
			r.charge.Release()
			r.growth.Release()
			rd.read(now, r)
		}
	}
}

// inspect says who holds a lock, and who waits for it.
func (rd *reader) inspect(now clock.Instant, from caller, sess *state.Session, path string) {
	if err := rd.state.Locks.PermitInspect(sess, path); err != nil {
		from.fail(err)
		return
	}
	if !rd.admission.cpu.allowsRead(now, sess.Principal()) {
		rd.deferCall(from, sess, len(path), func(now clock.Instant, sess *state.Session) { rd.inspect(now, from, sess, path) })
		return
	}
	info, err := rd.state.Locks.Inspect(path)
	rd.admission.cpu.charge(now, sess.Principal(), listedCost*(len(info.GetHolders())+len(info.GetWaiters())))
	from.reply(&pb.Reply{Lock: info, Error: err})
}
