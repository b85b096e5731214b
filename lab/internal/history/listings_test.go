package history

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
)

// The names are short and alike, so that texts often agree up to the middle of one.
func TestListingsAmendEachOtherToTheNamesThatWereGiven(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	var recorder Recorder
	var given [][]string
	present := map[string]bool{}
	for version := range uint64(20_000) {
		for range r.IntN(3) {
			if name := strconv.FormatInt(r.Int64N(16), 2); present[name] {
				delete(present, name)
			} else {
				present[name] = true
			}
		}
		names := slices.Sorted(maps.Keys(present))
		if len(names) > 0 && r.IntN(5) == 0 {
			names = slices.Insert(names, r.IntN(len(names)+1), strconv.FormatInt(r.Int64N(16), 2))
		}
		given = append(given, names)
		recorder.Listing(Call{}, "/d", version, slices.Values(names))
	}
	clear(present)
	for i, l := range recorder.History().Listings {
		for _, name := range l.Added {
			present[name] = true
		}
		for _, name := range l.Removed {
			delete(present, name)
		}
		got, want := slices.Sorted(maps.Keys(present)), slices.Compact(slices.Sorted(slices.Values(given[i])))
		if !slices.Equal(got, want) || l.Disordered == slices.Equal(given[i], want) {
			t.Fatalf("listing %d is %v, disordered %v; it was given as %v", i, got, l.Disordered, given[i])
		}
	}
}
