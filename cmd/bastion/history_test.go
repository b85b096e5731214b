package main

import (
	"fmt"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

func TestHistoryIsFollowedThroughAProxyInTLSWhileTheMasterIsKilled(t *testing.T) {
	t.Parallel()
	c := startCell(t, "--tls", "--replicas=3", "--proxies=1")
	authority := filepath.Dir(c.Certs)
	c.bastion("certs", "issue", "alice", "--dir", authority).wantExit(0)
	admin := func(args ...string) *process { return c.bastion(append(args, "--certs", c.Certs)...) }
	alice := func(args ...string) *process {
		return c.bastion(append(args, "--certs", filepath.Join(authority, "alice"), "--pin", "--cell", c.Processes[3].Addr)...)
	}
	admin("mkdir", "/d").wantExit(0)
	admin("acl", "set", "/d", "--read", "*", "--write", "*").wantExit(0)
	admin("put", "/secret", "v").wantExit(0)
	follower := alice("history", "-R", "--follow", "--json", "/d")
	alice("put", "/d/f", "good").wantExit(0)
	follower.stdout.await(t, `"principal":"alice"`)
	good := fmt.Sprint(query[metadata](c, "stat", "/d/f", "--certs", c.Certs).Generation)

	master := query[struct{ Master string }](c, "status", "--certs", c.Certs).Master
	for _, p := range c.Processes {
		if p.Name == master {
			kill(t, p.PID, syscall.SIGKILL)
		}
	}
	admin("rm", "/d/f").wantExit(0)
	follower.stdout.await(t, `"op":"delete"`)
	if got := alice("get", "--at", good, "/d/f").wantExit(0); got != "good" {
		t.Errorf("it was %q", got)
	}
	alice("revert", "/d", "--to", good).wantExit(0)
	alice("history", "/secret").wantFailure(exitForbidden, "may not read")
	alice("history", "purge", "/d").wantFailure(exitForbidden, "only administrators")
	admin("history", "purge", "/d").wantExit(0)
	follower.stdout.await(t, `"op":"purge"`)
	follower.signal(syscall.SIGINT)
	if lines := follower.wantExit(0); strings.Count(lines, "\n") != 4 || strings.Count(lines, `"op":"put"`) != 2 {
		t.Errorf("the follower printed:\n%s", lines)
	}
}
