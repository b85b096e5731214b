package stats

import (
	"cmp"
	"slices"
)

// topSize is how many names a Top keeps. It misses none that has more than that
// share of the weight.
const topSize = 128

// Top finds the heaviest names in a stream, in constant space. It is Metwally's
// Space-Saving: a new name takes over the lightest counter, and its weight. Add
// is a linear search, so feed it from a Sampler.
type Top struct{ counters []counter }

type counter struct {
	name              string
	weight, inherited float64
}

// An Entry is a name, with no more weight than it has really had.
type Entry struct {
	Name   string
	Weight float64
}

// Add gives a name more weight.
func (t *Top) Add(name string, weight float64) {
	lightest := 0
	for i := range t.counters {
		if t.counters[i].name == name {
			t.counters[i].weight += weight
			return
		}
		if t.counters[i].weight < t.counters[lightest].weight {
			lightest = i
		}
	}
	if len(t.counters) < topSize {
		t.counters = append(t.counters, counter{name, weight, 0})
		return
	}
	old := t.counters[lightest].weight
	t.counters[lightest] = counter{name, old + weight, old}
}

// Decay multiplies every weight by a factor, so that the past counts for less.
func (t *Top) Decay(factor float64) {
	for i := range t.counters {
		t.counters[i].weight *= factor
		t.counters[i].inherited *= factor
	}
}

// Heaviest returns up to n names, the heaviest first. It leaves out those that
// inherited most of their weight, which are only passing through.
func (t *Top) Heaviest(n int) (entries []Entry) {
	for _, p := range t.counters {
		if own := p.weight - p.inherited; own > p.inherited {
			entries = append(entries, Entry{p.name, own})
		}
	}
	slices.SortStableFunc(entries, func(a, b Entry) int { return cmp.Compare(b.Weight, a.Weight) })
	return entries[:min(n, len(entries))]
}
