package state

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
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

func TestAFeedPassesOverABlockThatChangesOnlyTheRoot(t *testing.T) {
	s := New()
	since := s.Revision()
	admin, _ := do(s, &pb.Principal{Name: "root", Role: pb.Principal_ADMIN}, settingReaders(name.Root, pb.Everyone))
	if _, _, err := s.Feed(admin, &pb.Feed{Path: "/d", Since: since}, 0); err != nil || len(s.feed.blocks) != 1 {
		t.Errorf("with %d blocks, the feed gets %v", len(s.feed.blocks), err)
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

const deepLevels, deepLeaves = 30, 512

// deepTree makes nested nodes that have long ZooKeeper ACLs, and returns their paths and a write to each child of the last.
func (c *zkConn) deepTree() (dirs []string, writes []*pb.ZKOp) {
	longACL := []*pb.ZKGrant{grantAnyone(pb.ZKPermAll), {Perms: 1, Scheme: "x509", Id: strings.Repeat("y", 4000)}}
	dir := "/" + strings.Repeat("d", 40)
	for range deepLevels {
		c.write(&pb.ZKOp{Kind: pb.ZKOp_CREATE, Path: dir, Acl: longACL})
		dirs = append(dirs, dir)
		dir += "/d"
	}
	for i := range deepLeaves {
		path := fmt.Sprint(dirs[deepLevels-1], "/", i)
		if r := c.write(&pb.ZKOp{Kind: pb.ZKOp_CREATE, Path: path, OpenAcl: true})[0]; r.Code != pb.ZKCode_ZK_OK {
			c.t.Fatal(r)
		}
		writes = append(writes, zkSet(path, nil))
	}
	return dirs, writes
}

// bytesAllocatedBy stands in for time, which depends on the machine: a ZooKeeper ACL is copied whenever it is hashed.
func bytesAllocatedBy(f func()) int {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f()
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc)
}

func TestNoWalkUpATreeReadsZooKeepersACLs(t *testing.T) {
	const most = deepLeaves * 16 << 10 // the ACLs above each take 120 KB
	root := newZKCell(t)
	alice := root.open(&pb.Principal{Name: "alice"}).reconnect()
	_, writes := alice.deepTree()
	since := root.Revision()
	if got := bytesAllocatedBy(func() { alice.write(writes...) }); got > most {
		t.Errorf("the writes copied %d bytes", got)
	}
	root.native(writing("/unrelated", 1))
	root.native(settingReaders("/unrelated", ""))
	got := bytesAllocatedBy(func() {
		page, work, _ := root.Feed(root.Session(alice.token), &pb.Feed{Path: testMount, Since: since}, 0)
		if n := len(decodeChanges(page.GetChanges())); n != deepLeaves || work < 3*n || work > 8*n {
			t.Errorf("%d changes, and a look at each one's node, cost %d", n, work)
		}
	})
	if got > most {
		t.Errorf("their feed copied %d bytes", got)
	}
}

func TestARevisionRecordsEachDirectorysReadersOnce(t *testing.T) {
	c := newZKCell(t)
	dirs, writes := c.deepTree()
	for i, dir := range dirs {
		if err := c.native(settingReaders(testMount+dir, fmt.Sprintf("%0250d", i))); err != nil {
			t.Fatal(err)
		}
	}
	since := c.Revision()
	c.write(zkMulti(writes...)...)
	revisions := slices.Collect(c.feed.after(since, wholeTree, &c.corruption))
	if len(revisions) != 1 {
		t.Fatalf("the multi made %d revisions", len(revisions))
	}
	if size := len(revisions[0]); size > deepLeaves<<10 {
		t.Errorf("%d changes take %d bytes", deepLeaves, size)
	}
}

func TestADeepWriteIsNoSmallOne(t *testing.T) {
	c := newZKCell(t)
	for path, isSmall := range map[string]bool{"/a/b/c/d/e/f": true, strings.Repeat("/a", 30): false} {
		for _, change := range []*pb.Change{{Zk: c.call(zkSet(path, nil))}, {Txn: &pb.Txn{Ops: []*pb.Op{deletion(path)}}}} {
			command := &pb.Command{Session: c.token, Change: change}
			if (c.Work(command) == 0) != isSmall || (c.TouchWork(command) == 0) != isSmall {
				t.Errorf("%v has a work of %d, and is charged %d", change, c.Work(command), c.TouchWork(command))
			}
		}
	}
}

func TestAReadPaysForTheCheckOfALargeReply(t *testing.T) {
	c := newZKCell(t)
	c.write(&pb.ZKOp{Kind: pb.ZKOp_CREATE, Path: "/a", OpenAcl: true})
	read := c.call(&pb.ZKOp{Kind: pb.ZKOp_EXISTS, Path: "/a"})
	before := c.ReadZK(c.Session(c.token), read, nil).Work
	c.write(slices.Repeat([]*pb.ZKOp{zkSet("/a", nil)}, 5000)...)
	for _, read.Attachment = range []uint64{c.attachment, c.attachment + 1} {
		if after := c.ReadZK(c.Session(c.token), read, nil).Work; after < before+50 {
			t.Errorf("a read cost %d, and %d after a large reply", before, after)
		}
	}
}

func TestAlteredReadersOfAZooKeeperNodeAreFound(t *testing.T) {
	c := newZKCell(t)
	c.write(&pb.ZKOp{Kind: pb.ZKOp_CREATE, Path: "/a", OpenAcl: true})
	c.tree.nodes.find(testMount + "/a").header().acl = 0
	if c.tree.readersOf(testMount + "/a"); c.Damage() == nil {
		t.Error("no damage is reported")
	}
}

func TestPathsWithOneHashHideNoChangeOfEachOther(t *testing.T) {
	c := newFollowedCell()
	byHash := map[subtreeID]string{}
	for i := range 1 << 17 {
		path := fmt.Sprint("/elsewhere/", i)
		byHash[c.tree.subtreeID(path)] = path
	}
	var path, twin string
	for i := 0; twin == ""; i++ {
		path = fmt.Sprint("/d/", i)
		twin = byHash[c.tree.subtreeID(path)]
	}
	for _, others := range []int{0, 2 * fewEdits} {
		var ops []*pb.Op
		for i := range others {
			ops = append(ops, writing(fmt.Sprint("/other/", i), 1))
		}
		since := c.do(writing(path, 1))
		c.do(append(ops, writing(twin, 1), writing(path, 2))...)
		if got := c.told(since); got != "WRITTEN "+path+" 2" {
			t.Errorf("beside %d other writes, alice is told %q", others, got)
		}
	}
}
