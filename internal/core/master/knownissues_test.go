package master_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/test/knownbug"
	"github.com/tallowmere/bastion/internal/version"
)

func TestKnownIssueEvictedSessionStaysInQueues(t *testing.T) {
	r := newRig(t, version.Cell.Newest)
	holder, waiter := r.sessions("a", 1), r.sessions("b", 1)
	r.acquire(holder, 1, exclusive)
	r.acquire(waiter, 1000, shared)
	r.until("the eviction", func() bool { return r.master.Evict(r.now, r.state.Session(waiter[0]).ID) })
	r.until("some to leave", func() bool { _, waiters := r.claimsOn("/lock"); return waiters < 1000 })
	for range time.Second / tick {
		r.tick(tick)
	}
	knownbug.Expect(t, func() error {
		if _, waiters := r.claimsOn("/lock"); waiters > 0 {
			return fmt.Errorf("%d of its claims still wait", waiters)
		}
		return nil
	})
}
