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

func TestACLSetRefusesAListThatDoesNotExist(t *testing.T) {
	t.Parallel()
	c := startCell(t)
	c.bastion("put", "/acl/team", "alice").wantExit(exitDone)
	c.bastion("mkdir", "/acl/folder").wantExit(exitDone)
	c.bastion("put", "/f", "one").wantExit(exitDone)
	c.bastion("acl", "set", "/f", "--read", "team", "--change", "team").wantExit(exitDone)
	for _, flag := range []string{"--read", "--write", "--change"} {
		c.bastion("acl", "set", "/f", flag, "taem").wantFailure(exitNo, "/acl/taem does not exist")
	}
	c.bastion("acl", "set", "/f", "--read", "folder").wantFailure(exitNo, "/acl/folder is a directory")
	c.bastion("--as", "alice", "get", "/f").wantExit(exitDone)

	// Alice may not read the list, but is still told whether it exists.
	c.bastion("--as", "alice", "acl", "set", "/f", "--write", "team").wantExit(exitDone)
	c.bastion("--as", "alice", "acl", "set", "/f", "--write", "taem").wantFailure(exitNo, "/acl/taem does not exist")

	c.bastion("acl", "set", "/f", "--read", "later", "--allow-missing").wantExit(exitDone)
	c.bastion("--as", "alice", "get", "/f").wantExit(exitForbidden)
}
