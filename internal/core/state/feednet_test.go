package state

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// readPage has alice's reading take one page, and returns the reading that is to go on.
func (c followedCell) readPage(t *testing.T, read *session.TreeRead) *session.TreeRead {
	t.Helper()
	page, _, refusal := c.Feed(c.alice, read.NextRequest(), 0)
	if refusal != nil {
		return read.Afresh()
	}
	if _, err := read.TakePage([]*pb.FeedPage{page}); err != nil || page.SizeVT() > pb.MaxFeedPage {
		t.Fatalf("a page of %d bytes gave %v", page.SizeVT(), err)
	}
	return read
}

func (c followedCell) readWhole(t *testing.T, read *session.TreeRead) (_ *session.TreeRead, pages int) {
	t.Helper()
	for ; pages == 0 || !read.IsWhole() || read.IsBehind; pages++ {
		read = c.readPage(t, read)
	}
	return read, pages
}

func (c followedCell) checkCurrent(t *testing.T, got *session.TreeRead) {
	t.Helper()
	want, _ := c.readWhole(t, session.NewTreeRead("/d", false))
	sameNodes := maps.EqualFunc(got.Nodes, want.Nodes, func(a, b *session.Node) bool { return *a == *b })
	if !sameNodes || !maps.EqualFunc(got.Unreadable, want.Unreadable, func(_, _ uint64) bool { return true }) {
		t.Fatalf("the tree has %v and lacks %v, want %v and %v", slices.Sorted(maps.Keys(got.Nodes)), got.Unreadable, slices.Sorted(maps.Keys(want.Nodes)), want.Unreadable)
	}
}

func TestNetChangesLeadToTheTreeThatAScanGives(t *testing.T) {
	paths := []string{"/d/f", "/d/a/f", "/d/a/g", "/d/a/b/f", "/d/c/f", "/d/a", "/d/a/b", "/d/c"}
	const files = 5
	wentOn := 0
	for seed := range uint64(200) {
		r, c := rand.New(rand.NewPCG(seed, 0)), newFollowedCell()
		c.do(writing("/d/f", 1))
		read := session.NewTreeRead("/d", false)
		for range 50 {
			for range 1 + r.IntN(10) {
				var ops []*pb.Op
				for range 1 + r.IntN(2) {
					path := paths[r.IntN(len(paths))]
					choices := []*pb.Op{writing(paths[r.IntN(files)], r.IntN(9)), deletion(path), deletion(path), settingReaders(path, []string{"", "team"}[r.IntN(2)])}
					ops = append(ops, choices[r.IntN(len(choices))])
				}
				do(c.State, principals[0], ops...)
			}
			before := read
			if read, _ = c.readWhole(t, read); read == before {
				wentOn++
			}
			c.checkCurrent(t, read)
		}
	}
	if wentOn < 9000 {
		t.Errorf("only %d of 10,000 readings went on from the one before", wentOn)
	}
}

func TestNetChangesCatchUpInFewPages(t *testing.T) {
	for files, mostPages := range map[int]int{4: 1, 15: 3} {
		c := newFollowedCell()
		c.do(writing("/d/f", 1))
		read, _ := c.readWhole(t, session.NewTreeRead("/d", false))
		for i := range 15 {
			c.do(writing("/d/"+string(rune('a'+i%files)), 200<<10+i))
		}
		caughtUp, pages := c.readWhole(t, read)
		if c.checkCurrent(t, caughtUp); caughtUp != read || pages > mostPages {
			t.Errorf("the writes to %d files took %d pages", files, pages)
		}
	}
}

func TestKnownIssueSubtreeThatOutrunsNetPagesIsNeverRead(t *testing.T) {
	c, read := newFollowedCell(), session.NewTreeRead("/d", false)
	knownbug.Expect(t, func() error {
		for range 20 {
			for i := range 10 {
				c.do(writing("/d/"+string(rune('a'+i)), 200<<10))
			}
			if read = c.readPage(t, read); read.IsWhole() {
				return nil
			}
		}
		return errors.New("ten files were not read in 20 pages")
	})
}
