package coord

// A party that comes back with a new ticket needs a new confirmation from every other. If many parties wait with
// a timeout and call again, one would always do so before the rest had confirmed. So a call that
// fails leaves its ticket for a moment, and the party's next call on that client takes it over.

import (
	"sync"
	"time"
)

// retryGap is for how long. It is a variable for the sake of a test.
var retryGap = 250 * time.Millisecond

// A leftWaiter is that of a call that has just failed.
type leftWaiter struct {
	*waiter
	until time.Time
}

// leftWaiters has each *leftWaiter, by arrival. Whoever removes one must use or withdraw it.
var leftWaiters sync.Map

func (w *waiter) leave() {
	left := &leftWaiter{w, time.Now().Add(retryGap)}
	if other, ok := leftWaiters.Swap(w.arrival, left); ok {
		go other.(*leftWaiter).withdraw()
	}
	time.AfterFunc(retryGap, func() {
		if leftWaiters.CompareAndDelete(w.arrival, left) {
			w.withdraw()
		}
	})
}

// waiterFor returns the one that has just been left, or else a new one.
func waiterFor(a arrival) *waiter {
	if entry, ok := leftWaiters.LoadAndDelete(a); ok {
		left := entry.(*leftWaiter)
		if time.Now().Before(left.until) {
			return left.waiter
		}
		go left.withdraw()
	}
	return &waiter{arrival: a}
}
