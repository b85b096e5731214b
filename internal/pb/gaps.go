package pb

import "slices"

// MaxGaps is how many gaps a cell remembers. Each master leaves one, and every heartbeat to a proxy has them all.
const MaxGaps = 32

// Gaps are the runs of revisions that a cell has skipped, encoded as History says. They are never changed in place.
type Gaps []uint64

// End returns the last revision of the last gap, or zero.
func (g Gaps) End() (end uint64) {
	for _, length := range g {
		end += length
	}
	return end
}

// With adds the gap of the revisions above after, up to and including through. It must follow the others.
func (g Gaps) With(after, through uint64) Gaps {
	next := g.WithPlanned(after, through)
	if len(next) > 2*MaxGaps { // the oldest now passes for issued
		next[2] += next[0] + next[1]
		return next[2:]
	}
	return next
}

// WithPlanned is With for a gap that is not to be remembered, and so takes no other's place.
func (g Gaps) WithPlanned(after, through uint64) Gaps {
	if after < g.End() || through <= after {
		panic("pb: a gap is empty or out of order")
	}
	return slices.Concat(g, Gaps{after - g.End(), through - after})
}

// Has reports whether a revision is in one of the gaps.
func (g Gaps) Has(revision uint64) bool {
	var end uint64
	for i, length := range g {
		if end += length; revision <= end {
			return i%2 == 1
		}
	}
	return false
}
