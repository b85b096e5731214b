package node

// Only the coordinator changes the state, since nearly all its other work reads that, and could not run beside an install
// anyway. But an entry can be planned beside queries (state/plan.go). So a large master has its next entry planned on
// another thread, as soon as the one before is installed. That overlaps the commit, and the replies to the earlier entry.

import (
	"fmt"
	"slices"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// A Planner lends a thread to one job at a time. Only the coordinator calls its methods.
type Planner interface {
	// IsWorthwhile reports whether to lend it for an entry with so many commands and interests.
	IsWorthwhile(items int) bool
	// Start begins a job. When that is done, the caller of the Node must call Process.
	Start(job func())
	IsDone() bool
	// Wait returns once the job is done.
	Wait()
}

// A planAhead is the plan of the master's oldest entry in flight. It is zero if the Planner has not been asked for one.
type planAhead struct {
	batch *pb.Batch
	sum   uint64      // of the state
	plan  *state.Plan // the Planner's, until that is done
}

// planNext has the master's next entry planned, unless it is already.
func (n *Node) planNext() {
	if n.master != nil && n.ahead.batch == nil {
		n.startPlan(n.office.term)
	}
}

// Settle does what may trail an entry, unless the Planner has. Call it after Process, once the effects are carried out. It needs no Lock.
func (n *Node) Settle() {
	if n.ahead.batch == nil {
		n.state.Settle()
	}
}

func (n *Node) startPlan(term uint64) {
	batch := n.master.OldestInFlight()
	if batch == nil || n.cfg.Planner == nil {
		return
	}
	if n.cfg.Planner.IsWorthwhile(len(batch.Commands) + len(batch.AddedInterests) + len(batch.RemovedInterests)) {
		n.ahead = planAhead{batch: batch, sum: n.state.Sum()}
		st, plan := n.state, &n.ahead.plan
		n.cfg.Planner.Start(func() {
			st.Settle()
			*plan = st.Plan(term, batch)
		})
	}
}

func (n *Node) isPlanning() bool { return n.ahead.batch != nil && !n.cfg.Planner.IsDone() }

// awaitPlanner returns once that has finished with the state.
func (n *Node) awaitPlanner() {
	if n.ahead.batch != nil {
		n.cfg.Planner.Wait()
	}
}

// stopReaders must come before anything that writes to what queries read.
func (n *Node) stopReaders() {
	n.awaitPlanner()
	if n.master != nil {
		n.master.StopShards()
	}
}

// applyCommitted applies some of the entries that are committed.
func (n *Node) applyCommitted() {
	n.takeNews() // any snapshot comes before the entries that follow it
	if n.halted != nil {
		return
	}
	n.consensus.ExpectDenseEntries(n.master == nil && n.state.ZKRevision() != 0) // a master has only one in flight
	var rd consensus.Ready
	switch {
	case n.ahead.batch == nil:
		rd = n.consensus.Ready(n.now)
	case n.isPlanning():
		rd = n.consensus.ReadyWith(n.now, 0)
	default:
		rd = n.consensus.ReadyWith(n.now, 1) // so that the next can be planned meanwhile
	}
	n.carryOut(rd)
	if n.master != nil {
		n.master.NoteCommitted(n.committedAt)
	}
	changesState := func(e consensus.Entry) bool { return e.Data != nil }
	if slices.ContainsFunc(rd.Committed, changesState) && n.serving(n.now) {
		n.beginPoll(n.now, false) // first, so that the followers apply them while we do
	}
	for i, e := range rd.Committed {
		if n.halted == nil {
			n.apply(e, i == len(rd.Committed)-1)
			n.sums.add(stateSum{e.Index, n.sum()})
		}
	}
	n.consensus.KeepHistory(n.state.Version() >= HistoryVersion) // mutant:history-handleReady
	n.dropMasterIfDeposed(n.now)
	n.takeFetched(n.now)
}

// An installation is what came of one entry.
type installation struct {
	batch    *pb.Batch
	outcomes []state.Outcome
	rose     bool   // the cell's version
	audit    uint64 // its hash, if the entry had one

	unreadable, damage, badContents error
}

func (n *Node) apply(e consensus.Entry, isLast bool) {
	if e.Altered != nil {
		n.diverge(n.now, e.Altered)
		return
	}
	if n.master != nil && n.office.term != e.Term {
		n.dropMaster(n.now) // a successor's entry must not meet our bookkeeping
	}
	now := n.now
	n.commits.observe(now, e.Index)
	if e.Data == nil {
		n.waits.Observe(now, e.Index, e.Term, nil, n.state)
		return
	}
	var in installation
	n.unlocked(func() { in = n.install(now, e, isLast) })
	switch {
	case in.unreadable != nil:
		n.Halt(n.now, fmt.Errorf("cannot apply log entry %d: %w", e.Index, in.unreadable))
	case in.damage != nil:
		n.diverge(n.now, fmt.Errorf("cannot apply log entry %d: %w: %w", e.Index, ErrFaultInMemory, in.damage))
	case in.badContents != nil:
		n.diverge(n.now, in.badContents)
	default:
		n.noteInstalled(e, in)
	}
}

// install applies an entry to the state, and gives any master the outcomes. It has no Lock.
func (n *Node) install(now clock.Instant, e consensus.Entry, isLast bool) (in installation) {
	defer explainPanic(e.Index)
	if in.batch, in.unreadable = n.batchOf(e); in.unreadable != nil {
		return in
	}
	in.rose = in.batch.Version > n.state.Version()
	n.awaitPlanner()
	ahead := n.ahead
	n.ahead = planAhead{}
	n.state.NoteEventsOf(e.Index)
	if ahead.batch != in.batch || ahead.sum != n.state.Sum() {
		ahead.plan = n.state.Plan(e.Term, in.batch)
	}
	n.stopReaders()
	in.outcomes = n.state.Install(ahead.plan)
	if in.damage = n.state.Damage(); in.damage != nil {
		return in
	}
	n.waits.Observe(now, e.Index, e.Term, in.batch, n.state)
	if in.batch.Audit != nil {
		in.audit = n.state.Audit(in.batch.Audit) // which moves the audits' cursor, and so changes the sum
	}
	if n.master == nil {
		return in // the sum is not kept waiting for Settle
	}
	n.master.Installed(now, in.outcomes)
	if isLast {
		in.badContents = n.takeContents(now) // while the readers stand still anyway
	}
	if isLast && !n.saves.wantsState(now) { // a save cannot be taken beside the Planner
		n.startPlan(e.Term)
	}
	n.master.StartShards()
	n.master.Finish(in.outcomes)
	if !isLast {
		n.state.Settle()
	}
	return in
}

func (n *Node) noteInstalled(e consensus.Entry, in installation) {
	if in.rose {
		n.out.Notice(fmt.Sprintf("the cell's version is %d, from log entry %d on", in.batch.Version, e.Index))
	}
	n.sums.hearConfirmed(stateSumFrom(in.batch.Confirmed))
	ops := countOps(in.batch)
	n.saves.flushes.ops += ops
	n.saves.untakenBytes += len(e.Data)
	n.consensus.CountOps(e.Index, ops)
	for i := range in.outcomes {
		if text := in.outcomes[i].Notice; text != "" && n.master != nil {
			n.out.Notice(text)
		}
	}
	if in.batch.Audit != nil {
		if e.Index <= n.commits.replayed {
			n.saves.flushes.replayed += master.AuditEvery
		}
		n.audit(n.now, e, in.batch.Audit, in.audit)
	}
}

func (n *Node) batchOf(e consensus.Entry) (*pb.Batch, error) {
	if n.master != nil {
		return n.master.Committed(e.Data), nil
	}
	return state.DecodeEntry(e.Data)
}

// explainPanic, deferred, adds to a panic the index of the entry that caused it.
// Such an entry stops every replica at every start, and the way out needs its index.
func explainPanic(index uint64) {
	if cause := recover(); cause != nil {
		panic(fmt.Sprintf("node: cannot apply log entry %d: %v; the data is intact: see \"An entry that cannot be applied\" in docs/runbook.md", index, cause))
	}
}
