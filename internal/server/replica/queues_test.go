package replica

import (
	"testing"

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
