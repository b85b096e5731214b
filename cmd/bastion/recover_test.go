package main

import (
	"context"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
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

func TestWatchKeepsToItsTimeoutOnlyInItsFirstSession(t *testing.T) {
	t.Parallel()
	c := startCell(t, "--session-lease=1m", "--grace=10m")
	session := expect.That(bastion.Dial(t.Context(), c.Cell)).OK(t)
	defer session.Close()
	kill(t, c.Processes[0].PID, syscall.SIGSTOP)
	defer kill(t, c.Processes[0].PID, syscall.SIGCONT)
	expect.Eventually(t, "the cell is silent", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := session.Fetch(ctx, "/absent")
		return ctx.Err() != nil && err != nil
	})

	g := &globals{conn: &connector{timeout: time.Millisecond}, out: &printer{}}
	expect.Is(t, g.followInSession(t.Context(), session, "/setting", false, true), bastion.ErrUnavailable)
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	if err := g.followInSession(ctx, session, "/setting", false, false); ctx.Err() == nil {
		t.Errorf("in a later session the watch gave up: %v", err)
	}
}

func TestJoinStaysThoughItCannotPrint(t *testing.T) {
	t.Parallel()
	c := startCell(t, "--session-lease=1m")
	member := start(t, "sh", "-c", `exec bastion --cell $0 join /index a:1 1</dev/null`, c.Cell)
	member.stderr.await(t, "cannot be printed")
	expect.Equal(t, c.bastion("group", "/index").wantExit(exitDone), "a:1\n")
	member.signal(syscall.SIGTERM)
	member.wantExit(exitDone)
}
