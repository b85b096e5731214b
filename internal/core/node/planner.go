package node

// Only the coordinator changes the state, since nearly all its other work reads that, and could not run beside an install
// anyway. But an entry can be planned beside queries (state/plan.go), as soon as the one before it is installed. So a
// large entry is planned while it is being committed, and only its install is left for afterwards.
//
// A master has that done on another thread, beside its replies to the earlier entry. A follower has no other work,
// so it plans on the core that will install, and has the thread decode the entry after. All of this can cost only time.

import (
	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// From settledAside times the Planner's LeastBytes, the last entry is settled on a thread of its own. That is half the work of creating a file.
const settledAside = 8

// A Planner lends threads to one job at a time. Only the coordinator calls Start, IsDone and Wait.
type Planner interface {
	// LeastBytes returns the size of the smallest entry that is worth a job.
	LeastBytes() int
	// Start begins a job, whose parts may run side by side. When all are done, the caller of the Node must call Process.
	Start(parts ...func())
	IsDone() bool
	// Wait returns once the job is done.
	Wait()
}

// A planAhead is what has been worked out of entries that have yet to be applied.
type planAhead struct {
	hasJob bool // the Planner may be writing to the rest

	decoded decodedEntry    // a follower's
	next    consensus.Entry // that it is to plan, if that has Data

	batch *pb.Batch // that has been planned, or nil
	sum   uint64    // of the state then
	plan  *state.Plan
}

type decodedEntry struct {
	index, term uint64
	batch       *pb.Batch
	err         error

	// The next entry is decoded while the last is being installed, so two take turns.
	memory, lastMemory pb.BatchMemory
}

// take returns the batch, which is good until another has been taken and a third is decoded.
func (d *decodedEntry) take() (*pb.Batch, error) {
	batch, err := d.batch, d.err
	*d = decodedEntry{memory: d.lastMemory, lastMemory: d.memory}
	return batch, err
}

func (d *decodedEntry) decode(e consensus.Entry) {
	if d.index != e.Index || d.term != e.Term {
		d.index, d.term = e.Index, e.Term
		d.batch, d.err = state.DecodeEntryIn(&d.memory, e.Data)
	}
}

// planNext has the next entry planned, unless it is already.
func (n *Node) planNext() {
	n.looked = n.consensus.LastIndex()
	switch {
	case n.cfg.Planner == nil || n.halted != nil || n.ahead.batch != nil:
	case n.master != nil:
		n.startPlan(n.office.term)
	case n.consensus.Position().Index < n.commits.replayed: // if the last run died of an entry, a master may yet replace that
	case n.incoming == nil:
		n.ahead.next = n.consensus.Upcoming(n.cfg.Planner.LeastBytes())
	}
}

// hasEntryToPlan reports whether a follower's log has grown by an entry that is worth planning.
func (c *ConsensusStage) hasEntryToPlan() bool {
	last := c.consensus.LastIndex()
	if c.planner == nil || c.office.term != 0 || last == c.looked {
		return false
	}
	c.looked = last
	return c.consensus.Upcoming(c.planner.LeastBytes()).Index == last
}

// startPlan is for a master's oldest entry in flight.
func (n *Node) startPlan(term uint64) {
	batch, size := n.master.OldestInFlight()
	if batch == nil || n.cfg.Planner == nil {
		return
	}
	leastBytes := n.cfg.Planner.LeastBytes()
	if size < leastBytes {
		return
	}
	st, ahead := n.state, &n.ahead
	*ahead = planAhead{hasJob: true, batch: batch, sum: st.Sum()}
	plan := func() { ahead.plan = st.Plan(term, batch) }
	if size/settledAside >= leastBytes {
		n.cfg.Planner.Start(plan, st.Settle)
		return
	}
	n.cfg.Planner.Start(func() {
		st.Settle()
		plan()
	})
}

// startDecoding is for a follower that is about to plan the entry before.
func (n *Node) startDecoding(e consensus.Entry) {
	if e.Data == nil || n.cfg.Planner == nil || len(e.Data) < n.cfg.Planner.LeastBytes() {
		return
	}
	st, decoded := n.state, &n.ahead.decoded
	n.ahead.hasJob = true
	n.cfg.Planner.Start(func() {
		st.Settle()
		decoded.decode(e)
	})
}

// WorkAhead does what may trail the last entry, and what may precede the next, unless the Planner has.
// Call it after Process, once the effects are carried out. It needs no Lock, and nothing depends on it but speed.
func (n *Node) WorkAhead() {
	ahead := &n.ahead
	if ahead.hasJob {
		return
	}
	n.state.Settle()
	if e := ahead.next; e.Data != nil {
		defer explainPanic(e.Index)
		ahead.next = consensus.Entry{}
		if ahead.decoded.decode(e); ahead.decoded.err == nil {
			ahead.batch, ahead.sum = ahead.decoded.batch, n.state.Sum()
			ahead.plan = n.state.Plan(e.Term, ahead.batch)
		}
	}
}

// takePlan returns the plan of an entry's batch, which it makes now unless it has one that is still good.
func (n *Node) takePlan(term uint64, batch *pb.Batch) *state.Plan {
	ahead := &n.ahead
	isPlanned := ahead.batch == batch && ahead.sum == n.state.Sum()
	ahead.batch, ahead.next = nil, consensus.Entry{}
	if !isPlanned {
		return n.state.Plan(term, batch)
	}
	if n.master != nil {
		n.state.Prefetch(ahead.plan) // from the Planner's core, before the readers stop
	}
	return ahead.plan
}

func (n *Node) isPlanning() bool { return n.ahead.hasJob && !n.cfg.Planner.IsDone() }

// waitsForPlan reports whether a committed entry must wait while the coordinator does other work.
// If there is little of that, it takes over a plan that the thread has yet to begin.
func (n *Node) waitsForPlan() bool {
	return n.master != nil && n.isPlanning() && !n.master.HasLightLoad()
}

// awaitPlanner returns once that has finished with the state.
func (n *Node) awaitPlanner() {
	if n.ahead.hasJob {
		n.cfg.Planner.Wait()
		n.ahead.hasJob = false
	}
}

// forgetPlan is for when the replica's role or its state has changed.
func (n *Node) forgetPlan() {
	n.awaitPlanner()
	n.ahead = planAhead{}
}

// stopReaders must come before anything that writes to what queries read.
func (n *Node) stopReaders() {
	n.awaitPlanner()
	if n.master != nil {
		n.master.StopShards()
	}
}
