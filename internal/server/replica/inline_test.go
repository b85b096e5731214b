package replica

import (
	"sync"
	"testing"
	"testing/synctest"

	"github.com/tallowmere/bastion/internal/clock"
)

func shortPassQueues() *inputQueue {
	q := newInputQueue(nil)
	q.passIsShort.Store(true)
	q.pass = func() bool {
		q.runWaiting(q.urgent)
		return false
	}
	return q
}

func (q *inputQueue) runUrgently(in input) {
	q.enqueue(q.urgent, in)
	q.runPassIfShort()
}

func TestOnlyShortPassesAreRunWithoutTheLoop(t *testing.T) {
	for _, isShort := range []bool{true, false} {
		q, ran := shortPassQueues(), false
		q.passIsShort.Store(isShort)
		q.runUrgently(func(clock.Instant) { ran = true })
		if woken := len(q.wake) > 0; ran != isShort || woken == isShort {
			t.Errorf("short: %v; the input ran: %v; the loop was woken: %v", isShort, ran, woken)
		}
	}
}

func TestInputThatComesDuringAPassWakesTheLoop(t *testing.T) {
	q := shortPassQueues()
	q.runUrgently(func(clock.Instant) {
		q.runUrgently(func(clock.Instant) { t.Error("one pass ran inside another") })
	})
	if len(q.wake) == 0 {
		t.Error("it was left until the next tick")
	}
}

func TestInputsKeepTheirOrderWhoeverRunsThePasses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const each = 500
		q := shortPassQueues()
		defer close(q.wake)
		go func() {
			for range q.wake {
				q.owner.Lock()
				q.release(q.pass())
			}
		}()
		var taken [4]int
		var senders sync.WaitGroup
		for sender := range taken {
			senders.Go(func() {
				for i := range each {
					q.runUrgently(func(clock.Instant) {
						if taken[sender] == i {
							taken[sender]++
						}
						q.passIsShort.Store(i%7 != 0)
					})
				}
			})
		}
		senders.Wait()
		synctest.Wait()
		if taken != [4]int{each, each, each, each} {
			t.Errorf("so many of each sender's ran in order: %v", taken)
		}
	})
}
