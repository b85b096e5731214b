//go:build linux

package promises

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
)

// In each second a real cell is offered three times the most that it has done in one, by callers that set no deadline.
// So the test overloads any design of master on any machine, and passes once the excess is refused in time.
func TestAFullMasterRefusesTheExcessInTime(t *testing.T) {
	const servedWithin, seconds = 5 * time.Second, 20
	c := startCell(t, setup{lease: roomy.lease, grace: roomy.grace, size: 3})
	commit := heavyCommits(c, c.addProxy())

	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var calls sync.WaitGroup
	var made, late atomic.Int64
	call := func(n int) {
		overdue := time.AfterFunc(servedWithin, func() { late.Add(1); stop() })
		defer overdue.Stop()
		if err := commit(ctx, n); err == nil {
			made.Add(1)
		} else if ctx.Err() == nil && !errors.Is(err, bastion.ErrOverloaded) {
			t.Errorf("a change failed with: %v", err)
		}
	}
	best, last := 100, 0
	for second := 0; second < seconds && ctx.Err() == nil; second++ {
		began, offered := time.Now(), 3*best
		for n := range offered {
			calls.Go(func() { call(n) })
			time.Sleep(time.Until(began.Add(time.Duration(n+1) * time.Second / time.Duration(offered))))
		}
		last = int(float64(made.Swap(0)) / time.Since(began).Seconds())
		best = max(best, last)
	}
	calls.Wait()
	if late.Load() > 0 {
		t.Fatalf("offered three times its %d changes a second, the cell neither made nor refused one for %v", best, servedWithin)
	}
	if *servingLong && last < best/2 { // two seconds' rates compare only if nothing else has begun to run between them
		t.Errorf("the overloaded cell fell from %d changes a second to %d", best, last)
	}
}

// heavyCommits returns a function that makes its nth change, through one of many sessions. Each costs the master much, and its caller little.
func heavyCommits(c *cell, proxy *process) func(ctx context.Context, n int) error {
	const sessions, filesEach = 64, 128
	clients := make([]*bastion.Client, sessions)
	writes := make([][]bastion.Op, sessions)
	for i := range clients {
		clients[i] = c.dialAt(proxy.addr)
		for j := range filesEach {
			writes[i] = append(writes[i], bastion.OpWrite(fmt.Sprintf("/%d-%d", i, j), nil))
		}
	}
	return func(ctx context.Context, n int) error {
		_, err := clients[n%sessions].Commit(ctx, writes[n%sessions]...)
		return err
	}
}
