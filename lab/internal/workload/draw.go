package workload

import (
	"math"
	"math/rand/v2"
	"sort"

	"github.com/cespare/xxhash/v2"
)

// Rand returns a generator that depends only on the seed, the purpose and the
// numbers, so that every process draws the same for the same question.
func (w *Workload) Rand(purpose string, numbers ...int) *rand.Rand {
	key := xxhash.Sum64String(purpose)
	for _, n := range numbers {
		key = rand.NewPCG(key, uint64(n)).Uint64()
	}
	return rand.New(rand.NewPCG(uint64(w.Seed), key))
}

// File returns the size of every value of one file of a fileset, and whether
// the file exists at the start.
func (w *Workload) File(fileset string, item int) (size int, exists bool) {
	f, r := w.Filesets[fileset], w.Rand("file "+fileset, item)
	return f.Size.Draw(r), r.Float64() >= f.Absent
}

const guideSteps = 1 << 16

// A Distribution picks items as a stream's zipf and offset say.
type Distribution struct {
	items, offset int
	cumulative    []float64 // of the weights by rank; nil if they are all equal
	// guide has the rank at each of guideSteps even steps of the total weight. A search of all ten million would miss the cache a dozen times.
	guide []int
}

// Distribution returns the distribution of a stream.
func (w *Workload) Distribution(s *Stream) *Distribution {
	return NewDistribution(w.Items(s), s.Zipf, s.Offset)
}

// NewDistribution returns a distribution over the given number of items.
func NewDistribution(items int, zipf float64, offset int) *Distribution {
	l := &Distribution{items: items, offset: offset}
	if zipf > 0 {
		// The standard library's Zipf cannot do exponents of 1 or less.
		l.cumulative = make([]float64, l.items)
		sum := 0.0
		for k := range l.cumulative {
			sum += math.Pow(float64(k+1), -zipf)
			l.cumulative[k] = sum
		}
		steps := min(items, guideSteps)
		for step := range steps {
			l.guide = append(l.guide, sort.SearchFloat64s(l.cumulative, sum*float64(step)/float64(steps)))
		}
	}
	return l
}

// Draw picks one item.
func (l *Distribution) Draw(r *rand.Rand) int { return l.item(l.rank(r, 0)) }

// Distinct picks n different items, or all if there are no more than n.
func (l *Distribution) Distinct(r *rand.Rand, n int) []int {
	items := make([]int, 0, min(n, l.items))
	taken := make(map[int]bool, cap(items))
	// Leaving out the ranks before the first free one changes no odds, and
	// keeps a steep distribution from drawing its hottest items for ever.
	for free := 0; len(items) < cap(items); {
		if rank := l.rank(r, free); !taken[rank] {
			taken[rank] = true
			items = append(items, l.item(rank))
		}
		for taken[free] {
			free++
		}
	}
	return items
}

// rank draws a rank of least or more, counting from 0.
func (l *Distribution) rank(r *rand.Rand, least int) int {
	if l.cumulative == nil {
		return least + r.IntN(l.items-least)
	}
	low := 0.0
	if least > 0 {
		low = l.cumulative[least-1]
	}
	point := low + r.Float64()*(l.cumulative[l.items-1]-low)
	return min(max(l.rankAt(point), least), l.items-1)
}

// rankAt returns the first rank whose cumulative weight is at least point. It looks a step to either side, for the rounding.
func (l *Distribution) rankAt(point float64) int {
	step := int(point / l.cumulative[l.items-1] * float64(len(l.guide)))
	from, to := l.guide[max(step-1, 0)], l.items
	if step+2 < len(l.guide) {
		to = l.guide[step+2]
	}
	return from + sort.SearchFloat64s(l.cumulative[from:to], point)
}

func (l *Distribution) item(rank int) int { return (rank + l.offset) % l.items }
