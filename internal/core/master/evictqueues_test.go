package master_test

import (
	"testing"

	"github.com/tallowmere/bastion/internal/version"
)

func TestEvictedSessionLeavesEveryQueue(t *testing.T) {
	r := newRig(t, version.Cell.Newest)
	holder, waiter := r.sessions("a", 1), r.sessions("b", 1)
	r.acquire(holder, 1, exclusive)
	r.acquire(waiter, 1000, shared)
	r.until("the eviction", func() bool { return r.master.Evict(r.now, r.state.Session(waiter[0]).ID) })
	if _, waiters := r.claimsOn("/lock"); waiters > 0 {
		t.Errorf("%d of its claims still wait", waiters)
	}
}
