package replica

import (
	"slices"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/core/state"
)

// gatheredCalls are batches that the loop has taken from its queue in this pass. One proxy's may
// have only a change or two, so they are given to the node together, and their cache misses overlap.
type gatheredCalls struct {
	batches []master.Screened
	inputs  []input // one for each
	calls   int
	now     clock.Instant // of the last
}

// gatherCalls returns an input that has another run by the end of the pass.
func (r *Replica) gatherCalls(up master.Screened, take input) input {
	calls := len(up.Calls)
	return func(now clock.Instant) {
		g := &r.gathered
		g.batches = append(g.batches, up)
		g.inputs = append(g.inputs, take)
		g.calls += calls
		g.now = now
		if g.calls >= state.PrefetchBatch/2 {
			r.takeCalls()
		}
	}
}

func (r *Replica) takeCalls() {
	g := &r.gathered
	if len(g.batches) == 0 {
		return
	}
	r.node.Prefetch(g.batches)
	for _, take := range g.inputs {
		take(g.now)
	}
	g.batches = slices.Delete(g.batches, 0, len(g.batches))
	g.inputs = slices.Delete(g.inputs, 0, len(g.inputs))
	g.calls = 0
}
