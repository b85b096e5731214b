package session

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
)

func TestCacheFindsAndCountsItsEntries(t *testing.T) {
	for _, names := range []int{3, 12, 200} {
		r := rand.New(rand.NewPCG(1, 1))
		c, want := newCache(1<<30, r), map[string]*entry{}
		for range 20_000 {
			name := strconv.Itoa(r.IntN(names))
			switch e, action := want[name], r.IntN(100); {
			case c.byName.get(name) != e:
				t.Fatalf("under %s it has %v, not %v", name, c.byName.get(name), e)
			case e == nil:
				want[name] = c.add(name, 1)
			case action < 10 && e.unwatchedIndex >= 0:
				c.removeUnwatched(e)
			case action < 30 && e.unwatchedIndex < 0:
				c.addUnwatched(e)
			case action < 30:
				c.drop(e, 1)
				delete(want, name)
			case action < 80:
				c.keep(e, &Answer{}, c.generation(e), 1)
			case action < 99:
				c.invalidate(e)
			default:
				c.invalidateAll()
			}
			valid, areWatchedValid := 0, true
			for _, e := range c.all {
				if c.valid(e) {
					valid++
				} else if !slices.Contains(c.unwatched, e) {
					areWatchedValid = false
				}
			}
			if c.areWatchedValid() != areWatchedValid {
				t.Fatalf("areWatchedValid is %v", !areWatchedValid)
			}
			if c.validEntries != valid || c.byName.len != len(want) {
				t.Fatalf("it counts %d valid of %d, not %d of %d", c.validEntries, c.byName.len, valid, len(want))
			}
		}
	}
}
