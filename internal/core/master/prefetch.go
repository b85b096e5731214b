package master

import (
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/prefetch"
)

// A prefetcher has the buffers of Prefetch.
type prefetcher struct {
	writes state.WritePrefetcher
	calls  []*pb.Call

	batches []Screened // of the last Prefetch; zero once they have been received
	next    int        // the first that has not
}

// Prefetch brings into the processor's caches what some batches will need, but for what is left to the shards. It changes nothing.
// Each proxy's batch may have only a change or two, and misses overlap only within one call. So pass all that are waiting, in order.
func (m *Master) Prefetch(batches []Screened) {
	p := &m.prefetch
	clear(p.batches)
	p.batches = append(p.batches[:0], batches...)
	p.next = 0
	m.prefetchBatches(batches)
}

// Prefetch implements shard.Reader.
func (rd *reader) Prefetch(name string) { rd.invalidator.pending.Prefetch(name) }

// prefetchUnlessDone takes a batch as it is received.
func (m *Master) prefetchUnlessDone(up Screened) {
	if p := &m.prefetch; p.next < len(p.batches) && p.batches[p.next].Uplink == up.Uplink {
		p.batches[p.next] = Screened{}
		p.next++
	} else if !up.Reads && len(up.Calls)+len(up.Locations) > 0 {
		m.prefetchBatches([]Screened{up})
	}
}

func (m *Master) prefetchBatches(batches []Screened) {
	p := &m.prefetch
	for _, up := range batches {
		prefetch.Object(up.Uplink)
		prefetch.Slice(up.changes)
	}
	for _, up := range batches {
		prefetch.Slice(up.Calls)
		for _, a := range up.Locations {
			p.writes.Add(a.Session, nil)
		}
	}
	for _, up := range batches {
		p.calls = append(p.calls, prefetch.FirstPart(up.Calls, state.PrefetchChanges)...)
		prefetchScreened(prefetch.FirstPart(up.changes, state.PrefetchChanges))
	}
	m.prefetchCalls(p.calls)
	p.calls = emptied(p.calls)
}

// prefetchLaterCalls takes each index of a batch's calls in turn.
func (m *Master) prefetchLaterCalls(up Screened, i int) {
	if part := prefetch.NextPart(up.Calls, i, state.PrefetchChanges); part != nil {
		prefetchScreened(up.changes[i:][:len(part)])
		m.prefetchCalls(part)
	}
}

func prefetchScreened(changes []*clientChange) {
	for _, ch := range changes {
		prefetch.Object(ch)
	}
}

func (m *Master) prefetchCalls(calls []*pb.Call) {
	p := &m.prefetch
	for _, call := range calls {
		prefetch.Object(call)
	}
	for _, call := range calls {
		prefetch.Object(call.Request)
	}
	for _, call := range calls {
		if !isQuery(call.Request) {
			m.changes.Prefetch(requestID{call.Session, call.Request.GetId()})
			m.admission.admitted.Prefetch(call.Session)
			p.writes.Add(call.Session, call.Request.GetChange())
		}
	}
	m.prefetchNoted()
}

// prefetchUnbegun takes each index of a meeting's changes in turn. A few are still at hand from their admission.
func (m *Master) prefetchUnbegun(all []unbegunChange, i int) {
	if len(all) <= state.PrefetchChanges || i%state.PrefetchChanges != 0 {
		return
	}
	p := &m.prefetch
	for _, u := range prefetch.FirstPart(all[i:], state.PrefetchChanges) {
		p.writes.AddTouched(u.touches)
		m.scheduler.sessions.writers.Prefetch(u.change.command.Session)
	}
	m.prefetchNoted()
}

func (m *Master) prefetchNoted() {
	for _, path := range m.prefetch.writes.Paths() {
		m.invalidator.pending.Prefetch(path)
	}
	m.sessions.Prefetch(m.prefetch.writes.ForAdmission(&m.state.View))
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

// PrepareToFinish is state.State.Prepare for the next call of Applied, and likewise may run beside the shards.
func (m *Master) PrepareToFinish() {
	m.prefetchToFinish(prefetch.FirstPart(m.batcher.proposed[0].changes, state.PrefetchChanges))
}

func (m *Master) prefetchToFinish(changes []*change) {
	prefetchChanges(changes)
	for _, ch := range changes {
		c := ch.command
		prefetch.Slice(c.Invalidated)
		m.changes.Prefetch(requestID{c.Session, c.Request})
		m.admission.admitted.Prefetch(c.Session)
		m.scheduler.sessions.writers.Prefetch(c.Session)
	}
	for _, ch := range changes {
		for _, name := range ch.command.Invalidated {
			m.invalidator.pending.Prefetch(name)
		}
	}
	for _, ch := range changes {
		for _, name := range ch.command.Invalidated {
			prefetch.Object(m.invalidator.pending.Get(name))
		}
	}
}
