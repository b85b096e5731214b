package workload

import (
	"math/rand/v2"
	"sort"
	"testing"
)

func TestTheGuideChangesNoDraw(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for _, items := range []int{1, 2, 100, 3 * guideSteps} {
		for _, zipf := range []float64{0.3, 1.1, 30} {
			l := NewDistribution(items, zipf, 0)
			for range 2000 {
				for _, point := range []float64{r.Float64() * l.cumulative[items-1], l.cumulative[r.IntN(items)]} {
					if got, want := l.rankAt(point), sort.SearchFloat64s(l.cumulative, point); got != want {
						t.Fatalf("%d items with zipf %v: rank %d at %v, want %d", items, zipf, got, point, want)
					}
				}
			}
		}
	}
}
