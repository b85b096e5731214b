package stress

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestAnOffererThatIsLateOffersAllThatWasDue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		begin := time.Now()
		offered := func() []time.Time {
			return slices.Collect(arrivals(t.Context(), rand.New(rand.NewPCG(1, 1)), 100, begin, begin.Add(time.Second)))
		}
		punctual := offered()
		time.Sleep(time.Minute)
		if late := offered(); len(late) == 0 || !slices.EqualFunc(late, punctual, time.Time.Equal) {
			t.Errorf("it offered %d of %d, or not with the times when they were due", len(late), len(punctual))
		}
	})
}
