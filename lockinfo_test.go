package bastion_test

import (
	"sync"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
)

func TestLockInfoCountsThoseThatItDoesNotList(t *testing.T) {
	const listed, waiters = 10_000, 10_100
	ctx, c, dir := dial(t)
	var claiming sync.WaitGroup
	defer claiming.Wait()
	defer c.Close()
	for range 1 + waiters {
		claiming.Go(func() { _, _ = c.Acquire(ctx, dir) }) // the close ends them all
	}
	var info bastion.LockInfo
	for err := error(nil); info.WaiterCount != waiters; time.Sleep(50 * time.Millisecond) {
		info, err = c.LockInfo(ctx, dir)
		is(t, err, nil)
	}
	equal(t, [2]int{info.HolderCount, len(info.Waiters)}, [2]int{1, listed})
}
