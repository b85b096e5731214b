package stats

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// topSize is how many names a Top keeps. It misses none that has more than that
// share of the weight.
const topSize = 128

// Top finds the heaviest names in a stream, in constant space. It is Metwally's
// Space-Saving: a new name takes over the lightest counter, and its weight. Add
// is a linear search, so feed it from a Sampler.
type Top struct {
	counters []counter
	// These have an item for each counter. They are apart so that a search visits little memory.
	hashes  []uint16
	weights []float64
}

type counter struct {
	name      string
	inherited float64
}

// An Entry is a name, with no more weight than it has really had.
type Entry struct {
	Name   string
	Weight float64
}

// Add gives a name more weight.
func (t *Top) Add(name string, weight float64) {
	hash := uint16(xxhash.Sum64String(name))
	for i, h := range t.hashes {
		if h == hash && t.counters[i].name == name {
			t.weights[i] += weight
			return
		}
	}
	if len(t.counters) < topSize {
		t.counters = append(t.counters, counter{name: name})
		t.hashes = append(t.hashes, hash)
		t.weights = append(t.weights, weight)
		return
	}
	lightest, least := 0, t.weights[0]
	for i, w := range t.weights {
		if w < least {
			lightest, least = i, w
		}
	}
	t.counters[lightest] = counter{name, least}
	t.hashes[lightest] = hash
	t.weights[lightest] += weight
}

// Decay multiplies every weight by a factor, so that the past counts for less.
func (t *Top) Decay(factor float64) {
	for i := range t.counters {
		t.weights[i] *= factor
		t.counters[i].inherited *= factor
	}
}

// Heaviest returns up to n names, the heaviest first. It leaves out those that
// inherited most of their weight, which are only passing through.
func (t *Top) Heaviest(n int) (entries []Entry) {
	for i, p := range t.counters {
		if own := t.weights[i] - p.inherited; own > p.inherited {
			entries = append(entries, Entry{p.name, own})
		}
	}
	slices.SortStableFunc(entries, func(a, b Entry) int { return cmp.Compare(b.Weight, a.Weight) })
	return entries[:min(n, len(entries))]
}
