package fair

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

func TestCrowdInASchedulerLeavesTheThreadToOthers(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		const crowd = 1000
		s := NewCPUScheduler(1)
		leave := s.Enter(t.Context(), Owner{})
		var served atomic.Int32
		var waiting sync.WaitGroup
		for range crowd {
			waiting.Go(func() {
				defer s.Enter(t.Context(), Owner{})()
				served.Add(1)
			})
		}
		synctest.Wait()
		leave()
		turns := 0
		for ; served.Load() < crowd; turns++ {
			runtime.Gosched()
		}
		waiting.Wait()
		if turns < crowd/4 {
			t.Errorf("a goroutine beside a crowd of %d had only %d turns", crowd, turns)
		}
	})
}
