package history_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/bastion"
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

func TestKnownIssueARevertOfManyListsWidensOneBeforeItClosesAnother(t *testing.T) {
	c := startCell(t, 1, replica.Config{})
	teams := func(members string) {
		for i := range 100 {
			c.do(write(fmt.Sprint("/acl/team", i), members))
		}
	}
	teams("a")
	then := c.do(write("/acl/auditors", "bob"), write("/acl/witnesses", "informant"))
	c.do(write("/acl/auditors", "carol"), readers("/acl/witnesses", "auditors"))
	teams("a\nb")
	plan, err := c.root.PlanRevert(c.ctx, "/acl", then)
	is(t, err, nil)
	last := map[string]int{}
	for i, step := range plan.Steps {
		last[step.Path] = i
	}
	knownbug.Expect(t, func() error {
		if plan.Transactions() > 1 && last["/acl/auditors"] < last["/acl/witnesses"] {
			return errors.New("bob is an auditor again while auditors may still read the witnesses")
		}
		return nil
	})
}
