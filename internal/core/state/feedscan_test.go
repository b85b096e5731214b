package state

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// scanPages returns the nodes that alice is shown of /d, and where each page ends, if each has so much work left.
func (c followedCell) scanPages(t *testing.T, work int) (nodes, ends []string) {
	for scan := "/d"; scan != ""; {
		p := feedPager{state: &c.View, feed: &pb.Feed{Path: "/d", Scan: scan}, page: &pb.FeedPage{}}
		p.subscriber = subscriber{access: &c.Access, session: c.alice, root: "/d", work: maxFeedWork - work}
		p.addNodes()
		for _, n := range decodeChanges(p.page.Nodes) {
			nodes = append(nodes, n.Path)
		}
		scan = p.page.Next
		if scan != "" && (name.CheckLong(scan) != nil || slices.Contains(ends, scan)) {
			t.Fatalf("after %q a page ends at %q", ends, scan)
		}
		ends = append(ends, scan)
	}
	return nodes, ends
}

func TestScanDoesNotShowWhetherAClosedDirectoryHasDescendants(t *testing.T) {
	var first []string
	for i, hidden := range []string{"/elsewhere", "/d/closed/a", "/d/closed/a/b"} {
		c := newFollowedCell()
		c.do(writing("/d/closed-x/f", pb.FeedPageBytes), writing("/d/closed/gone", 1), deletion("/d/closed/gone"))
		c.do(writing(hidden, 1), settingReaders("/d/closed", "others"))
		_, ends := c.scanPages(t, maxFeedWork)
		if i == 0 {
			first = ends
		}
		if !slices.Equal(ends, first) {
			t.Errorf("with %s her pages end at %q, and without it at %q", hidden, ends, first)
		}
	}
}

func TestScansOfRandomTreesDependOnlyOnWhatMayBeListed(t *testing.T) {
	parts := []string{"a", "a-", "a-b", "a b", "a0", " ", "closed", "closed-", "a.closed"} // some sort between a directory and its descendants
	for seed := range uint64(100) {
		r := rand.New(rand.NewPCG(seed, 0))
		whole, pruned := newFollowedCell(), newFollowedCell()
		for range 60 {
			path := "/d"
			for range 1 + r.IntN(4) {
				path += "/" + parts[r.IntN(len(parts))]
			}
			whole.do(writing(path+"/f", 1))
			above, _, isHidden := strings.Cut(path+"/", "closed/")
			if !isHidden {
				pruned.do(writing(path+"/f", 1))
				continue
			}
			closed := above + "closed"
			whole.do(settingReaders(closed, "others"))
			pruned.do(writing(closed+"/f", 1), deletion(closed+"/f"), settingReaders(closed, "others"))
		}
		want := []string{"/d"}
		judge := subscriber{access: &whole.Access, session: whole.alice, root: "/d"}
		whole.tree.index.walk("", func(path string) bool {
			if strings.HasPrefix(path, "/d/") && judge.sees(path, whole.tree.find(path)) {
				want = append(want, path)
			}
			return true
		})
		for _, work := range []int{1, 10 + r.IntN(100), maxFeedWork} {
			nodes, ends := whole.scanPages(t, work)
			if !slices.Equal(nodes, want) || len(want) < 20 {
				t.Fatalf("seed %d: alice is shown %q, want %q", seed, nodes, want)
			}
			if _, without := pruned.scanPages(t, work); !slices.Equal(ends, without) {
				t.Fatalf("seed %d: her pages end at %q, and without the hidden nodes at %q", seed, ends, without)
			}
		}
	}
}

func TestScanCanEndAtANodeThatIsTooLongToHaveChildren(t *testing.T) {
	stem := "/" + strings.Repeat("x", name.MaxLongPath-5)
	for end, want := range map[string]string{"ab": "ab", "abc": "ac", "abcd": "ac", "a~c": "b", "a.c": "a0", ".~c": "/ ", "/-c": "/0", "aé": "b", "/~c": "0"} {
		if got := strings.TrimPrefix(firstParentFrom(stem+end), stem); got != want {
			t.Errorf("from %q it goes on at %q, want %q", end, got, want)
		}
	}
}
