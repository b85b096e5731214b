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
	finder      finder

	parked   int                      // reads, wherever they are
	listings map[answerKey]*pb.Answer // made in this turn; they are expensive to make
	fetches  fetchQueue
	deferred share.Queue[uint64, deferredCall]
	prefetch state.Prefetcher
}

func newReader(st *state.State, iv *invalidator, a *admission, b *batcher) *reader {
	return &reader{
		state: st, invalidator: iv, admission: a, batcher: b, finder: newFinder(st, iv),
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

func (r *read) readers() int { return 1 + int(r.others) }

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

// parkFirst parks a read of which isFirst and mayParkFirst are true, and reports whether there was room.
func (rd *reader) parkFirst(now clock.Instant, sess *state.Session, r read) bool {
	return rd.admission.memory.refuseInterest(rd.state, sess, r.Name) == nil && rd.awaitInterest(now, sess, r) == nil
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

// read answers a read, or parks it, without the help of a shard.
func (rd *reader) read(now clock.Instant, r read) {
	sess := rd.state.Session(r.session)
	if sess == nil {
		r.caller.fail(state.ErrExpired)
		return
	}
	var f finding
	rd.finder.find(sess, &r, &f)
	rd.decide(now, sess, r, &f)
}

// decide answers a read that has been looked up, or parks it.
func (rd *reader) decide(now clock.Instant, sess *state.Session, r read, f *finding) {
	if f.blocker != nil && !f.blocker.blocksCaching() { // an answer since then has ended its being busy
		rd.finder.find(sess, &r, f)
	}
	if f.refusal != nil {
		r.caller.reply(&pb.Reply{Error: f.refusal, Unreadable: rd.state.Access.DescribeUnreadable(sess, f.found)})
		return
	}
	if f.cacheable || r.Interest == 0 {
		rd.answer(now, sess, r, f)
		return
	}
	pending := f.blocker

	// A watch that learns nothing new must get leave to cache, or it would
	// not be told of the next change (F4). Any other read can do without.
	noNews := r.Wait && f.found.Version() == r.Known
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
	rd.answer(now, sess, r, f)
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

// needsBytes reports whether a version is one that neither the client nor its proxy has.
func (r *read) needsBytes(version uint64) bool {
	return version != 0 && version != r.Known && version != r.atProxy
}

func (r *read) answerKey(f *finding) answerKey {
	key := answerKey{name: r.Name, version: f.found.Version(), statOnly: r.StatOnly, cacheable: f.cacheable}
	if f.found.IsListing() { // of a file it means nothing, and must not get a caller a copy of its own
		key.after = r.After
		key.since = r.ListedVersion(r.packed)
		key.packed = r.packed
	}
	return key
}

// answer sends a proxy no bytes that it or its client has, and each distinct
// answer once, however many ask for it.
func (rd *reader) answer(now clock.Instant, sess *state.Session, r read, f *finding) {
	if r.caller.gone() {
		return
	}
	found := &f.found
	if r.Interest != 0 && f.isPending {
		rd.invalidator.noteAnswer(now, r.Name, f.cacheable, r.readers())
	}
	if version := found.Version(); !r.needsBytes(version) {
		r.caller.replyVersion(version, f.cacheable)
		return
	}
	key := r.answerKey(f)
	if same := r.caller.link.answers[key]; same != nil {
		r.caller.join(same)
		return
	}
	if f.reply != nil {
		r.caller.link.answers[key] = r.caller.reply(f.reply)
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
			a, work = rd.state.List(*found, r.Read, r.packed)
			rd.admission.cpu.charge(now, sess.Principal(), listedCost*work)
			rd.listings[key] = a
		} else {
			a = rd.state.Read(r.Read)
		}
		sealAnswer(a, key)
	}
	r.caller.link.answers[key] = r.caller.reply(&pb.Reply{Answer: a})
}

// unpark gives back what a parked read was charged.
func (rd *reader) unpark(r *read) {
	rd.parked--
	r.charge.Release()
	r.growth.Release()
}

// resume looks again at reads that were parked, and cannot wait for the shards.
func (rd *reader) resume(now clock.Instant, reads []read) {
	for part := range slices.Chunk(reads, state.PrefetchBatch) {
		for _, r := range part {
			rd.prefetch.Sessions(r.session)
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
