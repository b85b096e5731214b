package master

import (
	"slices"
	"sync/atomic"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/master/lease"
	"github.com/tallowmere/bastion/internal/core/master/link"
	"github.com/tallowmere/bastion/internal/core/master/shard"
	"github.com/tallowmere/bastion/internal/core/share"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// maxWaiting is how many requests of a kind may wait for one shard, at most a batch for each link over.
	maxWaiting = 1 << 16
	// Leases go before all else (L5), but a flood of them leaves calls one step in maxLeaseSteps.
	maxLeaseSteps = 64
	// A thread that has more to do hands over what it has after stepsPerFlush, which take about a millisecond.
	stepsPerFlush = 16
)

// A worker is all that one shard owns. One goroutine at a time takes its steps.
type worker struct {
	number  int
	set     *workerSet
	state   *state.View
	links   *link.Table
	leases  *lease.Table
	turn    func(now clock.Instant) link.Turn
	answers *Answers

	horizonAt func(clock.Instant) *pb.Horizon

	shard  *shard.Shard
	reader *reader
	intake *intake

	now           clock.Instant // no request that it has taken came after this
	leaseSteps    int           // in a row
	queriesAreDue bool          // changes and queries take turns
	steps         int           // since it last flushed
	isUnflushed   bool
	owesCredit    bool
	results       results // not yet posted
	flushed       []Answer
	taken         mail // kept only for its memory

	// Other goroutines use these.
	inbox        mailbox[mail]
	posted       mailbox[results]
	waiting      [2]atomic.Int64 // leases and calls that it has taken from the inbox, and not yet served
	wakeAt       atomic.Int64    // the earliest that its thread may next be woken
	needsAnother atomic.Bool     // turn, whether or not anything comes
}

// A mailbox passes a T from some goroutines to another.
type mailbox[T any] struct {
	mu     share.Mutex
	items  T
	hasAny atomic.Bool
}

func (b *mailbox[T]) put(add func(*T)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	add(&b.items)
	b.hasAny.Store(true)
}

// take exchanges the contents for an empty T, and reports whether there were any.
func (b *mailbox[T]) take(empty *T) bool {
	if !b.hasAny.Load() {
		return false
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.items, *empty = *empty, b.items
	b.hasAny.Store(false)
	return true
}

// mail is what a shard has been sent.
type mail struct {
	arrivals  []arrival
	sizes     [2]int // of the leases and the calls in those
	resumed   [][]shard.Read
	fetched   []*Fetch
	isTurnDue bool
	mustFlush bool
}

// An arrival is a batch from a proxy.
type arrival struct {
	Screened
	link         *link.Link
	at           clock.Instant
	voidsCaches  bool // see shard.Batch
	acksAreTaken bool
}

func (a *arrival) hasAcksLeft() bool { return !a.acksAreTaken && len(a.Acks)+len(a.WideAcks) > 0 }

// An Answer is a batch that a shard has made on a thread of its own. It needs the same evidence as what Flush hands over.
type Answer struct {
	To     LinkID
	Batch  *pb.Downlink
	Sum    uint64 // of the state, then or since
	MadeAt clock.Instant
}

// Answers has those that have yet to be taken. It is safe for concurrent use.
type Answers struct{ box mailbox[[]Answer] }

// Take returns them in order, in exchange for an empty slice.
func (a *Answers) Take(empty []Answer) []Answer {
	a.box.take(&empty)
	return empty
}

// deliver reports false if the shard has too much of that kind waiting. Any goroutine may call it.
func (w *worker) deliver(a arrival) (isTaken bool) {
	leases := len(a.Acks) + len(a.KeepAlives.GetSessions())
	kind, size := 0, shard.SizeOf(leases)
	if a.IsBulk() {
		kind, size = 1, shard.SizeOf(len(a.Calls))
	}
	load := leases + len(a.Calls)*callLoad // once the shard has the batch, it may release it
	w.inbox.put(func(in *mail) {
		if isTaken = in.sizes[kind]+int(w.waiting[kind].Load()) < maxWaiting; isTaken {
			in.arrivals = append(in.arrivals, a)
			in.sizes[kind] += size
		}
	})
	w.set.load.Add(int64(load))
	if w.set.isRunning.Load() && w.claimWaking(a.at) {
		w.set.runner.Wake(w.number)
	}
	return isTaken
}

// claimWaking reports whether its thread may be woken now, and if so lets nobody else for a while. Any goroutine may call it.
func (w *worker) claimWaking(now clock.Instant) bool {
	at := w.wakeAt.Load()
	return int64(now) >= at && w.wakeAt.CompareAndSwap(at, int64(w.set.afterGap(now)))
}

func (w *worker) hasMail() bool { return w.inbox.hasAny.Load() }

// hasWork leaves out the inbox.
func (w *worker) hasWork() bool {
	return w.shard.HasLeases() || w.shard.HasQueries() || w.intake.calls.Len() > 0
}

func (w *worker) hasLeftovers() bool { return w.isUnflushed || w.hasWork() }

// isBehind reports whether it has more left than the coordinator could do in passing.
func (w *worker) isBehind() bool {
	return w.waiting[0].Load()+w.waiting[1].Load()*callLoad >= defaultLightLoad/2
}

func (w *worker) takeInbox() {
	in := &w.taken
	if !w.inbox.take(in) {
		return
	}
	for _, a := range in.arrivals {
		w.take(a)
	}
	for _, reads := range in.resumed {
		w.shard.Resume(reads)
	}
	for _, f := range in.fetched {
		w.takeFetched(f)
	}
	w.isUnflushed = w.isUnflushed || in.mustFlush
	if in.isTurnDue {
		w.shard.BeginTurn()
	}
	*in = mail{arrivals: emptied(in.arrivals), resumed: emptied(in.resumed), fetched: emptied(in.fetched)}
	w.countWaiting()
}

// take takes a batch as it comes. Changes wait for its acknowledgements, so those do not wait for the rest to be referred.
func (w *worker) take(a arrival) {
	w.now = max(w.now, a.at)
	isKnown := w.knowsProxy(a)
	if isKnown && a.hasAcksLeft() {
		a.acksAreTaken = true
		w.takeAcks(a)
		if len(a.WideAcks) > 0 {
			a.received.Hold() // for good
			w.results.wideAcks = append(w.results.wideAcks, a.Uplink)
			w.isUnflushed = true
		}
	}
	if isKnown {
		if via, isUsual := w.vet(a); isUsual {
			w.accept(a, via)
			a.received.Release()
			return
		}
	}
	a.link.Referred++
	w.results.referred = append(w.results.referred, a)
	w.isUnflushed = true
}

// vet reports whether a batch can be served with no change to what the master knows of its proxy, and if it has
// KeepAlives returns that proxy's streak. Any other is referred to the coordinator: see Master.receive.
func (w *worker) vet(a arrival) (via *lease.Streak, isUsual bool) {
	l, iv := a.link, w.reader.invalidator
	if a.Echo || len(a.Unread) > 0 {
		return nil, false
	}
	if len(a.KeepAlives.GetSessions()) > 0 {
		// They may not overtake an echo, which decides their streak.
		if via = w.leases.Unbroken(a.at, l); via == nil || l.Referred > 0 {
			return nil, false
		}
	}
	if a.usesCaches && !iv.allows(w.now, a.Tracker) { // mutant:F6-vet
		return nil, false
	}
	return via, true
}

func (w *worker) knowsProxy(a arrival) bool {
	l := a.link
	return !l.Closed && l.UnusedSince == 0 && (l.ProxyID != 0 || a.ProxyId == 0) && (l.Tracks || a.Tracker == 0)
}

// takeAcks comes before the rest of a batch, so that renewals need not repeat their invalidations.
func (w *worker) takeAcks(a arrival) {
	w.shard.Add(shard.Batch{From: a.link, ArrivedAt: a.at, Acks: a.Acks})
}

// accept takes a batch that may be served.
func (w *worker) accept(a arrival, via *lease.Streak) {
	w.now = max(w.now, a.at)
	batch := shard.Batch{
		From: a.link, ArrivedAt: a.at, Via: via, Calls: a.queries, EarnsCredit: a.Reads && !a.leasesOnly,
		Tracker: a.Tracker, Tracked: a.Tracked && a.Tracker != 0, VoidsCaches: a.voidsCaches,
	}
	if tokens, stamps := a.KeepAlives.GetSessions(), a.KeepAlives.GetStamps(); len(tokens) == len(stamps) {
		batch.Tokens = tokens
		batch.Stamps = stamps
	}
	if len(batch.Tokens) > 0 {
		batch.Horizon = w.horizonAt(a.at) // mutant:C6-horizonAt
	}
	if len(batch.Calls) > 0 {
		batch.Received = a.received.Hold()
	}
	w.intake.admission.noteWaiting(a.KeepAlives) // mutant:trim-noteWaiting
	w.shard.Add(batch)
	for _, call := range a.others {
		w.intake.calls.Push(linkCall{from: a.link, screenedCall: call})
	}
	if a.IsBulk() && !a.Reads && !a.leasesOnly {
		w.intake.calls.Push(linkCall{from: a.link, arrivedAt: a.at, received: a.received.Hold()})
	}
	if a.link.Standalone {
		a.Locations = slices.DeleteFunc(a.Locations, func(l *pb.SessionLocation) bool { return isAdmin(w.state, l.Session) })
	}
	w.leases.Locate(a.Locations)
}

func (w *worker) countWaiting() {
	leases, queries := w.shard.Waiting()
	w.waiting[0].Store(int64(leases))
	w.waiting[1].Store(int64(queries + w.intake.calls.Len()))
}

// step does a little of the shard's work, and at least one call's. It asks after each whether to leave the rest.
func (w *worker) step(now clock.Instant, mustYield func() bool) {
	w.now = max(w.now, now)
	w.isUnflushed = true
	hasCalls, hasQueries := w.intake.calls.Len() > 0, w.shard.HasQueries()
	switch {
	case w.shard.HasLeases() && (w.leaseSteps < maxLeaseSteps || !hasCalls && !hasQueries):
		w.leaseSteps++
		w.shard.StepLeases(w.now)
	case hasCalls && !(hasQueries && w.queriesAreDue):
		w.leaseSteps, w.queriesAreDue = 0, hasQueries
		w.intake.step(w.now, mustYield)
	default:
		w.leaseSteps, w.queriesAreDue = 0, false
		w.shard.StepQueries(w.now, mustYield)
	}
	w.countWaiting()
}

// stepAside is step on a thread of the shard's own.
func (w *worker) stepAside(now clock.Instant) (more bool) {
	if w.steps == 0 { // so that batches gather while it works
		w.takeInbox()
	}
	if w.hasWork() {
		w.step(now, w.set.runner.IsStopping)
		w.steps++
	}
	if w.hasWork() && w.steps < stepsPerFlush {
		return true
	}
	wasBusy := w.steps >= stepsPerFlush/4 // if not, batches gather until the next waking
	w.steps = 0
	if w.isUnflushed {
		w.handOver()
	}
	return w.hasWork() || wasBusy && w.hasMail()
}

// handOver passes on all that the shard has for the coordinator, and for the proxies.
func (w *worker) handOver() {
	hasResults, sum := w.postResults(), w.state.Sum()
	w.flush(w.turn(w.now), func(to LinkID, batch *pb.Downlink) { w.flushed = append(w.flushed, Answer{to, batch, sum, w.now}) })
	w.noteSent(w.now, clock.Instant(w.set.sentBefore.Load()))
	hasAnswers := len(w.flushed) > 0 && w.state.Damage() == nil // mutant:S5-handOver
	if hasAnswers {
		w.answers.box.put(func(all *[]Answer) { *all = append(*all, w.flushed...) })
	}
	w.flushed = emptied(w.flushed)
	if hasAnswers || hasResults {
		w.set.runner.Notify(hasAnswers, hasResults)
	}
}

// flush ends the shard's turn.
func (w *worker) flush(turn link.Turn, send func(to LinkID, batch *pb.Downlink)) {
	w.isUnflushed = false
	w.owesCredit = w.links.FlushShard(w.number, turn, send)
	w.reader.answers.Clear()
}

// noteSent follows flush: see Master.Sent.
func (w *worker) noteSent(now, before clock.Instant) {
	rd := w.reader
	rd.unsent.Flushed(now, before)
	w.needsAnother.Store(w.owesCredit || !rd.deferred.IsEmpty() || !rd.unsent.IsEmpty() || !rd.feeds.IsEmpty() || rd.fetches.unchecked.Len() > 0)
}

// postResults reports whether there are any that the coordinator should not leave for long.
func (w *worker) postResults() (isUrgent bool) {
	w.askForContents()
	r := &w.results
	r.acknowledged, r.renewals = w.shard.TakeResults(r.acknowledged)
	if isUrgent = r.hasWork(); isUrgent || r.renewals+r.reads+r.heldWrites > 0 {
		w.posted.put(func(posted *results) { posted.add(r) })
		r.reset()
	}
	return isUrgent
}
