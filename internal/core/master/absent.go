package master

// Anybody may learn that a name is absent (A1). But a cacher can make a writer wait, so a session
// gains an interest in an absent name only if it may read the nearest node above. Any other is
// answered without leave to cache, and its watch waits here for the name to change.
//
// Rights can be lost while an interest remains, and nothing then invalidates the absent names
// below a directory. So a change still waits for such a cacher, which then loses its interest.

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/master/shard"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/name"
)

// absentWait is how long such a watch waits before it must ask again, since its client may have gone.
const absentWait = 5 * time.Second

// absentWatchers has the watchers of absent names who may not cache that.
type absentWatchers struct {
	byName map[string][]shard.Read
	due    []absentDue // in order of time
}

type absentDue struct {
	name string
	at   clock.Instant
}

func (a *absentWatchers) add(now clock.Instant, r shard.Read) {
	if a.byName[r.Name] == nil {
		a.due = append(a.due, absentDue{r.Name, now.Add(absentWait)})
	}
	a.byName[r.Name] = append(a.byName[r.Name], r)
}

// wakeAbsent has a name's watchers looked at again.
func (iv *invalidator) wakeAbsent(now clock.Instant, name string) {
	iv.mu.Lock()
	watchers := iv.absent.byName[name]
	delete(iv.absent.byName, name)
	iv.mu.Unlock()
	iv.fanouts.addWatchers(now, now, watchers)
}

// wakeName is for a name that has changed with no invalidation. A watcher needs no interest to wait here, or behind a pending write.
func (iv *invalidator) wakeName(now clock.Instant, name string) {
	if w := iv.pending.Get(name); w != nil { // mutant:P9-wakePath
		stripe := iv.pending.stripeOf(name)
		stripe.Lock()
		iv.wake(now, w)
		stripe.Unlock()
	}
	iv.wakeAbsent(now, name)
}

// wakeAbsentWithin is for subtrees that an import has published. Until then none of their names could be cached.
func (iv *invalidator) wakeAbsentWithin(now clock.Instant, roots []string) {
	iv.shards.stop()
	isRoot := map[string]bool{}
	for _, root := range roots {
		isRoot[root] = true
	}
	for _, waiting := range iv.absent.due {
		path, _ := name.Parse(waiting.name)
		for path != name.Root && !isRoot[path] {
			path, _ = name.Split(path)
		}
		if isRoot[path] {
			iv.wakeAbsent(now, waiting.name)
		}
	}
}

// wakeOverdueAbsent wakes the watchers that have waited long enough.
func (iv *invalidator) wakeOverdueAbsent(now clock.Instant) {
	for a := &iv.absent; len(a.due) > 0 && a.due[0].at <= now; {
		iv.wakeAbsent(now, a.due[0].name)
		a.due[0], a.due = absentDue{}, a.due[1:]
	}
}

// readWithoutInterest answers a read of an absent name that the session may not cache, or parks it once if it is a watch with no news.
func (rd *reader) readWithoutInterest(now clock.Instant, sess *state.Session, r shard.Read, f *shard.Finding, noNews bool) {
	switch {
	case !noNews || r.Held:
		rd.answer(now, sess, r, f)
	case rd.park(rd.admission.pools.reads, sess, &r):
		r.Held = true
		rd.invalidator.mu.Lock()
		defer rd.invalidator.mu.Unlock()
		rd.invalidator.absent.add(now, r)
	default:
		r.Caller.Fail(rd.admission.pools.errReadsFull)
	}
}

// dropInterestsWithoutRight takes an invalidation that has just ended, before its changes go to the log. No copy
// of the name is left, and none is made until those are applied (C3), so any interest in it may go with them.
func (m *Master) dropInterestsWithoutRight(slow slowInvalidation) {
	if len(slow.changes) == 0 || state.IsRevocation(slow.name) || m.state.Lookup(slow.name).Version() != 0 {
		return
	}
	left := maxTurnCachers
	for sess := range m.state.Interests.Sessions(slow.name) {
		if !m.state.Access.MayReadNear(sess, slow.name) {
			m.batcher.removeInterest(sess, slow.name, state.AnyInterest)
		}
		left--
		if left == 0 {
			return
		}
	}
}
