package storage

import (
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

// SyncHistory is how far back SlowestSyncSince can look.
const SyncHistory = time.Minute

// A SyncTime is one sync of the Log, with the write that goes before it.
type SyncTime struct {
	Began clock.Instant
	Took  time.Duration // so far, if it is under way
}

func (s SyncTime) end() clock.Instant { return s.Began.Add(s.Took) }

// SlowestSyncSince returns the slowest sync of the Log that has ended since a time, or is under way.
// It is zero if there is none. It may be called beside any other method, and never waits for the disk.
func (d *Dir) SlowestSyncSince(since clock.Instant) SyncTime {
	return d.syncs.slowestSince(since, clock.Now())
}

// syncTimes remembers the syncs that can still be the answer to that.
type syncTimes struct {
	mu         sync.Mutex
	slowest    []SyncTime // oldest first; each took longer than every sync after it
	isUnderWay bool
	began      clock.Instant // of the latest
}

func (t *syncTimes) begin(now clock.Instant) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.isUnderWay = true
	t.began = now
}

func (t *syncTimes) finish(now clock.Instant) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.isUnderWay = false
	latest := SyncTime{t.began, now.Sub(t.began)}
	t.slowest = slices.DeleteFunc(t.slowest, func(s SyncTime) bool { return s.Took <= latest.Took || now.Sub(s.end()) > SyncHistory })
	t.slowest = append(t.slowest, latest)
}

func (t *syncTimes) slowestSince(since, now clock.Instant) (slowest SyncTime) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if i := slices.IndexFunc(t.slowest, func(s SyncTime) bool { return s.end() >= since }); i >= 0 {
		slowest = t.slowest[i]
	}
	if t.isUnderWay && now.Sub(t.began) > slowest.Took {
		return SyncTime{t.began, now.Sub(t.began)}
	}
	return slowest
}
