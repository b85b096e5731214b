package main

import "testing"

func TestOpeningTheWholeTreeLeavesTheListsShut(t *testing.T) {
	t.Parallel()
	c := startCell(t, "--replicas=1")
	c.bastion("put", "/acl/team", "alice").wantExit(exitDone)
	c.bastion("put", "/d/f", "one").wantExit(exitDone)
	c.bastion("acl", "set", "/", "-R", "--read", "team", "--write", "*").wantExit(exitDone)
	c.bastion("--as", "bob", "put", "/d/f", "two").wantExit(exitDone)
	c.bastion("--as", "bob", "put", "/acl/team", "bob").wantFailure(exitForbidden, "bob may not write /acl/team")

	c.bastion("--as", "bob", "handover").wantFailure(exitForbidden, "for administrators")
	c.bastion("--as", "bob", "lock", "/d/f", "--", "sh", "-c", `test "$BASTION_AS" = bob`).wantExit(exitDone)

	watch := c.bastion("--as", "alice", "watch", "/d/f")
	watch.stdout.await(t, `"two"`)
	c.bastion("rm", "/acl/team").wantExit(exitDone)
	watch.wantFailure(exitForbidden, "alice may not read /d/f")
}
