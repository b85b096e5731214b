package pb

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

func randomListing(dice *rand.Rand) (entries []*DirEntry) {
	for name := 'a'; name < 'm'; name++ {
		if dice.IntN(3) > 0 {
			entries = append(entries, &DirEntry{Name: string(name), Dir: dice.IntN(8) == 0, Ephemeral: dice.IntN(8) == 0})
		}
	}
	return entries
}

func TestEditsInARowGiveTheLastListing(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		a, b, c := randomListing(dice), randomListing(dice), randomListing(dice)
		before := slices.Clone(a)
		got, ok := EditListing(a, slices.Concat(DiffListings(a, b), DiffListings(b, b), DiffListings(b, c)))
		if !ok || !slices.EqualFunc(got, c, func(x, y *DirEntry) bool { return bytes.Equal(Encode(x), Encode(y)) }) {
			t.Fatalf("from %v through %v the edits gave %v, want %v", a, b, got, c)
		}
		if !slices.Equal(a, before) {
			t.Fatal("the edits changed the listing that they were applied to")
		}
	}
}

func TestEditsThatDoNotFitAreRefused(t *testing.T) {
	two := []*DirEntry{{Name: "a"}, {Name: "b"}}
	for _, edits := range [][]*ListingEdit{
		{{At: 3}},
		{{At: 1, Remove: 2}},
		{{At: 1, Remove: 1<<32 - 1}},
		slices.Repeat([]*ListingEdit{{}}, MaxListingEdits+1),
	} {
		if _, ok := EditListing(two, edits); ok {
			t.Errorf("%v was applied to a listing of two", edits)
		}
	}
}
