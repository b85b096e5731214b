package sim

import (
	"math/rand/v2"
	"time"
)

// maxEvents is many times what any run needs.
const maxEvents = 5_000_000

// A schedule is true time, and all that is yet to happen.
type schedule struct {
	now         time.Duration
	events      []event // a binary heap; container/heap would allocate for each
	scheduled   uint64
	fingerprint uint64 // of the events so far
}

type event struct {
	at    time.Duration
	order uint64 // breaks ties: first come, first served
	do    func()
}

func (e *event) before(o *event) bool { return e.at < o.at || e.at == o.at && e.order < o.order }

func (s *schedule) after(d time.Duration, do func()) {
	s.scheduled++
	s.events = append(s.events, event{s.now + max(d, 0), s.scheduled, do})
	for i := len(s.events) - 1; i > 0 && s.events[i].before(&s.events[(i-1)/2]); i = (i - 1) / 2 {
		s.events[i], s.events[(i-1)/2] = s.events[(i-1)/2], s.events[i]
	}
}

func (s *schedule) pop() event {
	first, last := s.events[0], len(s.events)-1
	s.events[0], s.events[last] = s.events[last], event{}
	s.events = s.events[:last]
	for i, child := 0, 1; child < last; i, child = child, 2*child+1 {
		if child+1 < last && s.events[child+1].before(&s.events[child]) {
			child++
		}
		if s.events[i].before(&s.events[child]) {
			break
		}
		s.events[i], s.events[child] = s.events[child], s.events[i]
	}
	return first
}

// pass lets d go by.
func (s *schedule) pass(d time.Duration) {
	const prime = 1099511628211 // FNV's
	end := s.now + d
	for len(s.events) > 0 && s.events[0].at <= end {
		if s.scheduled > maxEvents {
			panic("sim: events come without end: something is spinning")
		}
		e := s.pop()
		s.now, s.fingerprint = e.at, (s.fingerprint^uint64(e.at)^e.order<<40)*prime
		e.do()
	}
	s.now = end
}

// An rng is the one source of chance.
type rng struct{ rand *rand.Rand }

func (d rng) chance(p float64) bool { return p > 0 && d.rand.Float64() < p }

func (d rng) upTo(limit time.Duration) time.Duration {
	return time.Duration(d.rand.Int64N(int64(limit) + 1))
}

// about returns a time between half of t and one and a half times t.
func (d rng) about(t time.Duration) time.Duration { return t/2 + d.upTo(t) }

func pick[T any](d rng, from ...T) T { return from[d.rand.IntN(len(from))] }

// mix draws n times from all, so that some are left out and some are favoured.
// A run that had a little of everything would seldom have enough of anything.
func mix[T any](d rng, n int, all []T) []T {
	drawn := make([]T, n)
	for i := range drawn {
		drawn[i] = pick(d, all...)
	}
	return drawn
}
