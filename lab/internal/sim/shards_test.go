package sim

import (
	"sync"
	"testing"

	"github.com/tallowmere/bastion/internal/core/master"
)

// A threadedRunner gives each shard a goroutine, until it has done all its work.
type threadedRunner struct{ running sync.WaitGroup }

func (r *threadedRunner) Start(shards []int, step func(int) bool) {
	for _, shard := range shards {
		r.running.Go(func() {
			for step(shard) {
			}
		})
	}
}

func (r *threadedRunner) Stop() { r.running.Wait() }

// Under the race detector this also shows that nothing writes to what running shards use.
func TestShardsRunBesideTheCoordinator(t *testing.T) {
	for seed := range uint64(12) {
		threaded := func() master.Shards { return master.Shards{Count: 3, Runner: &threadedRunner{}, RunFrom: 1} }
		if result := runSharded(seed, nil, threaded); result.Violation != nil {
			t.Error(result.Violation)
		}
	}
}
