package replica

import (
	"iter"
	"strconv"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/node"
	"github.com/tallowmere/bastion/internal/core/relay"
	"github.com/tallowmere/bastion/internal/core/stats"
	"github.com/tallowmere/bastion/internal/server/storage"
)

// Metrics are a snapshot of a replica. The loop publishes one at each heartbeat,
// so whoever reads them neither waits for it nor holds it up.
type Metrics struct {
	node.Metrics
	Taken     clock.Instant
	LogWrites stats.Histogram // each group, with its sync
	Disk      *DiskMetrics    // nil if it has not been measured

	LoopBusy    time.Duration // with the time for which it has done the work of shards or of the planner, or waited for them
	PlannerBusy time.Duration
	ShardsBusy  []time.Duration
	WritersBusy []time.Duration // those of the links
}

func (r *Replica) publishMetrics(now clock.Instant) {
	writers := make([]time.Duration, len(r.toProxies))
	for i := range writers {
		writers[i] = time.Duration(r.toProxies[i].busy.Load())
	}
	m := &Metrics{r.node.Metrics(now), now, r.logWrites, r.watch.latest.Load(), r.busy, r.planner.Busy(), r.shards.Busy(), writers}
	r.metrics.Store(m)
	r.node.NoteHeadroom(now, &m.Metrics, m.Parts())
}

// Parts yields each part's name, and all the time for which it has worked.
func (m *Metrics) Parts() iter.Seq2[string, time.Duration] {
	return func(yield func(string, time.Duration) bool) {
		more := yield("coordinator", m.LoopBusy) && yield("planner", m.PlannerBusy)
		for i, busy := range m.WritersBusy {
			more = more && yield("writer"+strconv.Itoa(i), busy)
		}
		for i, busy := range m.ShardsBusy {
			more = more && yield("shard"+strconv.Itoa(i), busy)
		}
	}
}

// Metrics returns the latest snapshot.
func (r *Replica) Metrics() *Metrics { return r.metrics.Load() }

// SlowestSyncSince is the storage.Dir's. Unlike Metrics it is current even while the replica is stalled.
func (r *Replica) SlowestSyncSince(since clock.Instant) storage.SyncTime {
	return r.disk.dir.SlowestSyncSince(since)
}

// ProxyStats describes the embedded proxy.
func (r *Replica) ProxyStats() relay.Stats { return r.proxy.ProxyStats() }

// QuarantineBytes returns the room taken by data that this replica has set aside. It reads the disk.
func (r *Replica) QuarantineBytes() (int64, error) { return r.disk.dir.QuarantineBytes() }
