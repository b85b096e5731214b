package state

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

func (c *zkConn) importing(number uint64, ops ...*pb.Op) *pb.Error {
	return c.log(c.command(&pb.Change{Lane: 1, Txn: &pb.Txn{ImportNumber: number, Ops: ops}})).Reply.Error
}

func (c *zkConn) wantCode(want pb.Code, err *pb.Error) {
	c.t.Helper()
	if err.GetCode() != want {
		c.t.Fatalf("got %v, not %v", err, want)
	}
}

func opAt(kind pb.Op_Kind, path string) *pb.Op { return &pb.Op{Kind: kind, Path: path} }

func staging(op *pb.Op) *pb.Op {
	op.Stage = true
	return op
}

// newStagingCell has import 1 stage /d/new, with one file.
func newStagingCell(t *testing.T) *zkConn {
	c := newZKCellAt(t, StagingVersion)
	c.wantCode(0, c.native(opAt(pb.Op_MKDIR, "/d")))
	c.wantCode(0, c.importing(1, staging(opAt(pb.Op_MKDIR, "/d/new")), opAt(pb.Op_WRITE, "/d/new/f")))
	return c
}

func TestOnlyItsOwnImportChangesAStagedSubtree(t *testing.T) {
	c := newStagingCell(t)
	for _, op := range []*pb.Op{
		opAt(pb.Op_WRITE, "/d/new/f"), opAt(pb.Op_DELETE, "/d/new/f"), opAt(pb.Op_MKDIR, "/d/new"), opAt(pb.Op_SET_ACL, "/d/new"),
		{Kind: pb.Op_CREATE, Path: "/d/new/a/b", Parents: true, Sequential: true},
	} {
		c.wantCode(pb.Code_PERMISSION, c.native(op))
	}
	c.wantCode(pb.Code_NOT_EMPTY, c.native(opAt(pb.Op_DELETE, "/d")))
	for create, want := range map[bool]pb.Code{false: pb.Code_NOT_FOUND, true: pb.Code_PERMISSION} {
		c.wantCode(want, c.log(c.command(&pb.Change{Lane: 1, Acquire: &pb.Acquire{Path: "/d/new/f", Create: create}})).Reply.Error)
	}
	c.wantCode(pb.Code_PERMISSION, c.log(c.command(&pb.Change{Zk: &pb.ZKCall{Mount: "/d/new/zk", Attach: true}})).Reply.Error)
	c.wantCode(pb.Code_GONE, c.importing(2, opAt(pb.Op_PUBLISH, "/d/new")))
	tenant := c.open(principals[1])
	c.wantCode(pb.Code_GONE, tenant.importing(1, opAt(pb.Op_WRITE, "/d/new/g")))
	c.wantCode(pb.Code_PERMISSION, tenant.native(opAt(pb.Op_DISCARD, "/d/new")))
	c.wantCode(0, c.importing(1, opAt(pb.Op_PUBLISH, "/d/new")))
	c.wantCode(pb.Code_GONE, c.importing(1, opAt(pb.Op_WRITE, "/d/new/late")))
	c.wantCode(pb.Code_GONE, c.native(opAt(pb.Op_DISCARD, "/d/new")))
	c.wantCode(pb.Code_INVALID, c.native(importOf("/a", &pb.ZKImport{})))
}

func TestAHalfDiscardedSubtreeCannotBePublished(t *testing.T) {
	c := newStagingCell(t)
	for i := range maxDiscarded {
		c.wantCode(0, c.importing(1, opAt(pb.Op_WRITE, fmt.Sprint("/d/new/", i))))
	}
	c.wantCode(0, c.native(opAt(pb.Op_DISCARD, "/d/new")))
	c.reloadZK(t)
	c.wantCode(pb.Code_GONE, c.importing(1, opAt(pb.Op_PUBLISH, "/d/new")))
	c.wantCode(0, c.native(opAt(pb.Op_DISCARD, "/d/new")))
	c.wantCode(0, c.native(opAt(pb.Op_DELETE, "/d")))
}

func TestAnImportIsNotPublishedUnderAnACLThatHasChanged(t *testing.T) {
	c := newStagingCell(t)
	c.wantCode(0, c.native(opAt(pb.Op_SET_ACL, "/d")))
	c.wantCode(pb.Code_CONFLICT, c.importing(1, opAt(pb.Op_PUBLISH, "/d/new")))
}

func TestNoAbsenceInAStagedSubtreeIsCached(t *testing.T) {
	c := newStagingCell(t)
	sess := c.Session(c.token)
	c.Apply(0, &pb.Batch{Version: c.version, AddedInterests: []*pb.Interest{{Session: c.token, Name: "/d/new/f", Number: 1}}})
	if c.Lookup("/d/new/f").HasInterest(sess, 1) || c.Access.MayReadNear(sess, "/d/new/f") {
		t.Error("it may be cached, and the publication will not invalidate it")
	}
	c.wantCode(0, c.importing(1, opAt(pb.Op_PUBLISH, "/d/new")))
	if !c.Lookup("/d/new/f").HasInterest(sess, 1) {
		t.Error("it may not be cached afterwards either")
	}
}

func TestARestoredCellKeepsASubtreeStaged(t *testing.T) {
	c := newStagingCell(t)
	if err := c.Reincarnate(1); err != nil {
		t.Fatal(err)
	}
	admin := c.open(principals[0])
	if staged := c.StagedWithin(c.Session(admin.token), name.Root); len(staged) != 1 || c.Lookup("/d/new/f").Version() != 0 {
		t.Errorf("it has staged %v, and shows version %d of a file", staged, c.Lookup("/d/new/f").Version())
	}
}

var stagingPaths = []string{"/a", "/a/a", "/a/a/a", "/a/a-b", "/a/b", "/a/b/a", "/b", "/b/a"}

// stagingChange draws a valid one: an import's transaction, a discarding, or another client's change.
func (c *zkConn) stagingChange() *pb.Change {
	for {
		txn := &pb.Txn{ImportNumber: drawOne[uint64](c.zkCell, 0, 1, 1, 2)}
		for range 1 + c.rand.IntN(2) {
			path := drawOne(c.zkCell, stagingPaths...)
			op := opAt(drawOne(c.zkCell, pb.Op_MKDIR, pb.Op_MKDIR, pb.Op_WRITE, pb.Op_DELETE, pb.Op_DELETE, pb.Op_SET_ACL, pb.Op_PUBLISH, pb.Op_DISCARD), path)
			switch {
			case c.rand.IntN(2) == 0:
			case op.Kind == pb.Op_DELETE:
				return &pb.Change{Zk: c.call(drawOne(c.zkCell, zkMake(path, 0), zkRemove(path), zkRemove(path)))}
			case op.Kind == pb.Op_MKDIR || op.Kind == pb.Op_WRITE:
				op = importOf(path, &pb.ZKImport{Data: make([]byte, c.rand.IntN(400))})
			default:
				op.Path = testMount + path
			}
			op.Stage = c.rand.IntN(3) == 0
			txn.Ops = append(txn.Ops, op)
		}
		if change := (&pb.Change{Lane: 1, Txn: txn}); (&pb.Request{Change: change}).Validate() == nil {
			return change
		}
	}
}

// view returns every answer that a client can get, by the name that would be invalidated for it.
func (c *zkConn) view() map[string]string {
	answers := map[string]string{}
	for _, path := range append([]string{""}, stagingPaths...) {
		for _, of := range []string{path, path + "/", testMount + path, testMount + path + "/"} {
			if of != "" {
				answers[of] = c.Read(&pb.Read{Name: of, StatOnly: true}).String()
			}
		}
	}
	answers["//"] = c.Read(&pb.Read{Name: "//"}).String()
	delete(answers, "/")
	return answers
}

// checkWalks sees that listings, scans and ZooKeeper's reads find just the nodes that a read finds. It returns those.
func (c *zkConn) checkWalks() (shown []string) {
	page, _, _ := c.Feed(c.Session(c.token), &pb.Feed{Path: name.Root, Scan: name.Root}, 0)
	var scan pb.FeedChanges
	if err := scan.UnmarshalVT(page.Nodes); err != nil {
		c.t.Fatal(err)
	}
	descendants := uint32(3) // ZooKeeper's own
	for _, path := range stagingPaths {
		for _, at := range []string{path, testMount + path} {
			dir, base := name.Split(at)
			exists := c.Lookup(at).Version() != 0
			isListed := slices.ContainsFunc(c.Read(&pb.Read{Name: name.Listing(dir)}).Entries, func(e *pb.DirEntry) bool { return e.Name == base })
			isScanned := slices.ContainsFunc(scan.Changes, func(n *pb.FeedChange) bool { return n.Path == at })
			if isListed != exists || isScanned != exists || at != path && (c.read(pb.ZKOp_EXISTS, path).Stat != nil) != exists {
				c.t.Fatalf("%s: exists %v, listed %v, scanned %v", at, exists, isListed, isScanned)
			}
			if exists {
				shown = append(shown, at)
			}
			if exists && at != path {
				descendants++
				c.read(pb.ZKOp_GET_CHILDREN, path) // which checks their count
			}
		}
	}
	if got := c.read(pb.ZKOp_COUNT_DESCENDANTS, "/").Count; got != descendants {
		c.t.Fatalf("it counts %d descendants, not %d", got, descendants)
	}
	return shown
}

// checkFeed sees that a subscriber that had some nodes learns which there are now, or that it has missed some.
func (c *zkConn) checkFeed(root string, since uint64, before, after []string, mayMiss bool) {
	page, _, err := c.Feed(c.Session(c.token), &pb.Feed{Path: root, Since: since}, 0)
	if err.GetCode() == pb.Code_MISSED && mayMiss {
		return
	}
	var list pb.FeedChanges
	if err != nil || list.UnmarshalVT(page.Changes) != nil {
		c.t.Fatal(root, err)
	}
	has := map[string]bool{}
	for _, path := range before {
		has[path] = true
	}
	for _, change := range list.Changes {
		if !has[change.Path] && change.Kind != pb.FeedChange_CREATED && change.Path != testMount {
			c.t.Fatalf("%s: %v is of a node that it never had", root, change)
		}
		has[change.Path] = change.Kind != pb.FeedChange_DELETED
	}
	for _, path := range slices.Concat(after, slices.Collect(maps.Keys(has))) {
		if name.IsWithin(path, root) && path != testMount && has[path] != slices.Contains(after, path) {
			c.t.Fatalf("%s: after %v it is wrong about %s", root, list.Changes, path)
		}
	}
}

func TestNothingOfAnImportIsSeenUntilAllOfItIs(t *testing.T) {
	successes := map[pb.Op_Kind]int{}
	for seed := range uint64(12) {
		c := newZKCellAt(t, StagingVersion)
		c.rand = newRandomDriver(seed).rand
		for range 600 {
			for _, op := range c.stepOfImports(t) {
				successes[op.Kind]++
			}
		}
	}
	if min(successes[pb.Op_PUBLISH], successes[pb.Op_DISCARD], successes[pb.Op_IMPORT_ZK]) < 20 {
		t.Errorf("too little succeeded: %v", successes)
	}
}

// stepOfImports makes one change, and returns its operations if it succeeds.
func (c *zkConn) stepOfImports(t *testing.T) []*pb.Op {
	since, view, shown := c.Revision(), c.view(), c.checkWalks()
	wasStaged := c.tree.nodes.stages
	wasStaged.numbers = maps.Clone(wasStaged.numbers)
	command := c.command(c.stagingChange())
	txn := command.Change.Txn
	out := c.log(command)
	now := c.view()
	if txn.UsesStaging() && len(out.Published) == 0 && (!maps.Equal(view, now) || len(c.events(since)) > 0) {
		t.Fatalf("%v was seen", txn)
	}
	for of, answer := range now {
		path, _ := name.Parse(of)
		if txn != nil && answer != view[of] && wasStaged.rootOf(path) == "" && !slices.Contains(command.Invalidated, of) {
			t.Fatalf("%v changed %s with no invalidation", txn, of)
		}
	}
	after := c.checkWalks()
	for _, root := range []string{name.Root, "/a/a", "/a/b/a", testMount + "/a", testMount + "/a/a"} {
		c.checkFeed(root, since, shown, after, len(out.Published) > 0 || strings.Contains(txn.String(), "SET_ACL") && !txn.UsesStaging())
	}
	if c.rand.IntN(30) == 0 {
		c.reloadZK(t)
	}
	if err := c.Damage(); err != nil {
		t.Fatalf("%v, after %v", err, command)
	}
	if out.Reply.Error != nil {
		return nil
	}
	return txn.GetOps()
}

func TestAFeedBelowAStagedRootIsToldOfItsPublication(t *testing.T) {
	c := newStagingCell(t)
	feed := &pb.Feed{Path: "/d/new/f", Since: c.Revision()}
	if err := c.missed(feed); err != nil {
		t.Fatal(err)
	}
	c.wantCode(0, c.importing(1, opAt(pb.Op_PUBLISH, "/d/new")))
	if c.missed(feed) == nil {
		t.Error("it goes on without the file")
	}
	if err := c.missed(&pb.Feed{Path: feed.Path, Since: c.Revision()}); err != nil {
		t.Errorf("after it has read again: %v", err)
	}
}

// The master vouches that a feed which it has held was quiet, though the record no longer reaches back to its revision.
func TestAHeldFeedIsToldOfAPublicationThatHasLeftTheRecord(t *testing.T) {
	c := newStagingCell(t)
	feed := &pb.Feed{Path: "/d/new/f", Since: c.Revision()}
	c.wantCode(0, c.importing(1, opAt(pb.Op_PUBLISH, "/d/new")))
	for published := c.Revision(); c.feed.floor < published; {
		c.wantCode(0, c.native(writing("/flood", pb.MaxFile)))
	}
	c.wantCode(0, c.importing(2, staging(opAt(pb.Op_MKDIR, "/other")), opAt(pb.Op_PUBLISH, "/other")))
	_, _, err := c.Feed(c.Session(c.token), feed, c.Revision())
	c.wantCode(pb.Code_MISSED, err)
}
