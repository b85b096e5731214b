package stats

import (
	"math"
	"math/rand/v2"
)

// samplesPerStride is how many samples make a Sampler twice as sparing.
const samplesPerStride = 256

// A Sampler picks events at random: every one while they are rare, and a few
// hundred between two calls of Relax however many there are. A sudden
// flood thins the sample at once, since that is when time is scarcest.
//
// The zero value is ready, and always picks alike.
type Sampler struct {
	// Peers is how many others feed the same summary. Together they then take as many samples as one would.
	Peers int

	skip     int // events to pass over before the next sample
	halvings int // of the chance that an event is picked
	taken    int // at that chance
	random   *rand.Rand
}

// Skip takes an event, and reports whether to ignore it. If not, call Take.
func (s *Sampler) Skip() bool {
	s.skip--
	return s.skip >= 0
}

// Take returns how many events the one just picked stands for.
func (s *Sampler) Take() (weight float64) {
	weight = math.Ldexp(1, s.halvings)
	if s.taken++; s.taken*(1+s.Peers) >= samplesPerStride {
		s.taken = 0
		s.halvings++
	}
	s.draw()
	return weight
}

// Relax doubles the chance that an event is picked. Call it at a steady pace.
func (s *Sampler) Relax() {
	s.halvings, s.taken = max(s.halvings-1, 0), 0
	s.draw()
}

// draw picks a geometric gap. It has no memory, so drawing again biases nothing,
// and no rhythm in the traffic can hide from it.
func (s *Sampler) draw() {
	if s.random == nil {
		s.random = rand.New(rand.NewPCG(1, 1))
	}
	s.skip = int(s.random.ExpFloat64() / -math.Log1p(-math.Ldexp(1, -s.halvings)))
}
