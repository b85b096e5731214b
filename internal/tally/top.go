package tally

import (
	"cmp"
	"slices"
)

// topSize is how many names a Top keeps. It misses none that has more than that
// share of the weight.
const topSize = 128

// Top finds the heaviest names in a stream, in constant space. It is Metwally's
// Space-Saving: a new name takes over the lightest place, and its weight. Add
// is a linear search, so feed it from a Sampler.
type Top struct{ places []place }

type place struct {
	name              string
	weight, inherited float64
}

// A Share is a name, with no more weight than it has really had.
type Share struct {
	Name   string
	Weight float64
}

// Add gives a name more weight.
func (t *Top) Add(name string, weight float64) {
	lightest := 0
	for i := range t.places {
		if t.places[i].name == name {
			t.places[i].weight += weight
			return
		}
		if t.places[i].weight < t.places[lightest].weight {
			lightest = i
		}
	}
	if len(t.places) < topSize {
		t.places = append(t.places, place{name, weight, 0})
		return
	}
	old := t.places[lightest].weight
	t.places[lightest] = place{name, old + weight, old}
}

// Fade multiplies every weight by a factor, so that the past counts for less.
func (t *Top) Fade(factor float64) {
	for i := range t.places {
		t.places[i].weight *= factor
		t.places[i].inherited *= factor
	}
}

// Heaviest returns up to n names, the heaviest first. It leaves out those that
// inherited most of their weight, which are only passing through.
func (t *Top) Heaviest(n int) (shares []Share) {
	for _, p := range t.places {
		if own := p.weight - p.inherited; own > p.inherited {
			shares = append(shares, Share{p.name, own})
		}
	}
	slices.SortStableFunc(shares, func(a, b Share) int { return cmp.Compare(b.Weight, a.Weight) })
	return shares[:min(n, len(shares))]
}
