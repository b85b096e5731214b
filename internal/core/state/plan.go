package state

// An entry is applied in three steps, and readers stand still only for the second:
//
//	Plan     decides each command (apply.go), against an overlay that has what the earlier ones will have done
//	Install  stores what they changed in the tree, and makes their changes to sessions and locks
//	Settle   brings up to date what trails the state (trailing.go)
//
// The overlay has nodes and their usage, which is most of what a decision rests on. It only guesses
// the rest: that a session's lanes, and the locks, are as stored; and how many revisions grants will draw.
// Install checks each guess before it acts on it. From the first that is wrong, or the first command that
// Plan could not decide, it decides each command itself and stores it at once, by the same code.
// So the result never depends on how far a plan held. journal/plan-and-install.md has the alternatives.

import (
	"github.com/tallowmere/bastion/internal/pb"
)

// A Plan is an entry that is ready to be installed. A state has one at a time.
type Plan struct {
	term  uint64
	batch *pb.Batch // nil once it is installed
	sum   uint64    // of the state that it was made from

	outcomes  []Outcome
	decisions []decision // of the first commands
	guesses   guesses

	lost, gained []foundInterest // one for each of the entry's
}

// Apply takes all three steps, for a caller that has no readers.
func (s *State) Apply(term uint64, b *pb.Batch) []Outcome {
	outcomes := s.Install(s.Plan(term, b))
	s.Settle()
	return outcomes
}

// Plan takes an entry of the given term. It may run beside queries, and the plan may be dropped.
// Saves may come before Install. The state does not write to the batch. It keeps parts of it, but none that are in a pb.BatchMemory.
func (s *State) Plan(term uint64, b *pb.Batch) *Plan {
	p := &s.plan
	p.term = term
	p.batch = b
	p.sum = s.Sum()
	p.outcomes = make([]Outcome, len(b.Commands))
	p.decisions = emptied(p.decisions)
	p.guesses.reset()
	s.writePrefetcher.drops = emptiedMap(s.writePrefetcher.drops)
	s.planner.clear()
	s.planner.beginEntry(b)

	changesRules := b.Version > s.meta.version || s.meta.wouldSkip(b.SkipTo)
	if !changesRules { // mutant:V4-plan-rules
		s.planCommands(p)
	}
	p.lost = s.findInterests(emptied(p.lost), b.RemovedInterests, true)
	p.gained = s.findInterests(emptied(p.gained), b.AddedInterests, false)
	return p
}

func (s *State) planCommands(p *Plan) {
	b, o := p.batch, &s.planner.overlay
	o.mayLoseInterests = len(b.RemovedInterests) > 0                     // mutant:V4-plan-losses
	o.mayGainInterests = len(b.AddedInterests) > 0 && !s.gainsComeLast() // mutant:V4-plan-gains
	prefetched := 0
	for i, c := range b.Commands {
		if i == prefetched {
			prefetched += s.writePrefetcher.forFirstCommands(&s.View, b.Commands[i:])
		}
		d := s.decide(c, &p.outcomes[i])
		if o.isUnsure {
			return
		}
		isLast := !s.guessAfter(c, &d, &p.outcomes[i])
		p.decisions = append(p.decisions, d)
		if isLast {
			return
		}
	}
}

// Install returns an outcome for each of the entry's commands. No query may run beside it.
func (s *State) Install(p *Plan) []Outcome {
	b, outcomes, before := p.batch, p.outcomes, s.Sum()
	if p != &s.plan || b == nil || p.sum != before { // mutant:V4-Install
		panic("state: a plan was made from another state")
	}
	s.Settle()
	s.meta.verify()
	if s.Follows(b.Basis) { // mutant:V4-Apply
		s.applyBatch(p)
	} else {
		putOff(outcomes)
	}
	s.meta.noteEntry(before, outcomes) // mutant:V4-chain
	s.meta.reseal()
	s.planner.leaveTrail(&s.View)
	p.batch = nil
	p.outcomes = nil
	return outcomes
}

func putOff(outcomes []Outcome) {
	for i := range outcomes {
		outcomes[i] = Outcome{Redo: true}
	}
}

func (s *State) installCommands(p *Plan) {
	commands, decisions := p.batch.Commands, p.decisions
	held := 0
	for ; held < len(decisions) && s.holds(commands[held], &decisions[held]); held++ {
		p.prefetchAhead(held)
		s.events.noteCommand(commands[held])
		s.conclude(commands[held], &decisions[held], &p.outcomes[held])
	}
	s.planned += uint64(held)
	s.unplanned += uint64(len(commands) - held)

	s.planner.dropUnstored()
	prefetched := held + min(len(decisions)-held, PrefetchChanges)
	for i := held; i < len(commands); i++ {
		if i == prefetched {
			prefetched += s.writePrefetcher.forFirstCommands(&s.View, commands[i:])
		}
		p.outcomes[i] = Outcome{}
		s.events.noteCommand(commands[i])
		d := s.decide(commands[i], &p.outcomes[i])
		s.conclude(commands[i], &d, &p.outcomes[i])
	}
}

// Planned returns how many commands have been installed as they were planned, and how many were decided while readers stood still.
func (s *State) Planned() (planned, unplanned uint64) { return s.planned, s.unplanned }
