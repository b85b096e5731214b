package master

// A cache entry that is invalidated before it is used again costs more than it saves: two
// frames to void it, and the writer's wait. So a name that changes faster than its cachers
// come back for it becomes busy. A busy name stays out of every cache between its changes,
// as any name does during one (C3). Its writers then wait for nobody, its readers ask the
// master, and its watchers are answered after each change is applied.
//
// It stops being busy when it has been quiet for a while, or when the reads of one
// version have cost more than caching it would have. Nothing that is safe depends
// on these judgements, so long as a name becomes busy only as an invalidation of it starts: its
// later changes rely on that one. It may be let in again whenever no change to it is on its way.
// model/cache.pml checks both, and journal/busy-names.md has the alternatives.

import (
	"cmp"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/master/shard"
	"github.com/tallowmere/bastion/internal/core/share"
)

const (
	// quietAfter is how long after its last change a name's history is kept. One that changes less often is never busy.
	quietAfter = time.Second
	// reviewEvery is how often each history is looked at, to see if that time has passed.
	reviewEvery = quietAfter / 8
	// maxHistories bounds the names that have a history. Any other is treated as if it seldom changed.
	maxHistories = 1 << 14

	// A busy name is cached again once one version has been read so many times for each cacher. Two
	// would be the break-even point, but a watcher that reads after every event makes that many by itself.
	readsPerCacher = 3

	// Fan-outs may take so many frames a second for each proxy, and save up for some time. Past that the cell is
	// short of time for them: any name that changes twice in a row becomes busy, and the watchers of busy
	// names are answered later, so that each answer covers more changes. An invalidation is never put off.
	framesPerLink  = 20_000
	fanoutSavings  = 2 * time.Second
	maxWatchersLag = time.Second
	// A watcher that gets no leave to cache asks again at once.
	uncachedAnswerFrames = 2
	// A name's watchers are put off by no more than this for each of them, so that few do not pay for another name's many (P11).
	maxLagPerWatcher = 5 * time.Millisecond // mutant:C9-busy
)

// A changeHistory is what is remembered of a name that has cachers and has lately changed.
type changeHistory struct {
	busy      bool
	calming   bool          // it stops being busy once the coordinator hears
	changedAt clock.Instant // when a change was last applied
	cachers   int           // the sessions with an interest in it, as of the last change
	// Since then, or since it stopped being busy: the answers with leave to cache or,
	// while it is busy, all that asked for it.
	reads int
	churn churnHistory
}

// noteChange judges the name as a change to it arrives, and no other is on its way.
func (h *changeHistory) noteChange(overBudget bool) {
	fewCameBack := 2*h.reads < h.cachers
	if !h.busy && h.changedAt != 0 && (fewCameBack || overBudget) {
		h.busy, h.reads = true, 0
	}
}

// noteAnswer counts an answer to a read that asked for leave to cache.
// It reports whether the name has just become due to stop being busy.
func (h *changeHistory) noteAnswer(cacheable bool, readers int) (calms bool) {
	if cacheable || h.busy {
		h.reads += readers
	}
	if !h.busy || h.calming || h.reads < readsPerCacher*h.cachers {
		return false
	}
	h.calming = true
	return true
}

// A fanoutBudget counts the frames of all fan-outs against the time that proxies have for them.
type fanoutBudget struct {
	rate int // frames a second for each proxy; zero for framesPerLink

	mu     share.Mutex // for shards spend it too
	bucket share.Bucket
}

func (b *fanoutBudget) spend(now clock.Instant, frames, links int) {
	cost := share.Cost(frames, links*cmp.Or(b.rate, framesPerLink))
	b.mu.Lock()
	defer b.mu.Unlock()
	b.bucket.Charge(now, min(cost, fanoutSavings+maxWatchersLag-b.bucket.Debt(now)))
}

// answerAt returns when to answer the watchers of a name that has so many, which may have passed.
func (b *fanoutBudget) answerAt(now clock.Instant, watchers int) clock.Instant {
	return now.Add(min(b.overdraft(now), time.Duration(watchers)*maxLagPerWatcher))
}

// sessionsAmong counts the sessions that the watchers belong to, as far as more would add to their lag.
// One session can leave any number of reads waiting, and must not thereby put off the others (P11).
func sessionsAmong(watchers []shard.Read) int {
	sessions := map[uint64]bool{}
	for _, r := range watchers {
		sessions[r.Session] = true
		if len(sessions) == int(maxWatchersLag/maxLagPerWatcher) {
			break
		}
	}
	return len(sessions)
}

// overdraft returns how long it will be until there is some left. It is not positive if there is now.
func (b *fanoutBudget) overdraft(now clock.Instant) time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.bucket.Debt(now) - fanoutSavings
}
