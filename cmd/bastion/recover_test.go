package main

import (
	"strings"
	"syscall"
	"testing"

	"github.com/tallowmere/bastion/internal/test/expect"
)

func TestJoinAndWatchesOutlastTheirSessions(t *testing.T) {
	t.Parallel()
	c := startCell(t, "--session-lease=3s")
	names, members := c.bastion("watch", "/index"), c.bastion("group", "--watch", "/index")
	member := c.bastion("join", "/index", "a:1")
	names.stdout.await(t, "a:1@")
	members.stdout.await(t, "a:1\n")
	member.stdout.await(t, " is in ")
	signalAll := func(s syscall.Signal) {
		names.signal(s)
		members.signal(s)
		member.signal(s)
	}
	signalAll(syscall.SIGSTOP)
	expect.Eventually(t, "the cell has no sessions", func() bool {
		return !strings.Contains(c.bastion("sessions", "--json").wantExit(exitDone), `"address"`)
	})
	signalAll(syscall.SIGCONT)

	member.stderr.await(t, "a:1 may be missing from /index")
	names.stderr.await(t, "waiting for another session")
	members.stdout.await(t, "? the session has expired")
	c.bastion("join", "/index", "b:1")
	members.stdout.await(t, "a:1 b:1\n")
	names.stdout.await(t, "b:1@")
	member.signal(syscall.SIGTERM)
	member.wantExit(exitDone)
	expect.Equal(t, c.bastion("group", "/index").wantExit(exitDone), "b:1\n")
}
