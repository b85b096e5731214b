package master

import (
	"cmp"
	"slices"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/master/lease"
	"github.com/tallowmere/bastion/internal/core/master/link"
	"github.com/tallowmere/bastion/internal/core/master/shard"
	"github.com/tallowmere/bastion/internal/core/master/wide"
	"github.com/tallowmere/bastion/internal/core/share"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/prefetch"
)

// The invalidator clears a name from every cache before a change to it is proposed (C2),
// and keeps it out of them until that change is applied (C3).
//
// It finds the cachers in the state, and their leases and routes in the session table.
// It queues its messages on the links, and notes in each lease.Record what that session
// has yet to acknowledge. It keeps changes and watchers while they wait, and does nothing
// else with them: each method returns those that may go on.
//
// This file has what the other parts call. Behind it are one invalidation (invalidation.go),
// those left to the proxies (widely.go), the sending to many (fanout.go), what a renewal carries
// (renewal.go), the names that change too often to be cached (busy.go), and the waits that outlast a master (wait.go).
type invalidator struct {
	epoch    uint64
	state    *state.State
	sessions *lease.Table
	links    *link.Table
	stats    *Stats
	shards   *workerSet

	pending pendingTable
	active  []activeInvalidation // open, or ended since the last tick; oldest first
	blocked int                  // changes that wait for an open invalidation

	// inheritedRevocations counts the pending writes that are revocations and came from earlier masters (F5).
	// Any other revocation has that of its list beside it.
	inheritedRevocations int

	// While shards run, the lock guards these. The coordinator needs it only to change them.
	mu            share.Mutex
	absent        absentWatchers
	wide          *wide.Table
	listingBudget share.Bucket // see timePerInterest

	reviews        []review // in order of time
	alwaysWideFrom int      // see Config
	listed         int      // cachers, in this turn

	fanouts fanoutQueue
	budget  fanoutBudget
	churn   churnTable
	ledger  *lease.Ledger

	found    []*state.Session // kept only for its memory
	visiting []*invalidation  // likewise
	spares   spares[pendingWrite]
	ready    ready // made so by the present call
}

// A pendingWrite is a name with changes on their way. While it has any the name can be
// read but not cached, so one invalidation serves them all (C3). If the name has
// cachers, its pendingWrite is kept for a while after the last change, for its history.
type pendingWrite struct {
	name         string
	changes      int
	invalidation *invalidation // nil if nobody had to be told
	watchers     []shard.Read  // waiting for the next version, or for leave to cache

	hasHistory bool // and so it is among the invalidator's reviews
	history    changeHistory

	inherited   bool // from an earlier master, and no change has been applied since (F5)
	isWithdrawn bool // that wait's withdrawal is in the log, or on its way there
}

// blocksCaching reports whether the name, of which w may be nil, is being kept out of caches.
// From the start of its invalidation until this is false, nobody is given leave to cache it.
func (w *pendingWrite) blocksCaching() bool {
	return w != nil && (w.changes > 0 || w.history.busy || w.inherited) // mutant:F5-blocksCaching
}

// An activeInvalidation has what it takes to find an invalidation, or to pass over it, without a visit.
// When cachers are late thousands are open, and the shards stand still for each tick.
type activeInvalidation struct {
	*invalidation
	id    uint64
	dueAt clock.Instant // until then only an acknowledgement can change it
}

// A review is when to look again at a pendingWrite that has a history.
type review struct {
	write *pendingWrite
	at    clock.Instant
}

// ready is what one call of the invalidator has made ready. It is good until the next call that returns one.
type ready struct {
	changes   []*change          // they wait for no cacher, and may be proposed
	longWaits []longWait         // to be declared in the log (F5)
	slow      []slowInvalidation // that have ended, for the diagnostics
}

func (r *ready) reset() {
	if len(r.changes)+len(r.longWaits)+len(r.slow) == 0 {
		return // as after nearly every acknowledgement
	}
	clear(r.changes)
	*r = ready{changes: r.changes[:0]}
}

func newInvalidator(epoch uint64, st *state.State, sessions *lease.Table, links *link.Table, roster *pb.ProxyRoster, counts *Stats) *invalidator {
	return &invalidator{
		epoch: epoch, state: st, sessions: sessions, links: links, stats: counts, shards: &workerSet{},
		absent: absentWatchers{byName: map[string][]shard.Read{}},
		wide:   wide.New(roster, sessions.InheritedCacheUntil(), sessions.LongestCacheLease),
		ledger: lease.NewLedger(epoch),
	}
}

// begin invalidates the names that a change touches, but for those that were invalidated for
// it before, and adds them to its command. It reports whether the change may be proposed at
// once. If not, a later call returns it. Once it is applied, call end for each of the names.
func (iv *invalidator) begin(now clock.Instant, ch *change, touches []string) (isReady bool) {
	had := ch.command.Invalidated
	if had == nil {
		ch.command.Invalidated = touches[:0] // each is put back in its place
	}
	if slices.ContainsFunc(touches, state.IsRevocation) {
		iv.shards.stop()
	}
	held := 0 // bytes
	for _, name := range touches {
		if _, ok := slices.BinarySearch(had, name); ok {
			continue
		}
		w, wasCached := iv.mark(now, name)
		if wasCached {
			w.invalidation = iv.start(now, name, clock.Never) // mutant:C9-begin
			held += w.invalidation.size()
		}
		held += len(name) + nameOverhead
		if w.invalidation.open() { // mutant:C2-begin
			w.invalidation.blocked = append(w.invalidation.blocked, ch)
			ch.blockedBy++
		}
		ch.command.Invalidated = append(ch.command.Invalidated, name)
	}
	slices.Sort(ch.command.Invalidated)
	if held > 0 {
		ch.charge.Grow(held)
	}
	if ch.blockedBy > 0 {
		iv.blocked++
	}
	return ch.blockedBy == 0
}

// mark counts one more change to a name, which keeps it out of caches. It reports whether leave to cache it was being given until now.
func (iv *invalidator) mark(now clock.Instant, name string) (w *pendingWrite, wasCached bool) {
	stripe := iv.pending.stripeOf(name)
	stripe.Lock()
	defer stripe.Unlock()
	w = iv.pendingWrite(name)
	if !w.blocksCaching() { // mutant:C9-begin-2
		wasCached = true
		w.history.noteChange(iv.budget.overdraft(now) > 0 || iv.churn.merges(&w.history))
		if w.history.busy {
			iv.stats.BecameBusy++
		}
	}
	w.changes++
	return w, wasCached
}

// pendingWrite returns that of a name, and makes one if need be. If shards may be running, the caller has locked its stripe.
func (iv *invalidator) pendingWrite(name string) *pendingWrite {
	stripe := iv.pending.stripeOf(name)
	w := stripe.Get(name)
	if w == nil {
		w = iv.spares.take()
		w.name = name
		stripe.Set(name, w)
	}
	return w
}

// acknowledged takes the ids of invalidations in which cachers have been settled.
func (iv *invalidator) acknowledged(now clock.Instant, settled []uint64) *ready {
	iv.ready.reset()
	found := iv.visiting
	for _, id := range settled {
		if inv := iv.findActive(id); inv != nil { // it may have ended while this news was on its way
			found = append(found, inv)
		}
	}
	for i, inv := range found {
		prefetchInvalidations(prefetch.Next(found, i))
		iv.advance(now, inv)
	}
	iv.visiting = emptied(found)
	prefetchChanges(iv.ready.changes)
	return &iv.ready
}

// findActive returns an invalidation that has been open since the last tick, or nil. The next tick looks at it again.
func (iv *invalidator) findActive(id uint64) *invalidation {
	i, ok := slices.BinarySearchFunc(iv.active, id, func(a activeInvalidation, id uint64) int { return cmp.Compare(a.id, id) })
	if !ok {
		return nil
	}
	iv.active[i].dueAt = 0
	return iv.active[i].invalidation
}

// tick stops waiting for the cachers whose leases have lapsed. The shards must be stopped.
func (iv *invalidator) tick(now clock.Instant) *ready {
	iv.ready.reset()
	iv.wide.Tick(now)
	due := iv.visiting
	for _, a := range iv.active {
		if now >= a.dueAt {
			due = append(due, a.invalidation)
		}
	}
	for i, inv := range due {
		prefetchInvalidations(prefetch.Next(due, i))
		iv.advance(now, inv)
		iv.advanceWide(now, inv)
		iv.declareWait(now, inv)
	}
	iv.visiting = emptied(due)
	open := iv.active[:0]
	for _, a := range iv.active {
		if now >= a.dueAt {
			if !a.open() {
				continue
			}
			a.dueAt = iv.dueAt(a.invalidation)
		}
		open = append(open, a)
	}
	iv.active = slices.Delete(iv.active, len(open), len(iv.active))
	iv.review(now)
	iv.wakeOverdueAbsent(now)
	return &iv.ready
}

// dueAt returns when a tick must next look at an open invalidation.
func (iv *invalidator) dueAt(inv *invalidation) clock.Instant {
	if inv.wide != nil || inv.inheritedUntil != 0 {
		return 0
	}
	at := inv.Cachers[len(inv.Cachers)-1].Until()
	if !inv.declared {
		at = min(at, iv.declaredFrom(inv))
	}
	return at
}

// end notes that a change to a name has been applied. Its watchers are returned by a later endTurn.
func (iv *invalidator) end(now clock.Instant, name string) {
	w, stripe := iv.pending.lock(name)
	defer stripe.Unlock()
	w.changes--
	w.inherited = false
	// A revocation starts no history, since blocker would not find it once its list had no pending write (A2).
	hadCachers := w.invalidation != nil && !w.invalidation.Message.All // mutant:C9-end
	if hadCachers && !w.hasHistory && len(iv.reviews) < maxHistories {
		iv.keepHistory(now, w)
	}
	if w.hasHistory {
		w.history.changedAt, w.history.cachers, w.history.reads = now, iv.state.Interests.MaxCachers(name), 0
		iv.churn.noteChange(now, name, &w.history)
	} else if w.changes == 0 {
		stripe.Delete(name)
		defer iv.spares.keep(w)
	}
	iv.wake(now, w)
	iv.wakeAbsent(now, name) // mutant:A1-end
}

func (iv *invalidator) keepHistory(now clock.Instant, w *pendingWrite) {
	w.hasHistory = true
	iv.reviews = append(iv.reviews, review{w, now.Add(reviewEvery)})
}

// review forgets the names that have been quiet for long enough, which can then be cached.
func (iv *invalidator) review(now clock.Instant) {
	for len(iv.reviews) > 0 && iv.reviews[0].at <= now {
		const ahead = 8
		prefetch.Object(iv.reviews[min(ahead, len(iv.reviews)-1)].write)
		w := iv.reviews[0].write
		iv.reviews[0], iv.reviews = review{}, iv.reviews[1:]
		iv.churn.review(now, &w.history)
		quietAt := iv.churn.quietAt(&w.history)
		if w.changes == 0 && now.Add(reviewEvery) >= quietAt {
			iv.withdrawWait(w) // in time for the next review
		}
		if w.changes > 0 || now < quietAt || iv.state.HasWait(w.name) { // mutant:C9-review
			iv.keepHistory(now, w)
			continue
		}
		iv.pending.stripeOf(w.name).Delete(w.name)
		if state.IsRevocation(w.name) { // only one that was inherited has a history
			iv.inheritedRevocations--
		}
		if w.history.busy {
			iv.stats.CalmedByQuiet++
		}
		w.history.busy, w.inherited = false, false // mutant:C9-review-2
		iv.wake(now, w)
	}
}

// calm lets a busy name that has been read enough into caches again, unless it has been forgotten since.
func (iv *invalidator) calm(now clock.Instant, name string) {
	w, stripe := iv.pending.lock(name)
	defer stripe.Unlock()
	if w == nil || !w.history.calming {
		return
	}
	w.history.busy = false
	w.history.calming = false
	w.history.reads = 0
	iv.stats.CalmedByReads++ // mutant:C9-noteAnswer
	iv.wake(now, w)
}

// wake has a name's watchers looked at again: at once, unless it is still out of caches and fan-outs are over their budget.
// If shards may be running, the caller has locked its stripe.
func (iv *invalidator) wake(now clock.Instant, w *pendingWrite) {
	if len(w.watchers) == 0 { // mutant:C9-wake
		return
	}
	startAt, frames := now, 0
	for _, r := range w.watchers {
		frames += r.Readers()
	}
	if w.blocksCaching() {
		frames *= uncachedAnswerFrames
		if iv.budget.overdraft(now) > 0 {
			startAt = iv.budget.answerAt(now, sessionsAmong(w.watchers))
		}
		startAt = max(startAt, now.Add(iv.churn.lag(&w.history)))
	}
	if startAt > now {
		iv.stats.WatchersDelayed += uint64(len(w.watchers))
	}
	iv.budget.spend(now, frames, iv.proxies())
	iv.fanouts.addWatchers(now, startAt, w.watchers)
	w.watchers = nil
}

// chargeLateWatcher counts the answer to a watcher that asks only after the change that it would have waited
// for, and returns when it is due. If those were always answered at once, the watchers of a name that changes
// faster than they can ask would never wait, and would fill the cell with as many answers as it can make.
func (iv *invalidator) chargeLateWatcher(now clock.Instant, w *pendingWrite, readers int) clock.Instant {
	at := max(iv.budget.answerAt(now, w.history.cachers), now.Add(iv.churn.lag(&w.history)))
	iv.budget.spend(now, readers*uncachedAnswerFrames, iv.proxies())
	return at
}

// putOff keeps a watcher until a given time, when endTurn returns it.
func (iv *invalidator) putOff(now, until clock.Instant, r shard.Read) {
	iv.stats.WatchersDelayed++
	iv.fanouts.addWatchers(now, until, []shard.Read{r})
}

// proxies returns how many proxies' worth of frames fan-outs may take.
func (iv *invalidator) proxies() int { return min(max(iv.links.WithClients(), 1), maxLinksCounted) }

// endTurn does one turn's part of the fan-outs. It returns the watchers to look at
// again, and whether another turn could do more.
func (iv *invalidator) endTurn(now clock.Instant) (watchers [][]shard.Read, more bool) {
	iv.listed = 0
	return iv.fanouts.turn(now, windowPerLink*iv.proxies(), func(inv *invalidation, most int) int {
		return iv.send(now, inv, most)
	})
}

// resend starts every invalidation that had begun by some time again, for the cachers that have yet to
// acknowledge it. Call it when there is a new link, which may reach some that could not be reached.
func (iv *invalidator) resend(begunBy clock.Instant) {
	for _, a := range iv.active {
		if len(a.Cachers) > 0 && a.began <= begunBy {
			iv.fanouts.addInvalidation(a.invalidation)
		}
	}
}

// addWatcher keeps a watcher until the next of the changes is applied.
func (w *pendingWrite) addWatcher(r shard.Read) { w.watchers = append(w.watchers, r) }
