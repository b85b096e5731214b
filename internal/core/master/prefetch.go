package master

import (
	"slices"

	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/prefetch"
)

// A prefetcher has the buffers of Prefetch.
type prefetcher struct {
	writes state.WritePrefetcher
	calls  []*pb.Call

	batches []*pb.Uplink // of the last Prefetch; nil once they have been received
	next    int          // the first that has not
}

// Prefetch brings into the processor's caches what some batches will need, but for what is left to the shards. It changes nothing.
// Each proxy's batch may have only a change or two, and misses overlap only within one call. So pass all that are waiting, in order.
func (m *Master) Prefetch(batches []*pb.Uplink) {
	p := &m.prefetch
	clear(p.batches)
	p.batches = append(p.batches[:0], batches...)
	p.next = 0
	m.prefetchBatches(batches)
}

// Prefetch implements shard.Reader.
func (rd *reader) Prefetch(name string) { rd.invalidator.pending.Prefetch(name) }

// prefetchUnlessDone takes a batch as it is received.
func (m *Master) prefetchUnlessDone(up *pb.Uplink) {
	if p := &m.prefetch; p.next < len(p.batches) && p.batches[p.next] == up {
		p.batches[p.next] = nil
		p.next++
	} else if !up.Reads && len(up.Calls)+len(up.Locations) > 0 {
		m.prefetchBatches([]*pb.Uplink{up})
	}
}

func (m *Master) prefetchBatches(batches []*pb.Uplink) {
	p := &m.prefetch
	for _, up := range batches {
		prefetch.Object(up)
	}
	for _, up := range batches {
		prefetch.Slice(up.Calls)
		for _, a := range up.Locations {
			p.writes.Add(a.Session, nil)
		}
	}
	for _, up := range batches {
		for _, call := range up.Calls {
			p.calls = append(p.calls, call)
			prefetch.Object(call)
		}
	}
	for _, call := range p.calls {
		prefetch.Object(call.Request)
	}
	for _, call := range p.calls {
		if !isQuery(call.Request) {
			p.writes.Add(call.Session, call.Request.GetChange())
		}
	}
	for _, path := range p.writes.Paths() {
		m.invalidator.pending.Prefetch(path)
	}
	m.sessions.Prefetch(p.writes.ForAdmission(m.state))
	p.calls = slices.Delete(p.calls, 0, len(p.calls))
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
	p := m.batcher.proposed[0]
	prefetchChanges(p.changes)
	for _, c := range p.batch.Commands {
		for _, name := range c.Invalidated {
			m.invalidator.pending.Prefetch(name)
		}
	}
	for _, c := range p.batch.Commands {
		for _, name := range c.Invalidated {
			prefetch.Object(m.invalidator.pending.Get(name))
		}
	}
}
