package sim

import (
	"sync"
	"testing"

	"github.com/tallowmere/bastion/internal/core/master"
)

func runInTurn(count, _ int, do func(int)) {
	for shard := range count {
		do(shard)
	}
}

func runAtOnce(count, _ int, do func(int)) {
	var running sync.WaitGroup
	for shard := range count {
		running.Go(func() { do(shard) })
	}
	running.Wait()
}

// Under the race detector this also shows that shards share nothing that they write.
func TestHistoryDependsNeitherOnShardsNorOnWorkers(t *testing.T) {
	for seed := range uint64(9) {
		few := runSharded(seed, nil, master.Shards{Count: 2, Run: runInTurn, GatherFrom: 1})
		many := runSharded(seed, nil, master.Shards{Count: 5, Run: runAtOnce, GatherFrom: 1})
		if few.Violation != nil {
			t.Error(few.Violation)
		}
		if few.Hash != many.Hash {
			t.Errorf("seed %d has one history with two shards in turn, and another with five at once", seed)
		}
	}
}
