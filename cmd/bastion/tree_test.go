package main

import "testing"

func TestASubtreeIsListedAndWatched(t *testing.T) {
	t.Parallel()
	c := startCell(t)
	c.bastion("put", "/t/a/b", "one").wantExit(0)
	c.bastion("put", "/t-other", "").wantExit(0)
	ls := c.bastion("ls", "-R", "/t")
	if ls.wantExit(0); ls.stdout.String() != "/t/a\n/t/a/b\n" {
		t.Errorf("ls -R printed %q", ls.stdout.String())
	}
	c.bastion("ls", "-R", "/absent").wantExit(exitNo)
	c.bastion("ls", "-R", "/t-other").wantExit(exitNo)

	watch := c.bastion("watch", "-R", "/t")
	watch.stdout.await(t, `"one"`)
	c.bastion("put", "/t/c/d", "two").wantExit(0)
	c.bastion("rm", "/t/c/d").wantExit(0)
	watch.stdout.await(t, "\"two\"\n/t/c/d absent\n")
	c.bastion("watch", "-R", "--json", "/t").stdout.await(t, `Z","writer":"anonymous"}`)
}

func TestASubtreeIsRemoved(t *testing.T) {
	t.Parallel()
	c := startCell(t)
	for _, path := range []string{"/t/a/b", "/t/a-b/c", "/t-other"} {
		c.bastion("put", path, "x").wantExit(0)
	}
	c.bastion("rm", "-r", "/").wantExit(exitUsage)
	c.bastion("rm", "-r", "/t", "--if-generation", "1").wantExit(exitNo)
	c.bastion("get", "/t/a/b").wantExit(0)
	c.bastion("rm", "-r", "/t").wantExit(0)
	c.bastion("rm", "-r", "/t").wantExit(exitNo)
	c.bastion("rm", "-r", "/t-other").wantExit(0)
}

func TestRemovalThatLeavesAHiddenNodeSaysSo(t *testing.T) {
	t.Parallel()
	c := startCell(t)
	c.bastion("acl", "set", "/", "--read", "*", "--write", "*").wantExit(0)
	c.bastion("put", "/t/open", "x").wantExit(0)
	c.bastion("mkdir", "/t/hidden").wantExit(0)
	c.bastion("acl", "set", "/t/hidden", "--read", "").wantExit(0)
	c.bastion("rm", "-r", "/t", "--as", "alice").wantFailure(exitNo, "part of /t may have been deleted; nodes that you may not read: 1")
}
