package master

// A read of contents that are not in memory is parked while they are fetched,
// and is then decided afresh: its session, its right and its leave to cache
// may all have gone meanwhile. state/contents.go has the design.

import (
	"slices"
	"sync"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/flat"
	"github.com/tallowmere/bastion/internal/core/master/shard"
	"github.com/tallowmere/bastion/internal/core/share"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// fetchCost makes principals take turns, whatever the sizes of their files.
const fetchCost = 4 << 10

// A fetchQueue is the reads that wait for contents.
type fetchQueue struct {
	mu      sync.Mutex                     // for readers, which add to it side by side
	waiting flat.Map[string, []shard.Read] // by path
	wanted  share.Queue[uint64, string]    // paths that have yet to be asked for, by session
}

func (rd *reader) awaitContents(sess *state.Session, r shard.Read) {
	if rd.state.Contents.IsUnread(r.Name) { // mutant:S6-awaitContents
		r.Caller.Fail(pb.Errorf(pb.Code_DAMAGED, "the cell's only disk cannot read the contents of %s; it keeps trying, until the file is written again or deleted", r.Name))
		return
	}
	f, pool := rd.fetches, rd.admission.pools.fetches
	f.mu.Lock()
	defer f.mu.Unlock()
	// This bounds the paths that stay queued after a write has answered their reads.
	// Those that reads still wait for are fewer, for they are bounded by the pool.
	maxWanted := pool.Size() / readOverhead
	if f.wanted.Len() >= maxWanted || !rd.park(pool, sess, &r) {
		r.Caller.Fail(rd.admission.pools.errFetchesFull)
		return
	}
	others := f.waiting.Get(r.Name)
	if others == nil {
		f.wanted.Push(sess.Principal(), sess.Token, r.Name)
	}
	f.waiting.Set(r.Name, append(others, r))
}

// NextFetches returns up to limit of those that reads are waiting for.
func (m *Master) NextFetches(limit int) []*state.Fetch {
	var paths []string
	m.fetches.mu.Lock()
	for f := &m.fetches; f.wanted.Len() > 0 && len(paths) < limit; {
		f.wanted.Pop(func(path string) int {
			if f.waiting.Get(path) != nil {
				paths = append(paths, path)
			}
			return fetchCost
		})
	}
	m.fetches.mu.Unlock()
	return m.state.Contents.FetchAll(paths)
}

// takeIfResident returns the reads that wait for a name, if they need wait no longer. It is also called for each
// name that a change has touched. New contents are in memory, so a file that keeps changing cannot outrun its readers.
func (m *Master) takeIfResident(name string) []shard.Read {
	m.fetches.mu.Lock()
	defer m.fetches.mu.Unlock()
	reads := m.fetches.waiting.Get(name)
	if reads == nil || m.state.Contents.IsSpilled(name) {
		return nil
	}
	m.fetches.waiting.Delete(name)
	return reads
}

// Fetched takes a verified Fetch, which an earlier master may have asked for.
func (m *Master) Fetched(now clock.Instant, f *state.Fetch) {
	m.now = now
	m.StopShards()
	m.state.Contents.Fetched(f)
	reads := m.takeIfResident(f.Path)
	if slices.ContainsFunc(reads, func(r shard.Read) bool { return r.Fetched }) { // mutant:P10-Fetched
		m.resumeAtOnce(reads) // the contents may again be gone before their shards run
		return
	}
	for i := range reads {
		reads[i].Fetched = true
	}
	m.resume(reads)
	m.runShardsIfLight()
}
