package driver

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/workload"
)

// The dispatcher sleeps in the kernel, since Go's timers are good only to a
// millisecond and every wait is timed from when it was due. A nap is long
// enough to gather a few arrivals, and short enough to notice being cancelled.
const (
	shortestNap = 250 * time.Microsecond
	longestNap  = 100 * time.Millisecond
	// readPatience lets one worker do all the cache hits of one nap.
	readPatience = 4 * shortestNap
	maxBatch     = 1024
)

var errOverwhelmed = errors.New("the driver's backlog of operations is full: the cell has stalled, or the scale is too large for this machine")

// An arrival is one operation that has fallen due.
type arrival struct {
	session *session
	stream  *stream
	due     history.Time
	item    int32
	place   int32 // of the item in the session's working set, or -1
	variant bool  // a shared lock, or a check of an older sequencer
}

// A poisson is a Poisson process.
type poisson struct {
	*rand.Rand
	rate        float64
	next, until history.Time // next is Never once it is over
}

func newPoisson(r *rand.Rand, rate float64, from, until history.Time) *poisson {
	p := &poisson{r, rate, from, until}
	p.advance()
	return p
}

func (p *poisson) advance() {
	if gap := p.ExpFloat64() / p.rate * float64(time.Second); gap < float64(p.until.Sub(p.next)) {
		p.next = p.next.Add(time.Duration(gap))
	} else {
		p.next = history.Never
	}
}

// A source is this shard's share of one stream.
type source struct {
	*poisson
	group  *group
	stream *stream
}

func (sh *Shard) sources() (all []source) {
	for _, g := range sh.groups {
		for _, s := range g.streams {
			from, until := sh.start, sh.end
			if s.From != nil {
				from = sh.begin.Add(s.From.Duration)
			}
			if s.Until != nil {
				until = min(until, sh.begin.Add(s.Until.Duration))
			}
			r := sh.w.Rand("arrivals "+g.name, s.index, sh.Shard)
			all = append(all, source{newPoisson(r, s.Rate*g.share(), from, until), g, s})
		}
	}
	return all
}

// draw makes the next arrival. Its session is nil if none is live.
func (src source) draw() arrival {
	s := src.stream
	a := arrival{session: src.group.pick(src.Rand), stream: s, due: src.next, place: -1}
	if s.WorkingSet == 0 {
		a.item = int32(s.law.Draw(src.Rand))
	} else if i := src.IntN(min(s.WorkingSet, len(s.paths))); a.session != nil {
		a.place = int32(i)
	}
	a.variant = s.Shared+s.Stale > 0 && src.Float64() < s.Shared+s.Stale
	src.advance()
	return a
}

// dispatch hands every arrival to a pool when it is due, whatever has become
// of the earlier ones.
func (sh *Shard) dispatch(ctx context.Context, readers, workers *pool) error {
	sources := sh.sources()
	var reads, others []arrival
	for ctx.Err() == nil {
		now, next := history.Now(), history.Never
		reads, others = reads[:0], others[:0]
		for _, src := range sources {
			batch := &others
			if op := src.stream.Op; op == workload.Read || op == workload.List || op == workload.Leader {
				batch = &reads
			}
			for n := 0; src.next <= now && n < maxBatch; n++ {
				if a := src.draw(); a.session != nil {
					*batch = append(*batch, a)
				}
			}
			next = min(next, src.next)
		}
		if !workers.submit(others) || !readers.submit(reads) {
			return errOverwhelmed
		}
		if next == history.Never {
			return nil
		}
		if !readers.quiet() {
			next = min(next, now.Add(shortestNap)) // to wake another worker, if this one has blocked
		}
		if next > now {
			nap := unix.NsecToTimespec(int64(min(max(next.Sub(history.Now()), shortestNap), longestNap)))
			_ = unix.Nanosleep(&nap, nil) // waking early does no harm
		}
	}
	return ctx.Err()
}

// perform does an operation and times it.
func (sh *Shard) perform(a arrival) {
	s, item := a.session, int(a.item)
	if a.place >= 0 {
		item = s.workingSets[a.stream.index][a.place]
	}
	defer s.busy.Done()
	t := timing{op: a.stream.Op, due: a.due, began: history.Now()}
	switch name := a.stream.target(item); t.op {
	case workload.Read, workload.List, workload.Leader:
		if s.firstRead(a.stream, a.place) {
			s.noteCached(name.path)
		}
		_, t.err = s.read(s.ctx, name)
	case workload.Write, workload.CAS, workload.Delete:
		var change history.Change
		change, t.err = s.alter(a.stream, item)
		t.path, t.revision = name.path, change.Revision
	case workload.Lock:
		t.err = s.tryLock(a.stream, item, a.variant)
	case workload.Check:
		issued, ok := sh.board.sequencer(name.path, a.variant)
		if !ok {
			return // the news of its first grant is still on its way
		}
		_, t.err = s.check(s.ctx, issued.Grant, issued.Sequencer)
	}
	t.excused = t.err != nil && s.excused()
	sh.meter.record(t)
}

func (s *session) alter(stream *stream, item int) (history.Change, error) {
	change := history.Change{Path: stream.paths[item]}
	if stream.Op == workload.Delete {
		return s.delete(s.ctx, change.Path)
	}
	if stream.Op == workload.CAS {
		f, err := s.get(s.ctx, stream.target(item), history.Read, s.conn.Peek)
		if err != nil {
			return change, err
		}
		change.Swap, change.Expected = true, f.Version
	}
	size, _ := s.w.File(stream.On, item)
	return s.write(s.ctx, change, size, "")
}
