package master

import (
	"cmp"
	"slices"
	"sync"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/flat"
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

	pending   flat.Map[string, *pendingWrite] // by name
	active    []*invalidation                 // open, or ended since the last tick; oldest first
	activeIDs []uint64                        // theirs, to be searched without a visit to each
	blocked   int                             // changes that wait for an open invalidation

	// inheritedRevocations counts the pending writes that are revocations and came from earlier masters (F5).
	// Any other revocation has that of its list beside it.
	inheritedRevocations int

	// Readers hold the lock to change anything here. They only park watchers, spend budgets and count their answers.
	mu      sync.Mutex
	calming []*pendingWrite

	reviews []review // in order of time
	absent  absentWatchers

	wide           *wide.Table
	alwaysWideFrom int          // see Config
	listed         int          // cachers, in this turn
	listingBudget  share.Bucket // see timePerInterest

	fanouts fanoutQueue
	budget  fanoutBudget
	churn   churnTable
	ledger  *lease.Ledger

	found         []*state.Session // kept only for its memory
	acknowledging []*invalidation  // likewise
	spares        spares[pendingWrite]
	ready         ready // made so by the present call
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
		epoch: epoch, state: st, sessions: sessions, links: links, stats: counts,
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
	for _, name := range touches {
		if _, ok := slices.BinarySearch(had, name); ok {
			continue
		}
		w := iv.pendingWrite(name)
		if !w.blocksCaching() { // mutant:C9-begin-2
			w.history.noteChange(iv.budget.overdraft(now) > 0 || iv.churn.merges(&w.history))
			if w.history.busy {
				iv.stats.BecameBusy++
			}
			w.invalidation = iv.start(now, name, clock.Never) // mutant:C9-begin
			ch.charge.Grow(w.invalidation.size())
		}
		ch.charge.Grow(len(name) + nameOverhead)
		w.changes++
		if w.invalidation.open() { // mutant:C2-begin
			w.invalidation.blocked = append(w.invalidation.blocked, ch)
			ch.blockedBy++
		}
		ch.command.Invalidated = append(ch.command.Invalidated, name)
	}
	slices.Sort(ch.command.Invalidated)
	if ch.blockedBy > 0 {
		iv.blocked++
	}
	return ch.blockedBy == 0
}

// pendingWrite returns that of a name, and makes one if need be.
func (iv *invalidator) pendingWrite(name string) *pendingWrite {
	w := iv.pending.Get(name)
	if w == nil {
		w = iv.spares.take()
		w.name = name
		iv.pending.Set(name, w)
	}
	return w
}

// acknowledged takes the ids of invalidations in which cachers have been settled.
func (iv *invalidator) acknowledged(now clock.Instant, settled []uint64) *ready {
	iv.ready.reset()
	found := iv.acknowledging
	for i, id := range settled {
		found = append(found, iv.findActive(id))
		prefetch.Object(found[i])
	}
	for _, inv := range found {
		prefetch.Slice(inv.Cachers[max(len(inv.Cachers)-1, 0):])
		prefetch.Slice(inv.blocked)
	}
	for _, inv := range found {
		iv.advance(now, inv)
	}
	iv.acknowledging = emptied(found)
	prefetchChanges(iv.ready.changes)
	return &iv.ready
}

// findActive returns an invalidation that has been open since the last tick.
func (iv *invalidator) findActive(id uint64) *invalidation {
	i, _ := slices.BinarySearch(iv.activeIDs, id)
	return iv.active[i]
}

// tick stops waiting for the cachers whose leases have lapsed.
func (iv *invalidator) tick(now clock.Instant) *ready {
	iv.ready.reset()
	iv.wide.Tick(now)
	for _, inv := range iv.active {
		iv.advance(now, inv)
		iv.advanceWide(now, inv)
		iv.declareWait(now, inv)
	}
	iv.active = slices.DeleteFunc(iv.active, func(inv *invalidation) bool { return !inv.open() })
	iv.activeIDs = iv.activeIDs[:0]
	for _, inv := range iv.active {
		iv.activeIDs = append(iv.activeIDs, inv.Message.Id)
	}
	iv.review(now)
	iv.wakeOverdueAbsent(now)
	return &iv.ready
}

// end notes that a change to a name has been applied. Its watchers are returned by a later endTurn.
func (iv *invalidator) end(now clock.Instant, name string) {
	w := iv.pending.Get(name)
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
		iv.pending.Delete(name)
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
		iv.pending.Delete(w.name)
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

// noteAnswer takes the answer to a read that asked for leave to cache, on behalf of so many sessions.
func (iv *invalidator) noteAnswer(now clock.Instant, name string, cacheable bool, readers int) {
	w := iv.pending.Get(name)
	iv.mu.Lock()
	defer iv.mu.Unlock()
	if cacheable && readers > 1 { // they waited at their proxy, so wake did not count them
		iv.budget.spend(now, readers, iv.proxies())
	}
	if w != nil && w.changes == 0 && w.history.noteAnswer(cacheable, readers) {
		iv.calming = append(iv.calming, w)
	}
}

// calm lets the busy names that have been read enough into caches again.
func (iv *invalidator) calm(now clock.Instant) {
	calming := iv.calming
	iv.calming = nil
	for _, w := range calming {
		w.history.busy = false
		w.history.calming = false
		w.history.reads = 0
		iv.stats.CalmedByReads++ // mutant:C9-noteAnswer
		iv.wake(now, w)
	}
}

// wake has a name's watchers looked at again: at once, unless it is still out of caches and fan-outs are over their budget.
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
	for _, inv := range iv.active {
		if len(inv.Cachers) > 0 && inv.began <= begunBy {
			iv.fanouts.addInvalidation(inv)
		}
	}
}

// blocker returns the pending write, if any, that keeps a name out of a session's cache: one
// to the name, or to the session's right to it, which it has by the given list, if any (C3, A2).
func (iv *invalidator) blocker(sess *state.Session, name, list string) *pendingWrite {
	if w := iv.pending.Get(name); w.blocksCaching() { // mutant:C9-blocker
		return w
	}
	if list == "" || iv.pending.Get(list) == nil && iv.inheritedRevocations == 0 { // mutant:F5-blocker
		return nil
	}
	return cmp.Or(iv.pending.Get(state.Revocation(list, sess.Principal())), iv.pending.Get(state.Revocation(list, pb.Everyone))) // mutant:A2-blocker
}

// Blocks implements shard.PendingNames.
func (iv *invalidator) Blocks(sess *state.Session, name, list string) bool {
	return iv.blocker(sess, name, list) != nil
}

// IsPending implements shard.PendingNames.
func (iv *invalidator) IsPending(name string) bool { return iv.pending.Get(name) != nil }

// addWatcher keeps a watcher until the next of the changes is applied.
func (w *pendingWrite) addWatcher(r shard.Read) { w.watchers = append(w.watchers, r) }

// deletesPendingName reports whether a change deletes a name to which another is already on its way.
func (iv *invalidator) deletesPendingName(c *pb.Change) bool {
	for _, op := range c.GetTxn().GetOps() {
		if op.Kind != pb.Op_DELETE {
			continue
		}
		if w := iv.pending.Get(op.Path); w != nil && w.changes > 0 {
			return true
		}
	}
	return false
}
