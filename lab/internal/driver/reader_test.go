package driver

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/tallowmere/bastion/lab/internal/history"
)

func TestMissesWaitTheirTurnAndHitsDoNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const names, cachedName = 2 * maxFills, -1
		var cache sync.Map
		var hits, recounted, fills atomic.Int64
		answer := make(chan struct{})
		cache.Store(cachedName, true)
		r := &reader{
			unlimited: history.Never,
			flush:     func() {},
			recount:   func() { recounted.Add(1) },
			hit: func(a arrival) bool {
				_, ok := cache.Load(a.item)
				if ok {
					hits.Add(1)
				}
				return ok
			},
			fillers: newPool(func(a arrival) {
				fills.Add(1)
				<-answer
				cache.Store(a.item, true)
			}),
		}
		for i := range 3 * names {
			r.submit([]arrival{{item: i % names}})
		}
		r.submit([]arrival{{item: cachedName}})
		if synctest.Wait(); fills.Load() != maxFills || hits.Load() != 1 {
			t.Errorf("with no answers yet: %d fills and %d hits, want %d and 1", fills.Load(), hits.Load(), maxFills)
		}

		for close(answer); r.holding() > 0; r.submit(nil) {
			synctest.Wait()
		}
		if r.fillers.close(); fills.Load() != names || hits.Load() != 2*names+1 {
			t.Errorf("in the end: %d fills and %d hits, want one fill for each of %d names, and the rest hits", fills.Load(), hits.Load(), names)
		}
		if left := hits.Load() - recounted.Load(); left != 1 {
			t.Errorf("%d count as hits, but only one was cached when it was due", left)
		}
	})
}
