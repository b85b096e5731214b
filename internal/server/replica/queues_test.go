package replica

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

func TestCallsHaveATurnThoughLeasesNeverEnd(t *testing.T) {
	q, called := newInputQueues(nil), false
	var renew input
	renew = func(clock.Instant) { q.post(q.leases, renew) }
	q.post(q.leases, renew)
	q.post(q.calls, func(clock.Instant) { called = true })
	for range maxLeaseTurns - 1 {
		q.takeTurns()
	}
	if called {
		t.Error("a call overtook the leases")
	}
	for range 10 * maxLeaseTurns { // a turn may end before it begins, if this process is held up
		if !called {
			q.takeTurns()
		}
	}
	if !called {
		t.Error("the call had no turn")
	}
}

// slowClockQueues returns queues whose clock takes a while to read, as when every system call is slow. It needs a synctest bubble.
func slowClockQueues(reading time.Duration) (q *inputQueues, exact func() clock.Instant) {
	start := time.Now()
	exact = func() clock.Instant { return clock.Instant(1).Add(time.Since(start)) }
	q = newInputQueues(nil)
	q.now = func() clock.Instant {
		time.Sleep(reading)
		return exact()
	}
	return q, exact
}

func TestOnePassTakesAllThatWaitsThoughTheClockIsSlowToRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const reading = 2 * turn
		q, _ := slowClockQueues(reading)
		queues := []chan input{q.urgent, q.leases, q.calls, q.reads}
		for _, queue := range queues {
			for range 32 { // what eight proxies may have out
				q.post(queue, func(clock.Instant) {})
			}
		}
		began := time.Now()
		q.runUrgent()
		q.takeTurns()
		if readings := int(time.Since(began) / reading); q.waiting() > 0 || readings > len(queues) {
			t.Errorf("the pass read the clock %d times, and left %d inputs waiting", readings, q.waiting())
		}
	})
}

func TestSlowInputsStillEndATurn(t *testing.T) {
	for _, reading := range []time.Duration{0, 2 * turn} {
		synctest.Test(t, func(t *testing.T) {
			q, _ := slowClockQueues(reading)
			for range 10 {
				q.post(q.calls, func(clock.Instant) { time.Sleep(turn / 4) })
			}
			q.takeTurns()
			if taken := 10 - len(q.calls); taken != 4 {
				t.Errorf("with readings of %v a turn took %d calls of a quarter of its length", reading, taken)
			}
		})
	}
}

func TestCallsHaveALongerTurnBesideShards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, _ := slowClockQueues(0)
		q.isLarge = true
		for range 10 {
			q.post(q.calls, func(clock.Instant) { time.Sleep(turn) })
			q.post(q.reads, func(clock.Instant) { time.Sleep(turn) })
		}
		q.takeTurns()
		if calls, reads := 10-len(q.calls), 10-len(q.reads); calls != 4 || reads != 1 {
			t.Errorf("a pass took %d batches of calls, and %d of reads", calls, reads)
		}
	})
}

// A lease that the master counted from before its KeepAlive came could end before the client's did.
func TestInputIsToldATimeAfterItsArrivalAndAtMostATurnAgo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, exact := slowClockQueues(0)
		var post func()
		post = func() {
			came := exact()
			q.post(q.leases, func(now clock.Instant) {
				if now < came || exact().Sub(now) > turn {
					t.Errorf("an input came at %d and ran at %d, and was told %d", came, exact(), now)
				}
				time.Sleep(turn / 8)
				post()
			})
		}
		for _, more := range []int{2, 30} {
			for range more {
				post()
			}
			q.takeTurns()
		}
	})
}
