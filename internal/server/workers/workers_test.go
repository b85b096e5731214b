package workers

import "testing"

func TestEachShardRunsOnceBeforeRunReturns(t *testing.T) {
	p := &Pool{helpers: 3}
	runs := make([]int, p.Shards())
	for round := 1; round <= 1000; round++ {
		p.Run(len(runs), round%6*2000, func(shard int) { runs[shard]++ })
		for shard, n := range runs {
			if n != round {
				t.Fatalf("after %d rounds, shard %d has run %d times", round, shard, n)
			}
		}
	}
}
