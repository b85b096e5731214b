package session

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

const (
	maxEntries    = 50_000 // well within the cell's limit on interest
	entryOverhead = 320
	// An entry that is out of date and unread for this long is dropped, so
	// that writers stop waiting for a client that no longer cares.
	staleFor     = 10 * time.Second
	sweepEntries = 64 // looked at with each KeepAlive
)

// An entry is the session's interest in one name, and the last answer for it.
type entry struct {
	name     string
	lastUsed clock.Instant

	answer *Answer // kept when out of date, to revalidate by version (C6)
	// The entry's generation is its own count of invalidations plus the cache's. The answer is
	// valid while that is still answerGeneration, as it was when the read was sent (C4).
	invalidations, answerGeneration uint64

	noticeUntil clock.Instant // the answer is invalid, but may be read until then (notice.go)

	interest       uint64
	size           int
	index          int32 // in cache.all
	unwatchedIndex int32 // in cache.unwatched, or -1
	maybeChanged   bool  // there is word that the answer may be out of date, beyond a lapse
	onProbation    bool  // a read made the entry, and it has had no hit (doorkeeper.go)

	// The rest belongs to the reader. The cache only asks whether the entry is idle.
	interestSent  bool          // a read has carried it
	isRead        bool          // by the application, and not only by watches
	hasSharedRead bool          // one of the application's is under way, for which later ones wait
	pendingReads  int32         // calls and revalidations that have not finished
	waiters       []*Call       // the reads that wait to see if its answer is kept
	revalidation  *revalidation // unless nil, it is queued for this
	watchers      watchGroup
}

// idle reports whether nothing needs the entry, so that it may be dropped.
func (e *entry) idle() bool { return e.pendingReads == 0 && e.watchers.empty() }

// lastAnswer returns the answer, valid or not, if it holds all that is asked for.
func (e *entry) lastAnswer(statOnly bool) *Answer {
	if e.answer == nil || e.answer.statOnly && !statOnly {
		return nil
	}
	return e.answer
}

// canRevalidate reports whether there is an answer that is likely to be still right.
func (e *entry) canRevalidate(statOnly bool) bool {
	return !e.maybeChanged && e.lastAnswer(statOnly) != nil
}

// A cache holds entries within a bound on their bytes, and knows which answers have been
// invalidated. It makes no calls, and knows nothing of the lease, which a hit also needs.
//
// Each entry that it drops leaves a removal of interest in forgets. So the methods
// that may drop one take lastID, the highest number that any interest has so far.
type cache struct {
	byName         nameIndex
	invalidations  uint64 // of every entry at once; from 1, so that a new entry is not valid
	all            []*entry
	unwatched      []*entry // of all, those that evict chooses among
	validEntries   int      // of all
	validUnwatched int      // of unwatched
	freeBytes      int      // negative until evict has made room
	sweepIndex     int      // in all, of the last that sweep looked at
	unscanned      int      // of all, so many may still need revalidating since invalidateAll
	forgets        forgetQueue
	rand           *rand.Rand
}

func newCache(bytes int, r *rand.Rand) cache {
	return cache{rand: r, invalidations: 1, freeBytes: bytes}
}

func (c *cache) generation(e *entry) uint64 { return c.invalidations + e.invalidations }
func (c *cache) valid(e *entry) bool        { return e.answerGeneration == c.generation(e) }

// validAnswer returns an entry's answer if that is valid, or nil.
func (c *cache) validAnswer(e *entry) *Answer {
	if !c.valid(e) {
		return nil
	}
	return e.answer
}

// add makes an entry, with no answer, for a name that has none.
func (c *cache) add(name string, interest uint64) *entry {
	e := &entry{name: name, interest: interest, index: int32(len(c.all))}
	c.byName.add(e)
	c.all = append(c.all, e)
	c.addUnwatched(e)
	c.resize(e, 0)
	return e
}

func (c *cache) addUnwatched(e *entry) {
	e.unwatchedIndex = int32(len(c.unwatched))
	c.unwatched = append(c.unwatched, e)
	if c.valid(e) {
		c.validUnwatched++
	}
}

func (c *cache) removeUnwatched(e *entry) {
	last := len(c.unwatched) - 1
	c.unwatched[e.unwatchedIndex] = c.unwatched[last]
	c.unwatched[e.unwatchedIndex].unwatchedIndex = e.unwatchedIndex
	c.unwatched = slices.Delete(c.unwatched, last, last+1)
	e.unwatchedIndex = -1
	if c.valid(e) {
		c.validUnwatched--
	}
}

// countValid notes that an entry has become valid (1), or has ceased to be (-1).
func (c *cache) countValid(e *entry, change int) {
	c.validEntries += change
	if e.unwatchedIndex >= 0 {
		c.validUnwatched += change
	}
}

// areWatchedValid reports whether every entry that has a watch is valid.
func (c *cache) areWatchedValid() bool {
	return c.validEntries-c.validUnwatched == len(c.all)-len(c.unwatched)
}

// keep stores an answer, given the entry's generation from before it was asked for.
func (c *cache) keep(e *entry, a *Answer, generation, lastID uint64) {
	if generation != c.generation(e) {
		return // an invalidation may have overtaken it (C4)
	}
	if a.statOnly && c.valid(e) {
		return // what we have says as much or more
	}
	if !c.valid(e) {
		c.countValid(e, 1)
	}
	e.answerGeneration, e.maybeChanged = generation, false
	c.store(e, a, lastID)
}

// remember stores an answer that may not be cached, and leaves the entry invalid. The next read can then
// say which version it has, and is spared its bytes.
func (c *cache) remember(e *entry, a *Answer, lastID uint64) {
	if c.valid(e) { // mutant:C9-remember
		return
	}
	e.maybeChanged = true
	c.store(e, a, lastID)
}

func (c *cache) store(e *entry, a *Answer, lastID uint64) {
	e.noticeUntil = 0 // mutant:C12-store
	if e.answer != a {
		e.answer = a
		c.resize(e, a.size())
	}
	c.evict(lastID)
}

func (c *cache) resize(e *entry, answerSize int) {
	c.freeBytes += e.size
	e.size = entryOverhead + len(e.name) + answerSize
	c.freeBytes -= e.size
}

// invalidate voids an entry's answer, and every one on its way to it.
func (c *cache) invalidate(e *entry) {
	if c.valid(e) {
		c.countValid(e, -1)
	}
	e.invalidations++
	e.noticeUntil = 0 // mutant:C12-invalidate
	e.maybeChanged = true
}

// invalidateAll does so for every entry, in constant time. They can still be revalidated (C6).
func (c *cache) invalidateAll() {
	c.invalidations++
	c.validEntries = 0
	c.validUnwatched = 0
	c.unscanned = len(c.all)
}

// nextToRevalidate returns an idle entry that invalidateAll voided and that was
// used lately, or nil if there are no more. It looks at each entry once, and at none
// unless canKeep, which says that an answer could be kept.
func (c *cache) nextToRevalidate(now clock.Instant, canKeep bool) *entry {
	c.unscanned = min(c.unscanned, len(c.all))
	for c.unscanned > 0 && canKeep {
		c.unscanned--
		if e := c.all[c.unscanned]; e.canRevalidate(true) && e.idle() && !c.valid(e) && now.Sub(e.lastUsed) < revalidateUsed {
			return e
		}
	}
	return nil
}

// evict makes room, each time dropping the least recently used of a few entries.
func (c *cache) evict(lastID uint64) {
	for len(c.unwatched) > 0 && (c.freeBytes < 0 || len(c.all) > maxEntries) {
		var victim *entry
		for range 5 {
			if e := c.unwatched[c.rand.IntN(len(c.unwatched))]; e.idle() && (victim == nil || e.lastUsed < victim.lastUsed) {
				victim = e
			}
		}
		if victim == nil {
			return
		}
		c.drop(victim, lastID)
	}
}

// sweep drops some of the entries that are of no more use. It looks at none while all are valid.
func (c *cache) sweep(now clock.Instant, lastID uint64) {
	for n := min(len(c.all), max(sweepEntries, len(c.all)/8)); n > 0 && len(c.all) > c.validEntries; n-- {
		c.sweepIndex = (c.sweepIndex + 1) % len(c.all)
		if e := c.all[c.sweepIndex]; e.idle() && !c.valid(e) && now.Sub(e.lastUsed) > staleFor {
			c.drop(e, lastID)
		}
	}
	c.evict(lastID)
}

// dropOnProbation drops the entries that have had no hit, and have not been asked for in the time of a probation.
func (c *cache) dropOnProbation(now clock.Instant, lastID uint64) {
	for i := len(c.unwatched) - 1; i >= 0; i-- { // backwards, since the last takes the place of one that is dropped
		if e := c.unwatched[i]; e.onProbation && e.idle() && now.Sub(e.lastUsed) >= probation {
			c.drop(e, lastID)
		}
	}
}

// drop removes an entry, and only then its interest (L4).
func (c *cache) drop(e *entry, lastID uint64) {
	last := len(c.all) - 1
	c.all[e.index] = c.all[last]
	c.all[e.index].index = e.index
	c.all = slices.Delete(c.all, last, last+1)
	c.removeUnwatched(e)
	c.byName.remove(e) // mutant:L4-drop
	if c.valid(e) {
		c.validEntries--
	}
	c.freeBytes += e.size
	c.forgets.add(e.name, lastID)
}
