package history_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

func TestARevertMakesMissingParentsAsTheyWere(t *testing.T) {
	c := startCell(t, 1, replica.Config{})
	alice := c.as("alice")
	team := bastion.ACL{Read: "team", Write: "team", Change: "team"}
	c.do(write("/acl/team", "alice"), bastion.OpSetACL("/", bastion.ACL{Read: bastion.Everyone, Write: "team", Change: "team"}))
	c.do(bastion.OpMkdir("/hr"), bastion.OpSetACL("/hr", team), write("/hr/plans/many/one", "v"))
	c.each("/hr/plans/many", writing("v"))
	then := c.do(bastion.OpSetACL("/hr/plans", bastion.ACL{Read: "team"}))
	want := c.model()
	empty := func() {
		for _, path := range slices.Backward(slices.Sorted(maps.Keys(c.model()))) {
			if strings.HasPrefix(path, "/hr") {
				c.do(deleting(path))
			}
		}
	}
	for _, caller := range []*bastion.Client{c.root, alice} {
		for _, root := range []string{"/hr/plans/many", "/hr/plans/many/one"} {
			empty()
			plan, err := caller.PlanRevert(c.ctx, root, then)
			if is(t, err, nil); plan.Path != root || plan.Steps[0] != (bastion.RevertStep{Kind: bastion.RecordMkdir, Path: "/hr"}) {
				t.Errorf("the plan for %s begins with %v", plan.Path, plan.Steps[0])
			}
			_, err = caller.Revert(c.ctx, plan)
			is(t, err, nil)
			got := c.model()
			for _, path := range []string{"/hr", "/hr/plans", "/hr/plans/many", "/hr/plans/many/one"} {
				if got[path] != want[path] {
					t.Errorf("after a revert of %s, %s is %v, want %v", root, path, got[path], want[path])
				}
			}
		}
	}
}

func TestARevertOpensNoFileThatItSkips(t *testing.T) {
	c := startCell(t, 1, replica.Config{})
	bob := c.as("bob")
	enqueue := func(dir string) string {
		item, err := c.root.CreateSequential(c.ctx, dir+"/job-", []byte("new key"), bastion.Parents())
		is(t, err, nil)
		return item
	}
	lists := map[string]string{"team": "# ours\nalice\nbob\n", "all": "*", "gone": "bob", "idle": "bob"}
	for list, members := range lists {
		c.do(write("/acl/"+list, members), bastion.OpMkdir("/"+list), readers("/"+list, list))
	}
	enqueue("/idle")
	then := c.do(write("/team/key", "old"))
	c.do(write("/acl/team", "alice\ncarol"), write("/acl/all", "alice"), deleting("/acl/gone"), write("/acl/idle", ""), write("/team/key", "new"))

	plan := c.plan("/", then)
	closed := []string{enqueue("/team"), enqueue("/all/new"), enqueue("/gone"), "/all/new"}
	_, err := c.root.Revert(c.ctx, plan)
	is(t, err, bastion.ErrConflict)

	plan = c.plan("/", then)
	c.revert("/", then)
	for _, path := range closed {
		_, err := bob.Fetch(c.ctx, path)
		is(t, err, bastion.ErrPermission)
	}
	got := c.model()
	for path, want := range map[string]string{"/acl/team": "# ours\nalice\n", "/acl/all": "alice", "/acl/gone": "", "/acl/idle": "bob", "/team/key": "old"} {
		isSkipped := slices.ContainsFunc(plan.Steps, func(s bastion.RevertStep) bool { return s.Path == path && s.Kind == "" })
		if got[path].data != want || isSkipped != (path != "/acl/idle" && path != "/team/key") {
			t.Errorf("%s has %q, want %q; skipped: %v", path, got[path].data, want, isSkipped)
		}
	}
	if n := c.plan("/", then).Transactions(); n != 0 {
		t.Errorf("a repeat takes %d transactions", n)
	}
	c.wantAt(bob, "/team/key", c.revert("/acl/team", then), "old")
}

// The directory gets its old readers back, and only the file's own ACL is weighed.
func TestKnownIssueARevertShowsTheNameOfAFileThatItSkips(t *testing.T) {
	c := startCell(t, 1, replica.Config{})
	then := c.do(bastion.OpMkdir("/d"), readers("/d", bastion.Everyone))
	c.do(readers("/d", ""))
	_, err := c.root.CreateSequential(c.ctx, "/d/dismiss-carol-", nil)
	is(t, err, nil)
	c.revert("/d", then)
	tree, err := c.as("bob").ReadTree(c.ctx, "/d")
	is(t, err, nil)
	knownbug.Expect(t, func() error {
		if tree.Unreadable > 0 {
			return errors.New("bob finds a file that was made while its directory was closed")
		}
		return nil
	})
}

func TestARevertOfManyListsOpensNoListOnTheWay(t *testing.T) {
	// The witnesses' list keeps its members, loses one, or gains one. The auditors' has lost bob, or has gone.
	for _, witnesses := range []string{"informant", "informant\nspy", "# none"} {
		for _, dropBob := range []bastion.Op{write("/acl/auditors", "carol"), deleting("/acl/auditors")} {
			t.Run("", func(t *testing.T) {
				c := startCell(t, 1, replica.Config{})
				bob := c.as("bob")
				teams := func(members string) {
					for i := range 2 * pb.MaxListWrites {
						c.do(write(fmt.Sprint("/acl/team", i), members))
					}
				}
				teams("a\nb")
				then := c.do(write("/acl/auditors", "bob"), write("/acl/witnesses", "informant"))
				want := c.model()
				c.do(dropBob, write("/acl/witnesses", witnesses), readers("/acl/witnesses", "auditors"))
				teams("a")
				_, err := c.root.Revert(c.ctx, c.plan("/acl", then), bastion.WithProgress(func(int) {
					_, err := bob.Fetch(c.ctx, "/acl/witnesses")
					is(t, err, bastion.ErrPermission)
				}))
				if is(t, err, nil); !maps.Equal(c.model(), want) {
					t.Error("it is not as it was")
				}
			})
		}
	}
}

func TestARevertOfLongListsKeepsToTheLinesOfATransaction(t *testing.T) {
	c := startCell(t, 1, replica.Config{})
	long := strings.Repeat("a\n", pb.MaxListLines)
	c.do(write("/acl/a", long))
	then := c.do(write("/acl/b", long))
	want := c.model()
	c.do(deleting("/acl/a"), write("/acl/b", ""))
	if c.revert("/acl", then); !maps.Equal(c.model(), want) {
		t.Error("it is not as it was")
	}
}

func TestARevertOpensNoFileThatIsMadeWhileItWrites(t *testing.T) {
	c := startCell(t, 1, replica.Config{})
	bob := c.as("bob")
	c.do(write("/acl/team", "alice\nbob"), bastion.OpMkdir("/team"), readers("/team", "team"))
	then := c.each("/d", writing("good"))
	for _, opts := range [][]bastion.WriteOption{nil, {bastion.Ephemeral()}} {
		c.do(write("/acl/team", "alice"))
		c.each("/d", writing("bad"))
		var once sync.Once
		_, err := c.root.Revert(c.ctx, c.plan("/", then), bastion.WithProgress(func(int) {
			if f, _ := c.root.Fetch(c.ctx, "/d/f000"); f.Data == "good" {
				once.Do(func() { c.do(bastion.OpCreate("/team/key", []byte("new"), opts...)) })
			}
		}))
		is(t, err, bastion.ErrConflict)
		_, err = bob.Fetch(c.ctx, "/team/key")
		is(t, err, bastion.ErrPermission)
		c.do(deleting("/team/key"))
	}
}

func TestARevertOpensNoFileThatItsCallerCannotRead(t *testing.T) {
	c := startCell(t, 1, replica.Config{})
	op, bob := c.as("op"), c.as("bob")
	ops := bastion.ACL{Read: "ops", Write: "ops", Change: "ops"}
	c.do(bastion.OpSetACL("/", ops), bastion.OpMkdir("/acl"), bastion.OpSetACL("/acl", ops))
	c.do(write("/acl/ops", "op"), write("/acl/team", "alice\nbob"))
	then := c.each("/d", writing("good"))
	c.do(write("/acl/team", "alice"))
	c.each("/d", writing("bad"))
	plan, err := op.PlanRevert(c.ctx, "/", then)
	is(t, err, nil)
	var once sync.Once
	_, err = op.Revert(c.ctx, plan, bastion.WithProgress(func(int) {
		if f, _ := c.root.Fetch(c.ctx, "/d/f000"); f.Data == "good" {
			once.Do(func() { c.do(bastion.OpCreate("/key", []byte("new")), readers("/key", "team")) })
		}
	}))
	is(t, err, bastion.ErrConflict)
	_, err = bob.Fetch(c.ctx, "/key")
	is(t, err, bastion.ErrPermission)
}

// The revert's own change to a list might have hidden it.
func TestKnownIssueRevertOpensAnOlderFileThatIsHiddenAfterItHasWrittenAList(t *testing.T) {
	c := startCell(t, 1, replica.Config{})
	op, bob := c.as("op"), c.as("bob")
	ops := bastion.ACL{Read: "ops", Write: "ops", Change: "ops"}
	c.do(bastion.OpSetACL("/", ops), bastion.OpMkdir("/acl"), bastion.OpSetACL("/acl", ops))
	c.do(write("/acl/ops", "op"), write("/acl/team", "alice\nbob"), write("/key", "old"))
	then := c.each("/d", writing("good"))
	c.do(write("/acl/team", "alice\ncarol"))
	c.each("/d", writing("bad"))
	plan, err := op.PlanRevert(c.ctx, "/", then)
	is(t, err, nil)
	var once sync.Once
	_, _ = op.Revert(c.ctx, plan, bastion.WithProgress(func(int) { // it fails, sooner or later
		if f, _ := c.root.Fetch(c.ctx, "/d/f000"); f.Data == "good" {
			once.Do(func() { c.do(write("/key", "new"), readers("/key", "team")) })
		}
	}))
	knownbug.Expect(t, func() error {
		if f, _ := bob.Fetch(c.ctx, "/key"); f.Data == "new" {
			return errors.New("bob can read what was written while he was no member")
		}
		return nil
	})
}

func TestARevertThatStopsHasLeftNoParentWithWiderWriters(t *testing.T) {
	c := startCell(t, 1, replica.Config{})
	alice := c.as("alice")
	team := bastion.ACL{Read: "team", Write: "team", Change: "team"}
	c.do(write("/acl/team", "alice"), bastion.OpSetACL("/", team), bastion.OpMkdir("/hr"))
	c.each("/hr/plans", writing("v"))
	then := c.do(bastion.OpSetACL("/hr", bastion.ACL{Read: "team"}))
	want := c.model()
	c.each("/hr/plans", deleting)
	c.do(deleting("/hr/plans"), deleting("/hr"))
	revert := func(ctx context.Context, progress func(int)) error {
		plan, err := alice.PlanRevert(c.ctx, "/hr/plans", then)
		is(t, err, nil)
		_, err = alice.Revert(ctx, plan, bastion.WithProgress(progress))
		return err
	}
	ctx, stop := context.WithCancel(c.ctx)
	defer stop()
	is(t, revert(ctx, func(int) {
		if _, isMade := c.model()["/hr"]; isMade {
			stop()
		}
	}), bastion.ErrIncomplete)
	if is(t, revert(c.ctx, func(int) {}), nil); !maps.Equal(c.model(), want) {
		t.Errorf("it is not as it was: /hr has %v", c.model()["/hr"])
	}
}
