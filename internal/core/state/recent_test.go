package state

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/internal/listing"
	"github.com/tallowmere/bastion/internal/pb"
)

// A listedCell has an administrator, and a directory /d that the list "team" may read.
type listedCell struct {
	*State
	token, request uint64
}

func newListedCell() *listedCell {
	c := &listedCell{State: New()}
	open := &pb.Command{Open: &pb.Open{Principal: &pb.Principal{Name: "root", Role: pb.Principal_ADMIN}}}
	c.token = c.Apply(0, &pb.Batch{Version: c.VersionToPropose(), Commands: []*pb.Command{open}})[0].Opened.Token
	c.do(creation("/acl/team"), &pb.Op{Kind: pb.Op_MKDIR, Path: "/d"}, &pb.Op{Kind: pb.Op_SET_ACL, Path: "/d", Acl: &pb.ACL{Read: "team"}})
	return c
}

func creation(path string) *pb.Op { return &pb.Op{Kind: pb.Op_WRITE, Path: path, Parents: true} }
func deletion(path string) *pb.Op { return &pb.Op{Kind: pb.Op_DELETE, Path: path} }

func (c *listedCell) do(ops ...*pb.Op) (revision uint64) {
	c.request++
	command := &pb.Command{Session: c.token, Request: c.request, Change: &pb.Change{Txn: &pb.Txn{Ops: ops}}}
	command.Invalidated = c.Touches(command)
	return c.Apply(0, &pb.Batch{Commands: []*pb.Command{command}})[0].Reply.Revision
}

func (c *listedCell) packed(known uint64) *pb.PackedListing {
	a, _ := c.List(c.Lookup("/d/"), &pb.Read{Known: known}, true)
	return a.Listing
}

func TestChangesAndOldPagesMatchEveryEarlierListing(t *testing.T) {
	c, r := newListedCell(), rand.New(rand.NewPCG(1, 1))
	earlier := map[uint64]listing.Tree{}
	for range 1500 {
		var ops []*pb.Op
		for range 1 + r.IntN(3) {
			op := &pb.Op{Path: fmt.Sprint([]string{"/d/", "/d/", "/"}[r.IntN(3)], r.IntN(5))}
			op.Kind = []pb.Op_Kind{pb.Op_CREATE, pb.Op_MKDIR, pb.Op_DELETE, pb.Op_DELETE}[r.IntN(4)]
			op.Ephemeral = op.Kind == pb.Op_CREATE && r.IntN(2) == 0
			ops = append(ops, op)
		}
		if c.do(ops...) == 0 {
			continue
		}
		now := listing.Tree{}.With(listing.Packed(c.packed(0).Page))
		earlier[c.Lookup("/d/").Version()] = now
		if r.IntN(20) > 0 {
			continue
		}
		for version, old := range earlier {
			var want []byte
			for e := range now.Since(old) {
				want = e.Append(want)
			}
			if got := c.packed(version); got.Since != version || string(got.Changes) != string(want) || len(got.Page) > 0 {
				t.Fatalf("since version %d the answer is %v, want the changes %q", version, got, want)
			}
			page := c.Read(&pb.Read{Name: "/d/", After: "1", AtVersion: version})
			isSame := func(a *pb.DirEntry, b listing.Entry) bool {
				return listing.Entry{Name: a.Name, Dir: a.Dir, Ephemeral: a.Ephemeral} == b
			}
			if page.Version != version || !slices.EqualFunc(page.Entries, slices.Collect(old.From("2")), isSame) {
				t.Fatalf("the page at version %d is %v", version, page)
			}
		}
	}
	if len(earlier) < 100 || c.Damage() != nil {
		t.Errorf("there were %d versions: %v", len(earlier), c.Damage())
	}
}

func TestChangesAreGivenOnlyFromAVersionThatTheRecordReaches(t *testing.T) {
	long := strings.Repeat("x", 240)
	for when, spoil := range map[string]func(c *listedCell, known *uint64){
		"the listing never had it": func(c *listedCell, known *uint64) {
			*known = c.do(creation("/other"))
		},
		"its readers have changed": func(c *listedCell, _ *uint64) { c.do(creation("/acl/team")) },
		"its ACL has changed": func(c *listedCell, _ *uint64) {
			c.do(creation("/d/b"), &pb.Op{Kind: pb.Op_SET_ACL, Path: "/d", Acl: &pb.ACL{Read: pb.Everyone}})
		},
		"it is of an earlier directory": func(c *listedCell, _ *uint64) { c.do(deletion("/d"), creation("/d/b")) },
		"the changes would not fit": func(c *listedCell, _ *uint64) {
			for i := range listing.PageBytes / len(long) {
				c.do(creation(fmt.Sprint("/d/", long, i)))
			}
		},
		"the record has moved on": func(c *listedCell, _ *uint64) {
			for i := range recentBytes / 4096 {
				c.recent.add(recentChange{path: fmt.Sprintf("/%04096d/f", i), revision: 1})
			}
			if c.recent.latest.Len() > recentBytes/4096 || len(c.recent.blocks) > recentBytes/4096/recentBlock+1 {
				t.Error("the record has outgrown its bound")
			}
		},
	} {
		c := newListedCell()
		known := c.do(creation("/d/secret"))
		c.do(deletion("/d/secret"))
		spoil(c, &known)
		last := c.do(creation("/d/a"))
		if got := c.packed(known); got.Since != 0 || len(got.Changes) > 0 || !strings.HasPrefix(string(got.Page), "\x01\x01a") {
			t.Errorf("changes were given since a version, though %s", when)
		}
		if c.do(deletion("/d/a")); c.packed(last).Since != last {
			t.Errorf("no changes are given any more once %s", when)
		}
	}
}

func TestAnAlteredChangeIsNotSent(t *testing.T) {
	for what, alter := range map[string]func(*recentChange){
		"name":  func(c *recentChange) { c.path = "/d/z" },
		"flags": func(c *recentChange) { c.after = 0 },
		"since": func(c *recentChange) { c.since-- },
		"link":  func(c *recentChange) { c.previous.number-- },
	} {
		c := newListedCell()
		known := c.do(creation("/d/a"))
		c.do(creation("/d/b"), creation("/d/c"))
		alter(c.recent.at(c.recent.added))
		if c.packed(known).Since != 0 || c.Damage() == nil {
			t.Errorf("a change with an altered %s was believed", what)
		}
	}
}

func BenchmarkListing(b *testing.B) {
	for _, size := range []int{484, 1_000_000} {
		c := newListedCell()
		var known uint64
		for _, i := range rand.Perm(size) {
			known = c.do(creation(fmt.Sprintf("/d/task-%08d.prod.example", i)))
		}
		now := c.do(creation("/d/new"))
		page := func() *pb.Read {
			return &pb.Read{After: fmt.Sprintf("task-%08d", rand.IntN(max(size-10_000, 1))), AtVersion: now}
		}
		run := func(what string, read func() *pb.Read, packed bool) {
			b.Run(fmt.Sprint(size, "/", what), func(b *testing.B) {
				var total int
				for b.Loop() {
					a, work := c.List(c.Lookup("/d/"), read(), packed)
					a.Checksum = a.ComputeChecksum("/d/")
					pb.Encode(a)
					total += work
				}
				b.ReportMetric(float64(b.Elapsed())/float64(total), "ns/work")
			})
		}
		run("plain", page, false)
		run("packed", page, true)
		run("change", func() *pb.Read { return &pb.Read{Known: known} }, true)
	}
}
