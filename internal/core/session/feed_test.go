package session_test

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/pb"
)

// pageOf has a write at each revision that it spans.
func pageOf(since, through uint64) *pb.FeedPage {
	page := &pb.FeedPage{Since: since, Through: through}
	for revision := since + 1; revision <= through; revision++ {
		write := &pb.FeedChange{Revision: revision, Kind: pb.FeedChange_WRITTEN, Path: "/f", Stat: &pb.Stat{Generation: revision, Size: 1}, Contents: []byte("w")}
		page.Changes = write.AppendTo(page.Changes)
	}
	return page
}

func (c *client) feed(t *testing.T, pages ...*pb.FeedPage) {
	r := c.onlyRequest(t)
	for _, page := range pages {
		page.Checksum += page.ComputeChecksum(r.Feed)
	}
	c.Receive(c.now, &pb.ServerFrame{Replies: []*pb.Reply{pb.FeedReply(pages...).For(r.Id)}})
}

func TestAFeedTakesOnlySoundPagesThatJoinUp(t *testing.T) {
	c, f := open(0), &session.Feed{Path: "/", Revision: 11}
	var got []uint64
	var failure error
	next := func(pages ...*pb.FeedPage) {
		c.NextChanges(c.now, f, true, func(page session.Page, err error) {
			changes := page.Changes
			for _, change := range changes {
				got = append(got, change.Revision)
			}
			failure = err
		})
		c.feed(t, pages...)
	}
	next(pageOf(9, 13), pageOf(12, 14))
	if next(pageOf(14, 15), pageOf(16, 17)); failure == nil {
		t.Error("a gap was passed over")
	}
	altered := pageOf(14, 15)
	altered.Checksum = 1
	next(altered)
	if !slices.Equal(got, []uint64{12, 13, 14}) || f.Revision != 14 {
		t.Errorf("it gave %v, and is at %d", got, f.Revision)
	}
}

func TestATreeTakesNoContentsOfAnotherGeneration(t *testing.T) {
	c, read := open(0), session.NewTreeRead("/f", false)
	next := func(page *pb.FeedPage) {
		c.NextPage(c.now, read, func([]string, error) {})
		c.feed(t, page)
	}
	spilled := &pb.FeedChange{Path: "/f", Stat: &pb.Stat{Generation: 10, Size: 1}}
	next(&pb.FeedPage{Since: 10, Through: 10, Nodes: spilled.AppendTo(nil)})
	c.Fill(c.now, read, "/f", func(error) {})
	c.answer(&pb.Reply{Answer: &pb.Answer{Version: 11, Stat: &pb.Stat{Generation: 11}, Contents: []byte("w")}})
	if read.IsWhole() {
		t.Fatal("a tree of revision 10 has what was written at 11")
	}
	if next(pageOf(10, 11)); !read.IsWhole() || read.Nodes["/f"].Data != "w" {
		t.Errorf("it has %+v", read)
	}
	if read.Advance(session.Page{Changes: []*pb.FeedChange{{Revision: 9, Kind: pb.FeedChange_DELETED, Path: "/f"}}}, 9); len(read.Nodes) != 1 || read.Revision != 11 {
		t.Errorf("a late reply took it back to %+v", read)
	}
}

func TestATreeOfSharedPagesIsNoOlderThanItsOwnFirst(t *testing.T) {
	c, read := open(0), session.NewTreeRead("/", false)
	node := func(path string) []byte { return (&pb.FeedChange{Path: path, Stat: &pb.Stat{}}).AppendTo(nil) }
	for _, page := range []*pb.FeedPage{
		{Since: 12, Through: 12, Nodes: node("/own"), Next: "/z"},
		{Since: 10, Through: 10, Nodes: node("/a"), Next: "/z"},
		{Since: 10, Through: 11, Nodes: node("/z")},
		pageOf(11, 12),
	} {
		if read.IsWhole() {
			t.Fatalf("it is whole at revision %d", read.Revision)
		}
		c.NextPage(c.now, read, func([]string, error) {})
		c.feed(t, page)
	}
	if paths := slices.Sorted(maps.Keys(read.Nodes)); !read.IsWhole() || !slices.Equal(paths, []string{"/a", "/f", "/z"}) {
		t.Errorf("it has %v at revision %d", paths, read.Revision)
	}
}

func TestNoTreeIsReadInJeopardy(t *testing.T) {
	c, tree := open(0), session.NewTreeRead("/", false)
	isAnswered := false
	c.NextPage(c.now, tree, func([]string, error) { isAnswered = true })
	c.now = askedAt.Add(sessionLease)
	if c.feed(t, pageOf(10, 10)); isAnswered {
		t.Fatal("the reading ended in jeopardy")
	}
	c.renew()
	c.now = c.now.Add(time.Second)
	c.Tick(c.now)
	if c.feed(t, pageOf(10, 10)); !isAnswered || !tree.IsWhole() {
		t.Error("the reading did not end with the jeopardy")
	}
}

func TestOnlyAFollowerOfTheHistoryWaitsOutJeopardy(t *testing.T) {
	c := open(0)
	errs := map[bool]error{}
	for _, follows := range []bool{false, true} {
		c.AskHistory(c.now, &pb.Request{History: &pb.HistoryQuery{Path: "/"}}, follows, func(_ *pb.Reply, err error) { errs[follows] = err })
	}
	c.now = askedAt.Add(sessionLease)
	c.Tick(c.now)
	if _, hasEnded := errs[true]; hasEnded || !errors.Is(errs[false], session.ErrJeopardy) {
		t.Errorf("they ended with %v", errs)
	}
}
