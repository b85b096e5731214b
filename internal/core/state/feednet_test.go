package state

import (
	"errors"
	"fmt"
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

// Each new subtree takes more than a page, and sorts before, among or after what has been read.
func TestAReadingOutlastsSubtreesThatKeepComingIntoView(t *testing.T) {
	ways := map[string]func(c followedCell, root string, files []*pb.Op){
		"imported": func(c followedCell, root string, files []*pb.Op) {
			ops := slices.Concat([]*pb.Op{staging(opAt(pb.Op_MKDIR, root))}, files)
			c.importing(t, ops...)
			c.importing(t, opAt(pb.Op_PUBLISH, root))
		},
		"opened": func(c followedCell, root string, files []*pb.Op) {
			c.do(opAt(pb.Op_MKDIR, root), settingReaders(root, ""))
			for _, file := range files {
				c.do(file, settingReaders(file.Path, "team"))
			}
			c.do(settingReaders(root, "team"))
		},
	}
	for way, bring := range ways {
		c, read := newFollowedCell(), session.NewTreeRead("/d", false)
		for i := range 20 {
			c.do(writing(fmt.Sprintf("/d/m%d/f", i), 130<<10))
		}
		for pages := 0; !read.IsWhole(); pages++ {
			if pages == 100 {
				t.Fatalf("%s: it has %d nodes after %d pages", way, len(read.Nodes), pages)
			}
			if root := fmt.Sprint("/d/", []string{"a", "m1/a", "m1-", "z"}[pages/4%4], pages); pages%4 == 0 {
				bring(c, root, []*pb.Op{writing(root+"/a", 130<<10), writing(root+"/b", 130<<10), writing(root+"/c", 1)})
			}
			read = c.readPage(t, read)
		}
		c.checkCurrent(t, read)
	}
}

func (c followedCell) importing(t *testing.T, ops ...*pb.Op) {
	t.Helper()
	for _, op := range ops {
		op.Parents = false
	}
	c.request++
	command := &pb.Command{Session: c.token, Request: c.request, Change: &pb.Change{Txn: &pb.Txn{ImportNumber: 1, Ops: ops}}}
	command.Invalidated = c.Touches(command)
	if err := c.Apply(0, &pb.Batch{Commands: []*pb.Command{command}})[0].Reply.Error; err != nil {
		t.Fatal(err)
	}
}
