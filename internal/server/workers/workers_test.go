package workers

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// Under the race detector this also shows that the owner may touch the shards between a Stop and a Start.
func TestNoStepRunsAfterStopAndNoneIsLost(t *testing.T) {
	p := newPool(4, nil)
	defer p.Close()
	left := []int{1, 10_000, 100, 50_000}
	var isRunning atomic.Bool
	step := func(shard int) bool {
		if !isRunning.Load() {
			t.Errorf("shard %d was stepped after Stop", shard)
		}
		left[shard] = max(left[shard]-1, 0)
		return left[shard] > 0
	}
	for {
		var busy []int
		for shard, n := range left {
			if n > 0 {
				busy = append(busy, shard)
			}
		}
		if busy == nil {
			return
		}
		isRunning.Store(true)
		p.Start(busy, step)
		p.Start(busy, step)
		p.Stop()
		isRunning.Store(false)
	}
}

// Were they stopped as soon as the owner liked, KeepAlives would take all their time, and no read would be answered.
func TestShardsThatAreBehindHaveHalfTheTimeOfASaturatedOwner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pass = maxOwed * 3 / 4
		p := newPool(1, nil)
		p.behindSince = time.Now()
		time.Sleep(pass)
		left := pass - time.Millisecond
		p.Start([]int{0}, func(int) bool {
			time.Sleep(time.Millisecond)
			left -= time.Millisecond
			return left > 0
		})
		if p.Stop(); left != 0 {
			t.Errorf("%v of their work is left", left)
		}
		p.Close()
	})
}

func TestPartsOfAJobRunSideBySideAndEndItOnce(t *testing.T) {
	ended, met := make(chan bool, 2), make(chan bool)
	p := NewPlanner(func() { ended <- true })
	p.Start(func() { met <- true }, func() { <-met })
	<-ended
	if p.Close(); !p.IsDone() || len(ended) > 0 {
		t.Errorf("done: %t, and it ended %d more times", p.IsDone(), len(ended))
	}
}
