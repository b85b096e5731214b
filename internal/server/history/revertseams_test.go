package history_test

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/go-zookeeper/zk"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/front/zookeeper"
	"github.com/tallowmere/bastion/internal/ops/admin"
	"github.com/tallowmere/bastion/internal/ops/transfer"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/test/knownbug"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

// manyFiles is more than two transactions can have.
const manyFiles = 300

// each commits an operation on each of many files in a directory, and returns the last revision.
func (c *cell) each(dir string, op func(path string) bastion.Op) (revision uint64) {
	c.t.Helper()
	var ops []bastion.Op
	for i := range manyFiles {
		ops = append(ops, op(fmt.Sprintf("%s/f%03d", dir, i)))
	}
	for some := range slices.Chunk(ops, 100) {
		revision = c.do(some...)
	}
	return revision
}

func writing(value string) func(string) bastion.Op {
	return func(path string) bastion.Op { return write(path, value) }
}

func deleting(path string) bastion.Op { return bastion.OpDelete(path) }

func (c *cell) copyByImport(from, to string, o transfer.Options) {
	c.t.Helper()
	tree, err := c.root.ReadTree(c.ctx, from)
	is(c.t, err, nil)
	var text bytes.Buffer
	_, err = transfer.Write(&text, from, tree)
	is(c.t, err, nil)
	export, err := transfer.Read(&text)
	is(c.t, err, nil)
	_, err = export.Import(c.ctx, c.root, to, o, func(string, ...any) {})
	is(c.t, err, nil)
}

func TestWhatAnEventReplacedIsGivenAtItsReplacedRevision(t *testing.T) {
	c := startCell(t, 3, replica.Config{})
	c.each("/from", writing("good"))
	c.copyByImport("/from", "/to", transfer.Options{})
	_, err := c.root.Purge(c.ctx, "/from")
	is(t, err, nil)
	for i, path := range []string{"/to/f000", "/from/f000", "/from/f001"} {
		if i == 2 { // the revisions jump
			_, err := admin.Cell{Addrs: c.Addrs()}.HandOver(c.ctx, "")
			is(t, err, nil)
		}
		c.do(write(path, "bad"))
		records := c.records(c.root, path)
		replaced := records[len(records)-1].Replaced
		c.wantAt(c.root, path, replaced, "good")
		c.wantAt(c.root, path, c.revert(path, replaced), "good")
	}
}

func TestARevertKnowsASequentialFileByHowItWasMade(t *testing.T) {
	c := startCell(t, 1, replica.Config{})
	item, err := c.root.CreateSequential(c.ctx, "/from/q/item-", []byte("job"), bastion.Parents())
	is(t, err, nil)
	recent := c.do(bastion.OpMkdir("/t"))
	c.copyByImport("/from", "/t/imported", transfer.Options{})
	c.copyByImport("/from", "/t/renamed", transfer.Options{RenameSequential: true})
	var then uint64
	ordinary := []string{"/t/id-14280218043025212470", "/t/at-20270110154825123456", fmt.Sprintf("/t/new/snapshot-%020d", recent), fmt.Sprintf("/t/%020d-%020d", 0, 7)}
	for _, path := range ordinary {
		then = c.do(write(path, "good"))
	}
	var finished []string
	for path, n := range c.model() {
		if n.data == "job" && path != item {
			finished = append(finished, path)
			c.do(deleting(path))
		}
	}
	added := fmt.Sprintf("/t/snapshot-%020d", then)
	c.do(write(ordinary[0], "bad"), deleting(ordinary[1]), write(ordinary[2], "bad"), deleting(ordinary[3]), write(added, "bad"))
	var skipped []string
	for _, step := range c.plan("/t", then).Steps {
		if step.Kind == "" {
			skipped = append(skipped, step.Path)
		}
	}
	if slices.Sort(finished); len(finished) != 2 || !slices.Equal(skipped, finished) {
		t.Errorf("it skips %q, want %q", skipped, finished)
	}
	reverted := c.revert("/t", then)
	for _, path := range ordinary {
		c.wantAt(c.root, path, reverted, "good")
	}
	for _, path := range append(finished, added) {
		c.refusesAt(c.root, path, reverted, bastion.ErrNotFound)
	}
}

// No node records whether it is sequential, and an import shows only that its files were named elsewhere.
func TestKnownIssueARevertSkipsAnImportedFileWhoseNameEndsInARevision(t *testing.T) {
	c := startCell(t, 1, replica.Config{})
	file := fmt.Sprintf("/d/snapshot-%020d", c.do(bastion.OpMkdir("/from")))
	c.do(write("/from"+file, "good"))
	c.copyByImport("/from", "/to", transfer.Options{})
	then := c.do(write("/other", ""))
	c.do(write("/to"+file, "bad"))
	plan := c.plan("/to", then)
	knownbug.Expect(t, func() error {
		if plan.Transactions() == 0 {
			return fmt.Errorf("its steps are %v", plan.Steps)
		}
		return nil
	})
}

func TestARevertFailsAndOpensNothingIfAnotherActsBetweenItsTransactions(t *testing.T) {
	c := startCell(t, 1, replica.Config{})
	stranger := c.as("stranger")
	then := c.each("/d", writing("secret"))
	want := c.describe("/d")
	for _, meanwhile := range []bastion.Op{readers("/d", bastion.Everyone), write("/d/new", ""), write("/d/f000", "other"), deleting("/d/f001")} {
		c.each("/d", deleting)
		var once sync.Once
		_, err := c.root.Revert(c.ctx, c.plan("/d", then), bastion.WithProgress(func(int) {
			if _, err := c.root.Fetch(c.ctx, "/d/f000"); err == nil {
				once.Do(func() { c.do(meanwhile) })
			}
		}))
		is(t, err, bastion.ErrConflict)
		is(t, err, bastion.ErrIncomplete)
		if tree, _ := stranger.ReadTree(c.ctx, "/d"); tree.Len() > 1 {
			t.Fatalf("a stranger reads %d files", tree.Len()-1)
		}
		if c.revert("/d", then); c.describe("/d") != want {
			t.Fatal("a second revert did not do the rest")
		}
	}
}

func TestARevertOf128StepsIsAtomicAndStillGuardsItsDirectories(t *testing.T) {
	c := startCell(t, 1, replica.Config{})
	var writes, deletions []bastion.Op
	for i := range 128 {
		writes = append(writes, write(fmt.Sprint("/t/", i, "/f"), "secret"))
		deletions = append(deletions, deleting(fmt.Sprint("/t/", i, "/f")))
	}
	then := c.do(writes...)
	want := c.describe("/t")
	c.do(deletions...)
	plan := c.plan("/t", then)
	if plan.Transactions() != 1 {
		t.Fatalf("it takes %d transactions", plan.Transactions())
	}
	var once sync.Once // it is called when the revert has read the subtree again, and has yet to write
	_, err := c.root.Revert(c.ctx, plan, bastion.WithProgress(func(int) { once.Do(func() { c.do(readers("/t/77", bastion.Everyone)) }) }))
	is(t, err, bastion.ErrConflict)
	c.refusesAt(c.root, "/t/77/f", c.do(readers("/t/77", "")), bastion.ErrNotFound)
	if c.revert("/t", then); c.describe("/t") != want {
		t.Error("it is not as it was")
	}
}

func TestAChangeJustAfterARevertDoesNotFailIt(t *testing.T) {
	c := startCell(t, 1, replica.Config{})
	then := c.each("/d", writing("good"))
	c.each("/d", deleting)
	var once sync.Once
	_, err := c.root.Revert(c.ctx, c.plan("/d", then), bastion.WithProgress(func(int) {
		if _, err := c.root.Fetch(c.ctx, "/d/f299"); err == nil {
			once.Do(func() { c.do(deleting("/d/f000"), write("/d/f001", "later"), write("/d/new", "")) })
		}
	}))
	is(t, err, nil)
}

func TestARevertKeepsItsCallersRightsUntilTheEnd(t *testing.T) {
	c := startCell(t, 1, replica.Config{})
	alice := c.as("alice")
	team, frozen := bastion.ACL{Read: "team", Write: "team", Change: "team"}, bastion.ACL{Read: "team"}
	c.do(write("/acl/team", "alice"), bastion.OpMkdir("/t"), bastion.OpSetACL("/t", team), write("/t/kept/thawed", "good"))
	c.each("/t/kept", writing("good"))
	c.each("/t/gone", writing("good"))
	then := c.do(bastion.OpSetACL("/t/kept", frozen), bastion.OpSetACL("/t/gone", frozen))
	want := c.model()
	for _, root := range []string{"/t", "/t/gone"} {
		c.each("/t/gone", deleting)
		c.do(deleting("/t/gone"))
		if root == "/t" {
			c.each("/t/kept", deleting)
			c.do(bastion.OpSetACL("/t/kept", team), write("/t/kept/thawed", "bad"), bastion.OpSetACL("/t/kept/thawed", bastion.ACL{Read: "team", Change: "team"}))
		}
		plan, err := alice.PlanRevert(c.ctx, root, then)
		is(t, err, nil)
		_, err = alice.Revert(c.ctx, plan)
		if is(t, err, nil); !maps.Equal(c.model(), want) {
			t.Fatalf("%s is not as it was", root)
		}
	}
}

func TestARevertMakesRoomInAQuotaFirst(t *testing.T) {
	c := startCell(t, 1, replica.Config{})
	alice := c.as("alice")
	c.do(bastion.OpMkdir("/t"), readers("/t", bastion.Everyone))
	large := strings.Repeat("x", 1000)
	fill := func(dir, value string) (revision uint64) {
		for i := range 130 {
			var err error
			revision, err = alice.Commit(c.ctx, write(fmt.Sprint(dir, i), value))
			is(t, err, nil)
		}
		return revision
	}
	fill("/t/a", large)
	then := fill("/t/z", "")
	want := c.describe("/t")
	fill("/t/a", "")
	fill("/t/z", large)
	is(t, c.root.SetQuota(c.ctx, "alice", bastion.Quota{Bytes: 140_000}), nil)
	plan, err := alice.PlanRevert(c.ctx, "/t", then)
	is(t, err, nil)
	_, err = alice.Revert(c.ctx, plan)
	if is(t, err, nil); c.describe("/t") != want {
		t.Error("it is not as it was")
	}
}

func TestARevertRefusesWhateverZooKeepersClientsHaveChanged(t *testing.T) {
	c := startCell(t, 1, replica.Config{})
	c.do(readers("/", bastion.Everyone))
	l := listen(t)
	ctx, stop := context.WithCancel(c.ctx)
	var serving sync.WaitGroup
	serving.Go(func() {
		zookeeper.Serve(ctx, l, zookeeper.Config{Server: c.Replicas[0], Mount: "/zk", Logger: slog.New(slog.DiscardHandler)})
	})
	defer serving.Wait()
	defer stop()
	conn, _, err := zk.Connect([]string{l.Addr().String()}, testcell.Timeout, zk.WithLogInfo(false))
	is(t, err, nil)
	defer conn.Close()
	c.until("it has a session", func() bool { return conn.State() == zk.StateHasSession })

	closed, open := zk.WorldACL(zk.PermWrite|zk.PermAdmin), zk.WorldACL(zk.PermAll)
	ok := func(_ any, err error) { is(t, err, nil) }
	for i, change := range []func(path string){
		func(path string) { ok(conn.SetACL(path, open, -1)) },
		func(path string) { ok(conn.Set(path, nil, -1)); ok(conn.SetACL(path, open, -1)) },
		func(path string) { ok(nil, conn.Delete(path, -1)); ok(conn.Create(path, nil, 0, open)) },
		func(path string) {
			ok(conn.Create(path+"-new", nil, 0, open))
			ok(conn.Create(path+"-new/e", nil, zk.FlagEphemeral, open))
		},
	} {
		path := fmt.Sprint("/n", i)
		ok(conn.Create(path, nil, 0, closed))
		then := c.do(write("/other", ""))
		ok(conn.Create(path+"-e", nil, zk.FlagEphemeral, open))
		plan := c.plan("/zk", then)
		change(path)
		_, err = c.root.Revert(c.ctx, plan)
		is(t, err, bastion.ErrConflict)
		_, err = c.root.PlanRevert(c.ctx, "/zk", then)
		is(t, err, bastion.ErrInvalid)
	}
}
