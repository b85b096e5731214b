package sim

import (
	"math/rand/v2"

	"github.com/tallowmere/bastion/internal/core/master"
)

// shardsFor has the masters of one seed in three gather their work for several shards, as those of a large cell do.
// The order of the shards has dice of its own, since nothing may depend on it.
func shardsFor(seed uint64) master.Shards {
	dice := rand.New(rand.NewPCG(seed, 1))
	if dice.IntN(3) != 0 {
		return master.Shards{}
	}
	shuffled := func(count, _ int, do func(int)) {
		for _, shard := range dice.Perm(count) {
			do(shard)
		}
	}
	return master.Shards{Count: 2 + dice.IntN(4), Run: shuffled, GatherFrom: 1}
}
