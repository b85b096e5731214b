package state

// An entry is applied in three steps, and readers must stand still only for the second:
//
//	Plan     does all that can be done without writing anything that a query reads
//	Install  makes the changes
//	Settle   brings up to date what may trail them

import (
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/prefetch"
)

// A Plan is an entry that is ready to be installed. A state has one at a time.
type Plan struct {
	term  uint64
	batch *pb.Batch // nil once it is installed
	sum   uint64    // of the state that it was made from
}

// Apply takes all three steps, for a caller that has no readers.
func (s *State) Apply(term uint64, b *pb.Batch) []Outcome {
	outcomes := s.Install(s.Plan(term, b))
	s.Settle()
	return outcomes
}

// Plan takes the entry that was committed in the given term. It may run beside queries. The owner's next call,
// other than a query, must be Install; or else the plan is given up, which does no harm. The state keeps parts of the batch.
func (s *State) Plan(term uint64, b *pb.Batch) *Plan {
	s.plan = Plan{term: term, batch: b, sum: s.Sum()}
	p := &s.writePrefetcher
	p.forCommands(&s.View, prefetch.FirstPart(b.Commands, PrefetchChanges))
	p.forLosses(&s.View, prefetch.FirstPart(b.RemovedInterests, PrefetchBatch))
	p.forGains(&s.View, prefetch.FirstPart(b.AddedInterests, PrefetchBatch))
	return &s.plan
}

// Install returns an outcome for each of the entry's commands. No query may run beside it.
func (s *State) Install(p *Plan) []Outcome {
	b, before := p.batch, s.Sum()
	if p != &s.plan || b == nil || p.sum != before { // mutant:V4-Install
		panic("state: a plan was made from another state")
	}
	p.batch = nil
	s.meta.verify()
	outcomes := make([]Outcome, len(b.Commands))
	if s.Follows(b.Basis) { // mutant:V4-Apply
		s.applyBatch(p.term, b, outcomes)
	} else {
		for i := range outcomes {
			outcomes[i].Redo = true
		}
	}
	s.meta.noteEntry(before, outcomes) // mutant:V4-chain
	s.meta.reseal()
	return outcomes
}

// Settle counts as a query. Nothing depends on it but speed.
func (s *View) Settle() {}
