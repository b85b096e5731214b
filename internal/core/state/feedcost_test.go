package state

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

func TestAFeedPaysNothingForChangesElsewhere(t *testing.T) {
	workBeside := func(others int) int {
		c := newFollowedCell()
		since := c.do(writing("/d/quiet/f", 1))
		for range 3 {
			c.do(writing("/d/quiet/f", 1))
			for i := range others {
				c.do(writing(fmt.Sprint("/d/busy/", i), 100))
			}
		}
		page, work, err := c.Feed(c.alice, &pb.Feed{Path: "/d/quiet", Since: since}, 0)
		if err != nil || page.More || len(decodeChanges(page.Changes)) != 3 {
			t.Fatalf("the page is %v, and the error %v", page, err)
		}
		return work
	}
	if alone, beside := workBeside(0), workBeside(2000); beside != alone {
		t.Errorf("three changes cost %d, and %d in a busy cell", alone, beside)
	}
}

func TestASubtreesFeedIsPartOfTheWholeTrees(t *testing.T) {
	c := newListedCell()
	random := rand.New(rand.NewPCG(1, 2))
	randomPath := func() (path string) {
		for range 1 + random.IntN(4) {
			path += fmt.Sprint("/", random.IntN(5))
		}
		return path
	}
	for range 4000 { // blocks are used again
		c.do(writing(randomPath()+"/f", random.IntN(2000)), writing(randomPath()+"/g", 1))
	}
	changes := func(root, within string) (told []string) {
		for since := c.feed.floor; since < c.Revision(); {
			page, _, err := c.Feed(c.Session(c.token), &pb.Feed{Path: root, Since: since}, 0)
			if err != nil {
				t.Fatal(err)
			}
			for _, change := range decodeChanges(page.Changes) {
				if name.IsWithin(change.Path, within) {
					told = append(told, fmt.Sprint(change.Revision, change.Path))
				}
			}
			since = page.Through
		}
		return told
	}
	for _, root := range []string{"/0", "/1/f", "/2/3", "/4/4/4", "/3/2/g"} {
		if got, want := changes(root, root), changes(name.Root, root); len(want) == 0 || !slices.Equal(got, want) {
			t.Errorf("%s has %d changes, want %d", root, len(got), len(want))
		}
	}
}

func TestAnAlteredIndexHidesNoChange(t *testing.T) {
	for bit := range 2 * 64 {
		c := newFollowedCell()
		since := c.Revision()
		c.do(writing("/d/f", 10))
		index := &c.feed.blocks[len(c.feed.blocks)-1].index
		word := index.head(c.tree.subtreeID("/d"), &c.corruption)
		if bit >= 64 {
			word = &index.postings[word.posting()-1]
		}
		*word ^= 1 << (bit % 64)
		if got := c.told(since); got != pb.ErrAltered.Code.String() {
			t.Fatalf("with bit %d altered, alice is told %q", bit, got)
		}
	}
}
