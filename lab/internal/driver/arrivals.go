package driver

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/tallowmere/bastion/internal/prefetch"
	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/workload"
)

// An arrival is one operation that has fallen due.
type arrival struct {
	session *session
	stream  *stream
	due     history.Time
	item    int
	working *workingItem // that item, if the stream has a working set
	variant bool         // a shared lock, or a check of an older sequencer
}

func (a arrival) target() target {
	if a.working != nil {
		return a.stream.target(a.working.path)
	}
	return a.stream.target(a.stream.paths.at(a.item))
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
	hits   *hitter // nil unless it may put off the stream's hits
}

// sources returns the streams of some groups that go through the cache, and the others.
func (sh *Shard) sources(groups []*group) (reads, others []source) {
	for _, g := range groups {
		for _, s := range g.streams {
			from, until := sh.start, sh.end
			if s.From != nil {
				from = sh.begin.Add(s.From.Duration)
			}
			if s.Until != nil {
				until = min(until, sh.begin.Add(s.Until.Duration))
			}
			r := sh.w.Rand("arrivals "+g.name, s.index, sh.Shard)
			src := source{newPoisson(r, s.Rate*g.share(), from, until), g, s, nil}
			if s.cached() {
				reads = append(reads, src)
			} else {
				others = append(others, src)
			}
		}
	}
	return reads, others
}

// draw appends what is due by now, leaving out any that finds no session live.
func (src source) draw(batch []arrival, now history.Time) []arrival {
	s, first := src.stream, len(batch)
	if src.next > now {
		return batch
	}
	src.group.mu.Lock()
	defer src.group.mu.Unlock()
	var places [maxBatch]**session
	for n := 0; src.next <= now && n < maxBatch; n++ {
		place := src.group.pick(src.Rand)
		a := arrival{stream: s, due: src.next}
		if s.WorkingSet == 0 {
			a.item = s.distribution.Draw(src.Rand)
		} else {
			a.item = src.IntN(s.workingItems())
		}
		a.variant = s.Shared+s.Stale > 0 && src.Float64() < s.Shared+s.Stale
		if src.advance(); place != nil {
			prefetch.Object(place)
			places[len(batch)-first] = place
			batch = append(batch, a)
		}
	}
	for i, place := range places[:len(batch)-first] {
		batch[first+i].session = *place
		(*place).prefetchHead()
	}
	if src.hits != nil {
		batch = batch[:first+len(src.hits.deferHits(batch[first:], now))]
	}
	if s.WorkingSet > 0 {
		s.findWorkingItems(batch[first:])
	}
	for _, a := range batch[first:] {
		a.session.busy.Add(1)
	}
	return batch
}

// perform does an operation and times it.
func (sh *Shard) perform(a arrival) {
	s := a.session
	defer s.busy.Done()
	t := timing{op: a.stream.Op, due: a.due, began: history.Now()}
	ctx := s.ctx
	if s.group.Herd {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, a.due.Add(herdPatience).Sub(t.began))
		defer cancel()
	}
	switch name := a.target(); t.op {
	case workload.Read, workload.List, workload.Leader:
		if !a.stream.Watch {
			s.noteCached(name.path)
		}
		_, t.err = s.read(ctx, name)
	case workload.Fetch:
		_, t.err = s.fetch(ctx, name)
	case workload.Write, workload.CAS, workload.Delete:
		var change history.Change
		change, t.err = s.alter(ctx, a.stream, a.item)
		t.path, t.revision = name.path, change.Revision
	case workload.Lock:
		t.err = s.tryLock(ctx, a.stream, a.item, a.variant)
	case workload.Check:
		issued, ok := sh.grantBoard.sequencer(name.path, a.variant)
		if !ok {
			return // the news of its first grant is still on its way
		}
		_, t.err = s.check(ctx, issued.Grant, issued.Sequencer)
	}
	t.failureExpected = t.err != nil && (s.failureExpected() || errors.Is(ctx.Err(), context.DeadlineExceeded))
	s.record(t)
}

// herdPatience is how long a herd's callers wait. Without a limit it would go on long after its time.
const herdPatience = time.Second

// record notes that one of the session's operations has just ended.
func (s *session) record(t timing) {
	if s.group.Herd {
		// Under another name it is neither a change nor a read, and a herd is meant to fall behind.
		t.op = "herd_" + t.op
		t.began = history.Never
	}
	s.meter.record(t)
}

func (s *session) alter(ctx context.Context, stream *stream, item int) (history.Change, error) {
	change := history.Change{Path: stream.paths.at(item)}
	if stream.Op == workload.Delete {
		return s.delete(ctx, change.Path)
	}
	if stream.Op == workload.CAS {
		f, err := s.get(ctx, stream.target(change.Path), history.Read, s.conn.Peek)
		if err != nil {
			return change, err
		}
		change.Swap, change.Expected = true, f.Version
	}
	size, _ := s.w.File(stream.On, item)
	return s.write(ctx, change, size, "")
}
