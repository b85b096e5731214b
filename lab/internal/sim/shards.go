package sim

import (
	"math/rand/v2"
	"slices"

	"github.com/tallowmere/bastion/internal/core/master"
)

// A sharding returns the shards for one run of a replica.
type sharding func() master.Shards

// shardsFor gives the masters of one seed in three several shards that run beside them, as those of a large cell have.
func shardsFor(seed uint64) sharding {
	dice := rand.New(rand.NewPCG(seed, 1))
	if dice.IntN(3) != 0 {
		return func() master.Shards { return master.Shards{} }
	}
	count := 2 + dice.IntN(4)
	light := int(seed % 2 * 12) // so that half of them often pass between the runner and the coordinator
	return func() master.Shards {
		return master.Shards{Count: count, Runner: &shardRunner{dice: dice}, RunFrom: 1, LightLoad: light}
	}
}

// A shardRunner steps shards in a random order, both before and after what the coordinator does meanwhile. It may leave work undone.
type shardRunner struct {
	dice *rand.Rand
	busy []int
	step func(shard int) bool
}

func (r *shardRunner) Start(shards []int, step func(shard int) (more bool)) {
	r.busy = slices.Clone(shards)
	r.step = step
	r.stepSome(2)
}

func (r *shardRunner) Stop() { r.stepSome(12) }

// stepSome stops before each step with a chance of one in n.
func (r *shardRunner) stepSome(n int) {
	for len(r.busy) > 0 && r.dice.IntN(n) != 0 {
		if i := r.dice.IntN(len(r.busy)); !r.step(r.busy[i]) {
			r.busy = slices.Delete(r.busy, i, i+1)
		}
	}
}
