// Package feed holds the calls that wait for a change to a subtree. README.md has the design of feeds as a whole.
package feed

import (
	"container/list"
	"iter"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/name"
)

// MaxWait is how long a call is held. Its empty answer keeps the subscriber to a quiet
// subtree within reach of the next master's record, and frees a call whose client has gone.
const MaxWait = time.Second

// A Record is the recent changes to a tree: see state.State.
type Record interface {
	Revision() uint64
	ChangedAfter(revision uint64) (changes iter.Seq2[string, uint64], ok bool)
}

// Waiters are the calls that wait. A change costs one lookup for each part of its path, however
// many they are, and nothing if there are none. The zero Waiters is empty.
type Waiters[T any] struct {
	byRoot map[string][]*list.Element // oldest first
	byAge  list.List                  // of *waiter[T], likewise
	seen   uint64                     // no change through this revision concerns any of them
}

type waiter[T any] struct {
	Woken[T]
	root  string
	until clock.Instant
}

// Woken is a call that has waited, and a revision through which its subtree had no change.
type Woken[T any] struct {
	Call         T
	QuietThrough uint64
}

// Add takes a call that has had every change to a subtree through the present revision.
func (ws *Waiters[T]) Add(now clock.Instant, root string, revision uint64, call T) {
	if ws.byRoot == nil {
		ws.byRoot = map[string][]*list.Element{}
	}
	if ws.byAge.Len() == 0 {
		ws.seen = revision
	}
	ws.byRoot[root] = append(ws.byRoot[root], ws.byAge.PushBack(&waiter[T]{Woken[T]{call, revision}, root, now.Add(MaxWait)}))
}

// IsEmpty reports whether no call waits.
func (ws *Waiters[T]) IsEmpty() bool { return ws.byAge.Len() == 0 }

// IsDue reports whether Wake may find any, given the present revision.
func (ws *Waiters[T]) IsDue(now clock.Instant, revision uint64) bool {
	return ws.byAge.Len() > 0 && (ws.seen != revision || now >= ws.byAge.Front().Value.(*waiter[T]).until)
}

// Wake removes and returns the calls whose subtrees may have changed, and those that have waited long enough.
func (ws *Waiters[T]) Wake(now clock.Instant, record Record) (woken []Woken[T]) {
	if ws.byAge.Len() == 0 {
		return nil
	}
	isKnown := true
	if ws.seen != record.Revision() {
		woken, isKnown = ws.wakeChanged(record)
	}
	for ws.byAge.Len() > 0 {
		oldest := ws.byAge.Front().Value.(*waiter[T])
		if isKnown && now < oldest.until {
			break
		}
		woken = ws.take(woken, oldest.root, 1, ws.seen)
	}
	return woken
}

// wakeChanged also reports whether the record still had all that was new.
func (ws *Waiters[T]) wakeChanged(record Record) (woken []Woken[T], ok bool) {
	changes, ok := record.ChangedAfter(ws.seen)
	if !ok {
		return nil, false
	}
	for path, revision := range changes {
		for ; ; path, _ = name.Split(path) {
			woken = ws.take(woken, path, len(ws.byRoot[path]), revision-1) // mutant:P14-wake
			if path == name.Root {
				break
			}
		}
	}
	ws.seen = record.Revision()
	return woken, true
}

// take moves the oldest n of a subtree's calls to woken.
func (ws *Waiters[T]) take(woken []Woken[T], root string, n int, quietThrough uint64) []Woken[T] {
	for range n {
		w := ws.byAge.Remove(ws.byRoot[root][0]).(*waiter[T])
		woken = append(woken, Woken[T]{w.Call, max(w.QuietThrough, quietThrough)})
		if rest := ws.byRoot[root][1:]; len(rest) > 0 {
			ws.byRoot[w.root] = rest
		} else {
			delete(ws.byRoot, root)
		}
	}
	return woken
}
