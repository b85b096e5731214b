package driver

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/workload"
)

// A stalledSink begins nothing while its dispatcher is awake.
type stalledSink struct {
	due        []history.Time
	held, most int
}

func (s *stalledSink) submit(arrivals []arrival) {
	for _, a := range arrivals {
		s.due = append(s.due, a.due)
	}
	s.held += len(arrivals)
	s.most = max(s.most, s.held)
}

func (s *stalledSink) holding() int { return s.held }

func TestADriverThatIsBehindOffersEverythingAsItWasDue(t *testing.T) {
	until := history.Now()
	newSource := func() source {
		p := newPoisson(rand.New(rand.NewPCG(1, 1)), 3*maxHeld, until.Add(-time.Second), until)
		return source{poisson: p, group: &group{live: []*session{{}}}, stream: &stream{Stream: &workload.Stream{}, distribution: workload.NewDistribution(1, 0, 0)}}
	}
	var punctual, to stalledSink
	for src := newSource(); src.next != history.Never; {
		punctual.submit(src.draw(nil, src.next))
	}
	dispatch(t.Context(), func(time.Duration) { to.held = 0 }, &lane{sources: []source{newSource()}, sink: &to, room: maxHeld})
	if !slices.Equal(to.due, punctual.due) {
		t.Errorf("it offered %d of %d, or not with the times when they were due", len(to.due), len(punctual.due))
	}
	if to.most < maxHeld || to.most >= maxHeld+maxBatch {
		t.Errorf("the sink held up to %d, though it is full at %d", to.most, maxHeld)
	}
}
