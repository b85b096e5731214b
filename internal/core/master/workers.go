package master

// The work of each request is done by the shard that serves its link. A shard is given batches straight from the
// proxies, renews leases, answers reads, admits changes, and hands its answers straight to the outbox:
//
//	links ─▶ inbox ─▶ shard ×N ─▶ Answers ─▶ outbox
//	           ▲        │ results: admitted changes, acknowledgements, new interests
//	           │        ▼
//	           └── coordinator: invalidates, orders and finishes changes
//
// Shards only read the state. They share a few tables with each other and with the coordinator, each behind locks that
// are held only briefly: the pending names (pending.go), each session's lease, and admission. Whatever else they
// read changes only while they are stopped, which they are for an install, for a Tick, and for what seldom happens.
//
// While they have little to do the coordinator takes their steps itself, since to wake a thread costs as
// much as a hundred KeepAlives. That is the only difference between a small cell and a large one, and can cost only time.
// journal/stages.md has the measurements.

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/master/shard"
)

const (
	// These bound how long work gathers: see workerSet.gap. A thread takes about minWakeGap to wake and sleep again.
	minWakeGap = 100 * time.Microsecond
	maxWakeGap = time.Millisecond
	maxGap     = 2 * maxWakeGap
	// maxOwnSteps bounds those that the coordinator takes for a shard before it attends to the log.
	maxOwnSteps = 32

	// Load is counted in KeepAlives. So many of those take as long as one call.
	callLoad = 8
	// defaultLightLoad takes about half of the time between two ticks.
	defaultLightLoad = 5000
	// NeverLight, as a LightLoad, has the Runner take every step that it can.
	NeverLight = -1
)

// A Runner lends threads to the shards. Only the coordinator calls Start and Stop.
type Runner interface {
	// Start has step called for each of the shards, again and again until it reports that there is no more.
	// Different shards may be stepped at once. It may be called again before Stop, even for a shard that has yet to finish.
	Start(shards []int, step func(shard int) (more bool))
	// Wake adds a shard to those, and does nothing from a Stop until the next Start. Any goroutine may call it, and it must not wait.
	Wake(shard int)
	// Stop ends that, whether or not there is more, and returns once no step is under way.
	Stop()
	// IsStopping reports whether Stop is waiting for the steps that are under way. They then leave the rest of their calls for later.
	IsStopping() bool
	// Notify is called within a step, and must not wait. It says that there are Answers to take, or results to Collect.
	Notify(hasAnswers, hasResults bool)
}

// Shards says how a master divides its work. The zero value is one shard, whose steps the coordinator takes.
type Shards struct {
	Count  int
	Runner Runner
	// LightLoad is below what load the Runner is not used. It is zero, unless a test has too little for the default.
	LightLoad int
}

// A workerSet runs the shards.
type workerSet struct {
	all    []*worker
	runner Runner

	// Shards read these as they run.
	now          atomic.Int64 // the coordinator's
	sentBefore   atomic.Int64 // see Sent
	roomForReads atomic.Bool
	isRunning    atomic.Bool
	// gap is how long batches gather for a thread that has finished, and changes for an entry, whose install stops the shards.
	// That saves wakings, and cache misses overlap. It is zero under a light load, and reaches maxGap at three times that.
	gap atomic.Int64

	load      atomic.Int64 // since the last Tick
	lastLoad  int          // in the tick before
	lightLoad int
	isBehind  bool // a stop has found work undone

	ranAside  bool          // since the coordinator last took their inboxes, so their answers may be to later requests
	startedAt clock.Instant // when they were last started after a stop
	first     int           // the shard that goes first. Each does in turn, for they share budgets
	busy      []int         // kept only for its memory
}

// HasLightLoad reports whether the shards have lately had little to do.
func (m *Master) HasLightLoad() bool {
	set := &m.workers
	return max(int(set.load.Load()), set.lastLoad) < set.lightLoad && !set.isBehind
}

// Gap returns for how long the present load makes it worth letting work gather. It is zero under a light one.
func (m *Master) Gap() time.Duration { return m.batcher.gap }

// takesShardsSteps reports whether the coordinator should do so itself.
func (m *Master) takesShardsSteps() bool { return m.workers.runner == nil || m.HasLightLoad() }

func (set *workerSet) configure(cfg Shards) {
	set.lightLoad = cmp.Or(cfg.LightLoad, defaultLightLoad)
	if cfg.Count > 1 {
		set.runner = cfg.Runner
	}
}

// tick begins the next period in which work is counted, and returns the gap for it.
func (set *workerSet) tick() (gap time.Duration) {
	set.lastLoad = int(set.load.Swap(0))
	if set.runner != nil {
		excess := min(max(set.lastLoad-defaultLightLoad, 0), 2*defaultLightLoad)
		gap = maxGap * time.Duration(excess) / (2 * defaultLightLoad)
	}
	set.gap.Store(int64(gap))
	return gap
}

// afterGap returns when threads that were woken at a given time may be woken again.
func (set *workerSet) afterGap(t clock.Instant) clock.Instant {
	return t.Add(min(max(time.Duration(set.gap.Load()), minWakeGap), maxWakeGap))
}

// stop returns once the shards stand still. They keep the work that is left.
func (set *workerSet) stop() {
	if set.isRunning.Load() {
		set.runner.Stop()
		set.isRunning.Store(false)
		set.isBehind = slices.ContainsFunc(set.all, (*worker).isBehind)
	}
}

// askToFlush has every shard flush soon, whether or not it has other work.
func (set *workerSet) askToFlush() {
	for _, w := range set.all {
		w.inbox.put(func(in *mail) { in.mustFlush = true })
	}
}

// those lists the shards of which something is so.
func (set *workerSet) those(are func(*worker) bool) []int {
	set.busy = set.busy[:0]
	for i := range set.all {
		if n := (set.first + i) % len(set.all); are(set.all[n]) {
			set.busy = append(set.busy, n)
		}
	}
	if len(set.busy) > 1 {
		set.first = set.busy[1]
	}
	return set.busy
}

func (set *workerSet) stepAside(shard int) (more bool) {
	return set.all[shard].stepAside(clock.Instant(set.now.Load()))
}

// StopShards has the shards stand still until StartShards. Call it before anything writes to the state.
func (m *Master) StopShards() { m.workers.stop() }

// AreShardsStopped reports whether they stand still.
func (m *Master) AreShardsStopped() bool { return !m.workers.isRunning.Load() }

// StartShards lets the shards run beside the caller, unless their load is light. Call it after each stop, and at the end of each turn.
func (m *Master) StartShards() {
	set := &m.workers
	var busy []int
	switch {
	case set.isRunning.Load():
		if busy = set.those(func(w *worker) bool { return w.hasMail() && w.claimWaking(m.now) }); len(busy) == 0 {
			return
		}
	case m.takesShardsSteps():
		return
	default:
		m.serveReferred()
		m.sessions.MakeRoom()
		busy = set.those(func(w *worker) bool { return w.hasLeftovers() || w.hasMail() })
		for _, shard := range busy {
			set.all[shard].claimWaking(m.now)
		}
		set.startedAt = m.now
	}
	set.now.Store(int64(m.now))
	wasStopped := !set.isRunning.Swap(true)
	set.ranAside = true
	set.runner.Start(busy, set.stepAside)
	if wasStopped { // a batch that has come since busy was listed may have had its waking ignored
		for _, w := range set.all {
			if w.hasMail() && !slices.Contains(busy, w.number) {
				set.runner.Wake(w.number)
			}
		}
	}
}

// collectAt returns when Collect should next be called, unless something happens first.
func (m *Master) collectAt() clock.Instant {
	set, at := &m.workers, clock.Never
	if m.referred.isUrgent || !set.isRunning.Load() && slices.ContainsFunc(set.all, (*worker).hasLeftovers) {
		at = set.afterGap(set.startedAt)
	}
	for _, w := range set.all {
		wakeAt := clock.Instant(w.wakeAt.Load())
		if isWoken := set.isRunning.Load() && wakeAt <= m.now; w.hasMail() && !isWoken {
			at = min(at, wakeAt)
		}
	}
	return at
}

// Collect takes in what has been delivered, and what the shards have left for the coordinator. It reports whether it left some.
// Whatever Flush hands over from then on answers only requests that had come by now, or by a later Tick.
func (m *Master) Collect(now clock.Instant) (more bool) {
	m.now = max(m.now, now)
	if m.takesShardsSteps() {
		m.gather()
		return m.runShards(maxOwnSteps)
	}
	m.takeResults()
	if m.referred.isUrgent && now >= m.workers.afterGap(m.workers.startedAt) {
		m.StopShards()
		m.serveReferred()
	}
	return false
}

// gather stops the shards, and leaves nothing that has been delivered between them and the coordinator.
func (m *Master) gather() {
	m.gatherBatches()
	m.takeResults()
}

// gatherBatches is gather, but leaves the shards' other results for takeResults, which needs no stop.
func (m *Master) gatherBatches() {
	m.StopShards()
	m.workers.ranAside = false
	for _, w := range m.workers.all {
		w.takeInbox()
		w.postResults()
	}
	m.pullResults()
	m.serveReferred()
}

// runShardsIfLight spares their work the wait for a thread, if there is little of it. A backlog is for Collect, which takes a part in each turn (P11).
func (m *Master) runShardsIfLight() {
	if m.takesShardsSteps() && !m.workers.ranAside && !m.workers.isBehind {
		m.runShards(math.MaxInt)
	}
}

// runShards takes the steps of shards that have been gathered, up to about so many for each. It reports whether more are left.
func (m *Master) runShards(steps int) (more bool) {
	set := &m.workers
	m.sessions.MakeRoom()
	for busy := set.those((*worker).hasWork); len(busy) > 0; busy = set.those((*worker).hasWork) {
		if more {
			set.isBehind = true
			return true
		}
		for _, shard := range busy {
			w := set.all[shard]
			for left := steps; left > 0 && w.hasWork(); left-- {
				w.step(m.now, never)
				if len(w.results.calls) > 0 { // while they are in the processor's caches
					w.postResults()
					m.takeResults()
				}
			}
			more = more || w.hasWork()
			w.postResults()
		}
		m.takeResults()
	}
	set.isBehind = false
	return false
}

func never() bool { return false }

// resume has the shards look again at reads that were parked. They keep the slice.
func (m *Master) resume(reads []shard.Read) {
	m.workers.load.Add(int64(len(reads) * callLoad))
	for len(reads) > 0 {
		n := 1
		for n < len(reads) && reads[n].Caller.Link.Shard == reads[0].Caller.Link.Shard {
			n++
		}
		if w := m.workers.all[reads[0].Caller.Link.Shard]; m.AreShardsStopped() {
			w.shard.Resume(reads[:n])
		} else {
			w.inbox.put(func(in *mail) { in.resumed = append(in.resumed, reads[:n]) })
		}
		reads = reads[n:]
	}
}

// emptied returns a slice with no elements, which keeps its room but nothing that it pointed to.
func emptied[T any](s []T) []T { return slices.Delete(s, 0, len(s)) }

// largeFromSessions is from when a master has no time to write to sockets itself, or for many small entries.
const largeFromSessions = 50_000

// IsLarge reports whether the master has so many sessions or so much load that work is worth passing to other threads, and has such threads.
func (m *Master) IsLarge() bool {
	return m.workers.runner != nil && (m.state.Sessions.Len() >= largeFromSessions || !m.takesShardsSteps())
}
