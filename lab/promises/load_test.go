//go:build linux

package promises

// A load is some forty sessions doing six kinds of work at once, while a test
// breaks the cell under them. Each kind has a file of its own, records what its
// clients sent and got, and judges that record when the load has finished. An
// answer that is wrong by itself fails the test on the spot.
//
// No check passes for want of work: after each fault the test calls advance,
// which waits for every client to do a whole round that began after it.

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
)

type load struct {
	t        *testing.T
	cell     *cell
	doors    []*process // the replicas and proxies at the start
	began    time.Time
	ctx      context.Context // ends only if the test is given up
	cancel   func()
	stopping atomic.Bool
	running  sync.WaitGroup
	workers  []*worker
	sessions []*bastion.Client // none of which may be lost
	verdicts []verdict
	receipts record[receipt]
	// isLongEnough, unless it is nil, must be true before the work stops.
	isLongEnough func() bool
}

type worker struct {
	name   string
	rounds atomic.Int64
}

// A verdict judges part of the record, with a new session to look at the cell.
type verdict struct {
	promise string
	judge   func(context.Context, *testing.T, *bastion.Client)
}

// newLoad returns a load that has no work yet, and that ends with the test.
func newLoad(c *cell) *load {
	ctx, cancel := context.WithCancel(context.Background())
	l := &load{t: c.t, cell: c, doors: slices.Concat(c.replicas, c.proxies), began: time.Now(), ctx: ctx, cancel: cancel}
	c.t.Cleanup(l.stop)
	return l
}

func (l *load) stop() {
	l.stopping.Store(true)
	l.cancel()
	l.running.Wait()
}

// startLoad starts the six kinds of work, and any more that are given.
func startLoad(c *cell, more ...func(*load)) *load {
	l := newLoad(c)
	defer c.t.Cleanup(l.stop) // deferred so as to come before the sessions' own ends
	l.keepLedger()
	l.contendForLocks()
	l.shareDirectory()
	l.cutOffReader()
	l.keepIdleHolders()
	l.watchInStep()
	for _, kind := range more {
		kind(l)
	}
	l.advance()
	return l
}

// dial spreads sessions over the processes in turn, so that every fault hits some.
func (l *load) dial(opts ...bastion.Option) *bastion.Client {
	client := l.cell.dialAt(l.doors[len(l.sessions)%len(l.doors)].addr, opts...)
	l.sessions = append(l.sessions, client)
	return client
}

// repeat does round after round, with rests of up to the given length.
func (l *load) repeat(name string, rest time.Duration, round func(context.Context) error) {
	w := &worker{name: name}
	l.workers = append(l.workers, w)
	l.running.Go(func() {
		for !l.stopping.Load() {
			ctx, cancel := context.WithTimeout(l.ctx, waitLimit)
			err := round(ctx)
			cancel()
			if err != nil {
				if l.ctx.Err() == nil {
					l.t.Errorf("%s, at %s: %v", name, time.Now().Format(time.StampMilli), err)
				}
				return
			}
			w.rounds.Add(1)
			time.Sleep(rand.N(rest))
		}
	})
}

func (l *load) judge(promise string, judge func(context.Context, *testing.T, *bastion.Client)) {
	l.verdicts = append(l.verdicts, verdict{promise, judge})
}

func (l *load) now() time.Duration { return time.Since(l.began) }

func (l *load) advance() {
	l.t.Helper()
	goals := make([]int64, len(l.workers))
	for i, w := range l.workers {
		goals[i] = w.rounds.Load() + 2
	}
	for i, w := range l.workers {
		eventually(l.t, w.name+" makes progress", func() bool { return w.rounds.Load() >= goals[i] })
	}
}

func (l *load) finish() {
	l.t.Helper()
	l.advance()
	if l.isLongEnough != nil {
		eventually(l.t, "the load is long enough to judge", l.isLongEnough)
	}
	l.stopping.Store(true)
	l.running.Wait()
	auditor := l.cell.dial(l.cell.admin...)
	for _, v := range l.verdicts {
		l.t.Run(v.promise, func(t *testing.T) { v.judge(within(t, waitLimit), t, auditor) })
	}
}

// A record collects entries from many goroutines.
type record[T any] struct {
	mu      sync.Mutex
	entries []T
}

func (r *record[T]) len() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.entries)
}

func (r *record[T]) add(entry T) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.entries = append(r.entries, entry)
}
