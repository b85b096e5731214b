package shard

import (
	"slices"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/state"
)

const (
	// maxWaiting is how many requests may wait for one shard, at most one batch over. A batch counts for at least minBatchSize.
	maxWaiting   = 1 << 16
	minBatchSize = 16
)

// A Runner lends threads to the shards.
type Runner interface {
	// Start begins to call step for each of the shards, again and again until it reports that there is no more.
	// Different shards may be stepped at once. Those that are listed first should be stepped first.
	Start(shards []int, step func(shard int) (more bool))
	// Stop ends that, whether or not there is more, and returns once no step is under way.
	Stop()
}

// Config says how a master divides its work. The zero value is one shard, which the caller's goroutine runs.
type Config struct {
	Count  int
	Runner Runner
	// RunFrom is from how many sessions the Runner is used. It is zero, unless a test has too few for the default.
	RunFrom int
	// LightLoad is below what load such a test does without the Runner even so: see load.go.
	LightLoad int
}

// A Set has the shards. Only the coordinator calls its methods. While they are running, it may call only IsRunning, IsLight, Tick and Stop.
type Set struct {
	all     []*shard
	renewer Renewer
	runner  Runner

	now       clock.Instant // for every step; no request that has been added came after it
	isRunning bool
	isBehind  bool // the Runner has left work undone
	load      loadMeter
	first     int   // the shard that goes first. Each does in turn, for they share budgets
	busy      []int // kept only for its memory
}

// NewSet returns a shard for each reader.
func NewSet(cfg Config, st *state.State, rn Renewer, readers []Reader) *Set {
	set := &Set{runner: cfg.Runner, renewer: rn, load: newLoadMeter(cfg)}
	for _, reader := range readers {
		set.all = append(set.all, &shard{state: st, renewer: rn, reader: reader})
	}
	return set
}

// Add gives a batch to the shard of its link. If too much is then waiting there, the caller's goroutine does some of it.
func (set *Set) Add(now clock.Instant, b Batch) {
	s := set.all[b.From.Shard]
	set.load.add(len(b.Acks)+len(b.Tokens), len(b.Calls))
	if n := len(b.Acks) + len(b.Tokens); n > 0 {
		s.leaseBatches.push(b, n)
	}
	if len(b.Calls) > 0 || b.EarnsCredit {
		s.callBatches.push(b, len(b.Calls))
	}
	for s.leaseBatches.size+s.callBatches.size > maxWaiting {
		set.renewer.Sessions.MakeRoom()
		s.step(now)
	}
}

// Resume has reads that were parked looked at again. They must be of one shard, which keeps the slice.
func (set *Set) Resume(reads []Read) {
	s := set.all[reads[0].Caller.Link.Shard]
	s.resumed.push(reads)
	set.load.add(0, len(reads))
}

// BeginTurn has a shard call its reader's BeginTurn.
func (set *Set) BeginTurn(shard int) {
	set.all[shard].isTurnDue = true
	set.load.add(0, queriesPerStep)
}

// prepare returns the shards that have work.
func (set *Set) prepare(now clock.Instant) []int {
	set.busy = set.busy[:0]
	for i := range set.all {
		if n := (set.first + i) % len(set.all); set.all[n].hasWork() {
			set.busy = append(set.busy, n)
		}
	}
	if len(set.busy) > 1 {
		set.first = set.busy[1]
	}
	set.now = now
	set.renewer.Sessions.MakeRoom()
	return set.busy
}

func (set *Set) step(shard int) (more bool) {
	s := set.all[shard]
	s.step(set.now)
	return s.hasWork()
}

// Run does all the shards' work in the caller's goroutine, and reports whether there was any.
func (set *Set) Run(now clock.Instant) bool {
	busy := set.prepare(now)
	for _, shard := range busy {
		for set.step(shard) {
		}
	}
	set.isBehind = false
	return len(busy) > 0
}

// Start has the shards that have work run beside the caller.
func (set *Set) Start(now clock.Instant) {
	if busy := set.prepare(now); len(busy) > 0 {
		set.isRunning = true
		set.runner.Start(busy, set.step)
	}
}

// IsRunning reports whether they have been started, and not stopped.
func (set *Set) IsRunning() bool { return set.isRunning }

// Stop returns once they stand still. They keep the work that is left.
func (set *Set) Stop() {
	if set.isRunning {
		set.runner.Stop()
		set.isRunning = false
		set.isBehind = slices.ContainsFunc(set.all, (*shard).hasWork)
	}
}

// HeardUntil returns a time before which every KeepAlive that came has been answered.
func (set *Set) HeardUntil(now clock.Instant) clock.Instant {
	for _, s := range set.all {
		if s.leases.len() > 0 {
			now = min(now, s.leases.first().batch.ArrivedAt)
		}
		if s.leaseBatches.batches.len() > 0 {
			now = min(now, s.leaseBatches.batches.first().ArrivedAt)
		}
	}
	return now
}

// TakeResults adds the ids of the invalidations that may have ended, and returns how many sessions have been renewed.
func (set *Set) TakeResults(acknowledged []uint64) (_ []uint64, renewals uint64) {
	for _, s := range set.all {
		acknowledged = append(acknowledged, s.acknowledged...)
		renewals += s.renewals
		s.acknowledged = s.acknowledged[:0]
		s.renewals = 0
	}
	return acknowledged, renewals
}
