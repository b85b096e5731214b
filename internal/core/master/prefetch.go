package master

// These ask for what a few changes are about to need, so that their cache misses overlap: see package prefetch. They change nothing.

import (
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/prefetch"
)

// prefetch takes calls that another core has decoded, so it takes a pass for each level.
func (in *intake) prefetch(calls []linkCall) {
	for _, c := range calls {
		prefetch.Object(c.Call)
		prefetch.Object(c.change)
	}
	for _, c := range calls {
		prefetch.Object(c.GetRequest())
	}
	for _, c := range calls {
		if c.Call != nil {
			in.prefetcher.Add(c.Session, c.Request.GetChange())
		}
	}
	in.prefetcher.Paths()
	in.sessions.Prefetch(in.prefetcher.ForAdmission(in.state))
}

// prefetchAdmitted takes each index of the calls that the shards have passed on in turn.
func (m *Master) prefetchAdmitted(calls []passedCall, i int) {
	if len(calls) <= 2 || i%state.PrefetchChanges != 0 { // a few are still at hand from their admission
		return
	}
	part := prefetch.FirstPart(calls[i:], state.PrefetchChanges)
	for _, c := range part {
		prefetch.Object(c.change)
	}
	for _, c := range part {
		if c.isAdmitted {
			m.prefetcher.AddTouched(c.touches)
			m.scheduler.sessions.writers.Prefetch(c.change.own.Session)
		}
	}
	cachers := m.prefetcher.ForInvalidation(&m.state.View)
	for _, c := range part {
		for _, name := range prefetch.FirstPart(c.touches, len(change{}.fewNames)) {
			m.invalidator.pending.stripeOf(name).Prefetch(name)
		}
	}
	m.sessions.Prefetch(cachers)
}

// prefetchInvalidations asks for what it takes to advance them.
func prefetchInvalidations(all []*invalidation) {
	for _, inv := range all {
		prefetch.Object(inv)
	}
	for _, inv := range all {
		prefetch.Slice(inv.Cachers[max(len(inv.Cachers)-1, 0):])
		prefetch.Slice(inv.blocked)
	}
}

// prefetchChanges asks for changes that have been waiting, as far as their commands.
func prefetchChanges(changes []*change) {
	for _, ch := range changes {
		prefetch.Object(ch)
	}
	for _, ch := range changes {
		prefetch.Object(ch.command)
		prefetch.Object(ch.bySession)
	}
}

func (m *Master) prefetchToFinish(changes []*change, outcomes []state.Outcome) {
	if len(changes) == 1 {
		return
	}
	prefetchChanges(changes)
	for i, ch := range changes {
		prefetch.Object(ch.command.Change)
		prefetch.Slice(ch.command.Invalidated)
		prefetch.Object(outcomes[i].Reply)
		prefetch.Slice(outcomes[i].Unannounced)
		m.scheduler.sessions.writers.Prefetch(ch.command.Session)
	}
	for i, ch := range changes {
		for _, names := range [...][]string{ch.command.Invalidated, outcomes[i].Unannounced} {
			for _, name := range names {
				m.invalidator.pending.stripeOf(name).Prefetch(name)
			}
		}
	}
	for _, ch := range changes {
		for _, name := range ch.command.Invalidated {
			prefetch.Object(m.invalidator.pending.Get(name))
		}
	}
}
