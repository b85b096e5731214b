package state

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// A followedCell is a listedCell in which alice is of the team.
type followedCell struct {
	*listedCell
	alice *Session
}

func newFollowedCell() followedCell {
	c := newListedCell()
	c.do(writeList("team", "alice\ncarol"))
	alice, _ := do(c.State, &pb.Principal{Name: "alice"})
	return followedCell{c, alice}
}

func writing(path string, size int) *pb.Op {
	return &pb.Op{Kind: pb.Op_WRITE, Path: path, Parents: true, Contents: make([]byte, size)}
}

func settingReaders(path, readers string) *pb.Op {
	return &pb.Op{Kind: pb.Op_SET_ACL, Path: path, Acl: &pb.ACL{Read: readers}}
}

func decodeChanges(encoded []byte) []*pb.FeedChange {
	var all pb.FeedChanges
	if err := all.UnmarshalVT(encoded); err != nil {
		panic(err)
	}
	return all.Changes
}

// told describes what alice is given of /d after a revision.
func (c followedCell) told(since uint64) string {
	page, _, err := c.Feed(c.alice, &pb.Feed{Path: "/d", Since: since}, 0)
	if err != nil {
		return err.Code.String()
	}
	var lines []string
	for _, change := range decodeChanges(page.Changes) {
		lines = append(lines, fmt.Sprint(change.Kind, " ", change.Path, " ", len(change.Contents)))
	}
	return strings.Join(lines, ", ")
}

func TestAFeedShowsOnlyWhatMayBeRead(t *testing.T) {
	for _, test := range []struct {
		ops  []*pb.Op
		want string
	}{
		{[]*pb.Op{writing("/d/f", 2), writing("/dd", 1), writing("/d/f", 3), deletion("/d/f")}, "WRITTEN /d/f 2, WRITTEN /d/f 3, DELETED /d/f 0"},
		{[]*pb.Op{writing("/d/secret", 2), deletion("/d/secret")}, ""},
		{[]*pb.Op{writing("/d/closed/open", 2), deletion("/d/closed/open"), deletion("/d/closed")}, ""},
		{[]*pb.Op{settingReaders("/d/f", pb.Everyone)}, "ACL_SET /d/f 0"},
		{[]*pb.Op{settingReaders("/d/f", ""), writing("/d/f", 2)}, "DELETED /d/f 0"},
		{[]*pb.Op{writing("/d/secret", 2), writing("/d/secret", 3), settingReaders("/d/secret", "team")}, "CREATED /d/secret 3"},
		{[]*pb.Op{writeList("team", "alice\nbob"), writing("/d/f", 2)}, "WRITTEN /d/f 2"},
		{[]*pb.Op{writing("/d/secret", 1000), settingReaders("/d/secret", "team")}, "MISSED"},
		{[]*pb.Op{writing("/d/f", 2), settingReaders("/d/f", "")}, "MISSED"},
		{[]*pb.Op{settingReaders("/d/closed", "team")}, "MISSED"},
		{[]*pb.Op{writeList("crew", "")}, "MISSED"},
		{[]*pb.Op{writing("/d/secret", 2), writeList("others", "alice")}, "MISSED"},
		{[]*pb.Op{writing("/d/f", 2), writeList("team", "carol")}, "PERMISSION"},
	} {
		c := newFollowedCell()
		since := c.do(writeList("crew", "alice"), writing("/d/f", 1), writing("/d/secret", 1), writing("/d/closed/open", 1),
			settingReaders("/d/secret", "others"), settingReaders("/d/closed", "others"))
		page, _, _ := c.Feed(c.alice, &pb.Feed{Path: "/d", Scan: "/d"}, 0)
		if nodes := decodeChanges(page.Nodes); len(nodes) != 2 || nodes[1].Path != "/d/f" {
			t.Fatalf("alice is shown %v", nodes)
		}
		for _, op := range test.ops {
			c.do(op)
		}
		if got := c.told(since); got != test.want {
			t.Errorf("after %v alice is told %q, want %q", test.ops, got, test.want)
		}
	}
}

func TestAFeedGoesByADirectorysLatestACL(t *testing.T) {
	c := newFollowedCell()
	c.do(writing("/d/e/f", 1))
	for _, step := range [][2]string{{"others", ""}, {"team", "WRITTEN /d/e/f 2"}} {
		since := c.do(settingReaders("/d/e", step[0]))
		if c.do(writing("/d/e/f", 2)); c.told(since) != step[1] {
			t.Errorf("with /d/e for %s, alice is told %q", step[0], c.told(since))
		}
	}
}

func TestAFeedGoesOnOnlyFromWhatTheRecordReaches(t *testing.T) {
	c := newFollowedCell()
	first := c.Revision()
	var revisions []uint64
	for range 100 {
		revisions = append(revisions, c.do(writing("/d/a", 50<<10), writing("/d/b", 50<<10)))
	}
	if c.feed.bytes > minFeedBytes {
		t.Errorf("the record has %d bytes", c.feed.bytes)
	}
	skipped := c.Revision() + 5
	c.Apply(0, &pb.Batch{Version: SkipVersion, SkipTo: skipped + 5})
	for _, since := range []uint64{first, c.feed.floor - 1, skipped, c.Revision() + 1} {
		if got := c.told(since); got != "MISSED" {
			t.Fatalf("after revision %d alice is told %q", since, got)
		}
	}
	var got, want []uint64
	for _, revision := range revisions[slices.Index(revisions, c.feed.floor)+1:] {
		want = append(want, revision, revision)
	}
	for since := c.feed.floor; since < c.Revision(); {
		page, _, _ := c.Feed(c.alice, &pb.Feed{Path: "/d", Since: since, Scan: "/d"}, 0)
		for _, change := range decodeChanges(page.Changes) {
			got = append(got, change.Revision)
		}
		since = page.Through
		if len(got)%2 != 0 || len(page.Changes) > pb.FeedPageBytes {
			t.Fatalf("a page of %d bytes ends after %d changes", len(page.Changes), len(got))
		}
		if page.More != (since < c.Revision()) {
			t.Fatalf("a page through %d of %d says of more: %v", since, c.Revision(), page.More)
		}
		if page.More && len(page.Nodes) > 0 {
			t.Fatal("a page has nodes that are newer than its changes")
		}
	}
	if !slices.Equal(got, want) || c.Damage() != nil {
		t.Errorf("alice is given %v, want %v; damage: %v", got, want, c.Damage())
	}
}

func TestALoadedStateHasNoEarlierChanges(t *testing.T) {
	p := newRandomDriver(1)
	p.applyRandom(200)
	p.save()
	s := p.reload(t)
	loaded := s.Revision()
	admin, _ := do(s, &pb.Principal{Name: "root", Role: pb.Principal_ADMIN})
	for since, want := range map[uint64]pb.Code{loaded - 1: pb.Code_MISSED, loaded: pb.Code_UNSPECIFIED} {
		if _, _, err := s.Feed(admin, &pb.Feed{Path: "/", Since: since}, 0); err.GetCode() != want {
			t.Errorf("loaded at %d, a feed from %d gets %v", loaded, since, err)
		}
	}
}

func TestAScanHasEachNodeOfTheSubtreeOnce(t *testing.T) {
	c := newListedCell()
	for _, dir := range []string{"/c", "/d", "/d-x", "/d/e", "/d/e.x", "/d/e/f", "/d0"} {
		for i := range 5 {
			c.do(writing(fmt.Sprint(dir, "/", i), pb.FeedPageBytes/2))
		}
	}
	for _, root := range []string{"/", "/d", "/d/e", "/d/e/f", "/d/1", "/absent"} {
		var got, want []string
		for path := range c.tree.copies() {
			if name.IsWithin(path, root) {
				want = append(want, path)
			}
		}
		for scan := root; scan != ""; {
			page, _, _ := c.Feed(c.Session(c.token), &pb.Feed{Path: root, Scan: scan}, 0)
			for _, n := range decodeChanges(page.Nodes) {
				got = append(got, n.Path)
			}
			scan = page.Next
		}
		slices.Sort(got)
		if slices.Sort(want); !slices.Equal(got, want) {
			t.Errorf("%s has %v, want %v", root, got, want)
		}
	}
}

func TestAScanNamesNothingInADirectoryThatMayNotBeListed(t *testing.T) {
	c := newFollowedCell()
	want := []string{"/d"}
	for _, dir := range []string{"/d/a", "/d/closed-x", "/d/closed0"} { // before, between and after the hidden stretches
		c.do(writing(dir+"/f", pb.FeedPageBytes))
		want = append(want, dir, dir+"/f")
	}
	since := c.do(writing("/d/closed/secret", 1), writing("/d/closed/secrets/secret", 1), settingReaders("/d/closed", "others"))
	var got []string
	for scan := "/d"; scan != ""; {
		page, _, _ := c.Feed(c.alice, &pb.Feed{Path: "/d", Scan: scan}, 0)
		for _, n := range decodeChanges(page.Nodes) {
			got = append(got, n.Path)
		}
		if scan = page.Next; strings.Contains(scan, "secret") {
			t.Errorf("alice is told to go on from %s", scan)
		}
	}
	if slices.Sort(got); !slices.Equal(got, want) {
		t.Errorf("alice is shown %v, want %v", got, want)
	}

	c.do(writing("/d/a/f", pb.FeedPageBytes)) // this change leaves a page no room for nodes
	next := func(scan string) string {
		page, _, _ := c.Feed(c.alice, &pb.Feed{Path: "/d", Since: since, Scan: scan}, 0)
		return page.Next
	}
	for _, dir := range []string{"/d/closed", "/d/closed/secrets"} {
		if before, after := next(dir+"/a"), next(dir+"/z"); before != after {
			t.Errorf("alice can search %s: she is sent on to %s, or to %s", dir, before, after)
		}
	}
}

func TestAnAlteredRecordIsNotFed(t *testing.T) {
	c := newFollowedCell()
	since := c.Revision()
	c.do(writing("/d/f", 10))
	data := c.feed.blocks[len(c.feed.blocks)-1].data
	data[len(data)-1]++
	if got := c.told(since); strings.Contains(got, "/d/f") || c.Damage() == nil {
		t.Errorf("alice is told %q; damage: %v", got, c.Damage())
	}
}
