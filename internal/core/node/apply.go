package node

import (
	"fmt"
	"slices"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// applyCommitted applies some of the entries that are committed.
func (n *Node) applyCommitted() {
	n.takeNews() // any snapshot comes before the entries that follow it
	if n.halted != nil {
		return
	}
	n.consensus.ExpectDenseEntries(n.master == nil && n.state.ZKRevision() != 0) // a master has only one in flight
	var rd consensus.Ready
	switch {
	case n.master == nil || n.ahead.batch == nil:
		rd = n.consensus.Ready(n.now)
	case n.waitsForPlan():
		rd = n.consensus.ReadyWith(n.now, 0)
	default:
		rd = n.consensus.ReadyWith(n.now, 1) // so that the next can be planned meanwhile
	}
	n.carryOut(rd)
	if n.master != nil {
		n.master.NoteCommitted(n.committedAt)
	}
	if slices.ContainsFunc(rd.Committed, changesState) && n.serving(n.now) {
		n.pollForEntries(n.now) // first, so that the followers apply the entries while the master does
	}
	for i, e := range rd.Committed {
		if n.halted == nil {
			n.apply(e, rd.Committed[i+1:])
			n.sums.add(stateSum{e.Index, n.sum()})
		}
	}
	n.consensus.KeepHistory(n.state.Version() >= HistoryVersion) // mutant:history-handleReady
	n.consensus.GuardSoleVoters(n.state.Version() >= SoleVoterVersion)
	n.dropMasterIfDeposed(n.now)
}

func changesState(e consensus.Entry) bool { return e.Data != nil }

// An installation is what came of one entry.
type installation struct {
	batch    *pb.Batch
	outcomes []state.Outcome
	rose     bool   // the cell's version
	audit    uint64 // its hash, if the entry had one

	unreadable, damage error
}

// apply takes an entry, and those that have been handed out after it.
func (n *Node) apply(e consensus.Entry, later []consensus.Entry) {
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
	var next consensus.Entry
	if i := slices.IndexFunc(later, changesState); i >= 0 {
		next = later[i]
	}
	var in installation
	n.unlocked(func() { in = n.install(now, e, next) })
	switch {
	case in.unreadable != nil:
		n.Halt(n.now, fmt.Errorf("cannot apply log entry %d: %w", e.Index, in.unreadable))
	case in.damage != nil:
		n.diverge(n.now, fmt.Errorf("cannot apply log entry %d: %w: %w", e.Index, ErrFaultInMemory, in.damage))
	default:
		n.noteInstalled(e, in)
	}
}

// install applies an entry to the state, and gives any master the outcomes. It has no Lock.
// Next is the entry that will be installed straight afterwards, if that has Data.
func (n *Node) install(now clock.Instant, e, next consensus.Entry) (in installation) {
	defer explainPanic(e.Index)
	n.awaitPlanner()
	if in.batch, in.unreadable = n.batchOf(e); in.unreadable != nil {
		return in
	}
	in.rose = in.batch.Version > n.state.Version()
	if n.cfg.ThinEvents != nil {
		n.state.ThinEventsIfFull(n.cfg.ThinEvents)
	}
	n.state.NoteEventsOf(e.Index)
	if n.master == nil && next.Altered == nil {
		n.startDecoding(next)
	}
	plan := n.takePlan(e.Term, in.batch)
	n.stopReaders()
	in.outcomes = n.state.Install(plan)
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
	isLast := next.Data == nil
	if isLast && !n.saveComesFirst(now) {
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
	decoded := &n.ahead.decoded
	decoded.decode(e)
	return decoded.take()
}

// explainPanic, deferred, adds to a panic the index of the entry that caused it.
// Such an entry stops every replica at every start, and the way out needs its index.
func explainPanic(index uint64) {
	if cause := recover(); cause != nil {
		panic(fmt.Sprintf("node: cannot apply log entry %d: %v; the data is intact: see \"An entry that cannot be applied\" in docs/runbook.md", index, cause))
	}
}
