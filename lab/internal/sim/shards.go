package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/master"
)

// A sharding returns the shards for one run of a replica.
type sharding func(*replica) master.Shards

// shardsFor gives the masters of one seed in three several shards that run beside them, as those of a large cell have.
func shardsFor(seed uint64) sharding {
	dice := rand.New(rand.NewPCG(seed, 1))
	if dice.IntN(3) != 0 {
		return func(*replica) master.Shards { return master.Shards{} }
	}
	count := 2 + dice.IntN(4)
	light := []int{master.NeverLight, 12}[seed%2] // so that half of them often pass between the runner and the coordinator
	return func(r *replica) master.Shards {
		return master.Shards{Count: count, Runner: &shardRunner{replica: r, dice: dice}, LightLoad: light}
	}
}

// A shardRunner steps shards in a random order: as they are started and stopped, whenever
// the coordinator gives up its lock, and a little later. A stop may leave work undone.
type shardRunner struct {
	replica    *replica
	dice       *rand.Rand
	busy       []int
	isStopping bool
	step       func(shard int) bool // nil while they are stopped
}

func (r *shardRunner) Start(shards []int, step func(shard int) (more bool)) {
	r.step = step
	for _, shard := range shards {
		r.Wake(shard)
	}
	if r.stepSome(2); len(r.busy) > 0 {
		r.replica.later(time.Duration(r.dice.IntN(1000))*time.Microsecond, func() {
			r.replica.post(func(clock.Instant) { r.stepSome(1000) })
		})
	}
}

func (r *shardRunner) Wake(shard int) {
	if r.step != nil && !slices.Contains(r.busy, shard) {
		r.busy = append(r.busy, shard)
	}
}

func (r *shardRunner) Stop() {
	r.isStopping = true
	r.stepSome(12)
	r.isStopping = false
	r.busy, r.step = nil, nil
}

func (r *shardRunner) IsStopping() bool { return r.isStopping }

func (r *shardRunner) Notify(hasAnswers, _ bool) {
	r.replica.stages.isNotified = true
	if hasAnswers {
		r.replica.reach(ShardAnsweredAside)
	}
}

// stepSome stops before each step with a chance of one in n.
func (r *shardRunner) stepSome(n int) {
	for len(r.busy) > 0 && r.dice.IntN(n) != 0 {
		if i := r.dice.IntN(len(r.busy)); !r.step(r.busy[i]) {
			r.busy = slices.Delete(r.busy, i, i+1)
		}
	}
}
