package sim

import (
	"fmt"
	"sync"
	"testing"

	"github.com/tallowmere/bastion/internal/core/master"
)

// A threadedRunner gives each shard a goroutine, until it has done all its work.
type threadedRunner struct{ sync.WaitGroup }

func (r *threadedRunner) Start(shards []int, step func(int) bool) {
	for _, shard := range shards {
		r.Go(func() {
			for step(shard) {
			}
		})
	}
}

func (r *threadedRunner) Stop() { r.Wait() }

// Under the race detector this also shows that nothing writes to what running shards use.
func TestShardsRunBesideTheCoordinator(t *testing.T) {
	threaded := func() master.Shards { return master.Shards{Count: 3, Runner: &threadedRunner{}, RunFrom: 1} }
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
