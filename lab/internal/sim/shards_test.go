package sim

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tallowmere/bastion/internal/core/master"
)

// A threadedRunner gives each shard a goroutine, until it has done all its work.
type threadedRunner struct {
	running  sync.WaitGroup
	shards   [3]sync.Mutex
	notified atomic.Bool
}

func (r *threadedRunner) Start(shards []int, step func(int) bool) {
	for _, shard := range shards {
		r.running.Go(func() {
			r.shards[shard].Lock()
			defer r.shards[shard].Unlock()
			for step(shard) {
			}
		})
	}
}

func (r *threadedRunner) Wake(int)         {}
func (r *threadedRunner) Stop()            { r.running.Wait() }
func (r *threadedRunner) IsStopping() bool { return false }
func (r *threadedRunner) Notify(_, _ bool) { r.notified.Store(true) }

func (r *threadedRunner) Wait() (notified bool) {
	r.running.Wait()
	return r.notified.Swap(false)
}

// Under the race detector this also shows that nothing writes to what running shards use.
func TestShardsRunBesideTheCoordinator(t *testing.T) {
	threaded := func(*replica) master.Shards {
		return master.Shards{Count: 3, Runner: &threadedRunner{}, LightLoad: master.NeverLight}
	}
	for _, first := range []uint64{0, 4, 8, FeedSeeds, ResultSeeds, ZooKeeperSeeds, UpgradeSeeds} {
		t.Run(fmt.Sprint(first), func(t *testing.T) {
			t.Parallel()
			for i := range uint64(4) {
				if result := runSharded(first+1+i, nil, threaded); result.Violation != nil {
					t.Error(result.Violation)
				}
			}
		})
	}
}
