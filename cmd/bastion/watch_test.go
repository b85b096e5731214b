package main

import (
	"fmt"
	"testing"
)

func TestWatchPrintsTheGenerationThatGuardsAChange(t *testing.T) {
	t.Parallel()
	c := startCell(t)
	c.bastion("put", "/d/f", "one").wantExit(0)
	c.bastion("acl", "set", "-R", "/d", "--read", "*").wantExit(0)
	for _, path := range []string{"/d/f", "/d"} {
		watch := c.bastion("watch", path)
		watch.stdout.await(t, "\n")
		var generation string
		fmt.Sscanf(watch.stdout.String(), path+" generation %s", &generation)
		c.bastion("rm", path, "--if-generation", generation).wantExit(0)
	}
}

func TestWatchFollowsANameThatChangesKind(t *testing.T) {
	t.Parallel()
	c := startCell(t)
	c.bastion("mkdir", "/k").wantExit(0)
	watches := []*process{c.bastion("watch", "/k"), c.bastion("watch", "--children", "/k")}
	expect := func(text string) {
		for _, watch := range watches {
			watch.stdout.await(t, text)
		}
	}
	expect("children []")
	c.bastion("rm", "/k").wantExit(0)
	for _, value := range []string{"one", "two"} {
		c.bastion("put", "/k", value).wantExit(0)
		expect(fmt.Sprintf("%q", value))
	}
	c.bastion("rm", "/k").wantExit(0)
	c.bastion("put", "/k/a", "").wantExit(0)
	expect(`children ["a"]`)
	c.bastion("put", "/k/b", "").wantExit(0)
	expect(`children ["a" "b"]`)
}

func TestWatchesEndWhenTheirReaderDoes(t *testing.T) {
	t.Parallel()
	c := startCell(t)
	for _, command := range []string{"watch /w", "leader --watch /w", "group --watch /w"} {
		start(t, "bash", "-o", "pipefail", "-c", "bastion --cell "+c.Cell+" "+command+" | head -n 1").wantExit(0)
	}
	if n := query[cellStatus](c, "status").Sessions; n != 0 {
		t.Errorf("%d sessions were left open", n)
	}
}
