package main

import (
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/tallowmere/bastion/internal/test/testcell"
)

func TestElectFromAShell(t *testing.T) {
	t.Parallel()
	c := startCell(t)
	observer := c.bastion("leader", "--watch", "/primary")
	observer.stdout.await(t, "? no leader\n")
	a := c.bastion("elect", "/primary", "a:1")
	a.stdout.await(t, "leading /primary:exclusive:")
	observer.stdout.await(t, "a:1\n")

	b := c.bastion("elect", "--json", "/primary", "b:1")
	a.signal(syscall.SIGSTOP)
	b.stdout.await(t, `"state":"leading"}`)
	observer.stdout.await(t, "b:1\n")
	a.signal(syscall.SIGCONT)
	if out := a.wantExit(exitLockLost); !strings.HasSuffix(out, "\nlost\n") || strings.Count(out, "leading") != 1 {
		t.Errorf("the frozen leader said %q", out)
	}

	b.signal(syscall.SIGTERM)
	b.wantExit(exitDone)
	c.bastion("leader", "/primary").wantFailure(exitNo, "no leader")
}

func TestElectTellsItsReaderBeforeAnotherLeads(t *testing.T) {
	t.Parallel()
	c := startCell(t, "--session-lease=1m")
	said := filepath.Join(t.TempDir(), "said")
	elect := func() *process {
		return start(t, "sh", "-c", `exec bastion --cell $0 elect /primary a:1 >>$1`, c.Cell, said)
	}
	awaitLeaders := func(n int) (text []byte) {
		eventually(t, "a leader", func() bool {
			text, _ = os.ReadFile(said) // which is absent at first
			return strings.Count(string(text), "leading") == n
		})
		return text
	}
	first := elect()
	awaitLeaders(1)
	elect()
	first.signal(syscall.SIGTERM)
	if text := awaitLeaders(2); !strings.Contains(string(text), "\nlost\nleading") {
		t.Errorf("the two leaders said %q", text)
	}
	first.wantExit(exitDone)
}

func TestElectResignsAtAHangup(t *testing.T) {
	t.Parallel()
	if signal.Ignored(syscall.SIGHUP) {
		t.Skip("the command would inherit an ignored SIGHUP")
	}
	c := startCell(t, "--session-lease=1m")
	leader := c.bastion("elect", "/primary", "a:1")
	leader.stdout.await(t, "leading")
	leader.signal(syscall.SIGHUP)
	if out := leader.wantExit(exitDone); !strings.HasSuffix(out, "\nlost\n") {
		t.Errorf("the leader said %q", out)
	}
	c.bastion("leader", "/primary").wantFailure(exitNo, "no leader")
}

func TestElectResignsWhenItsReaderLeaves(t *testing.T) {
	t.Parallel()
	c := startCell(t, "--session-lease=1m")
	pipeline := start(t, "sh", "-c", `{ bastion --cell $0 elect /primary a:1; echo status $? >&2; } | head -1`, c.Cell)
	pipeline.stdout.await(t, "leading")
	pipeline.wantFailure(exitDone, "status 0")
	c.bastion("leader", "/primary").wantFailure(exitNo, "no leader")
}

func TestAnAddressThatCouldNotBeWithdrawnIsReported(t *testing.T) {
	t.Parallel()
	c := startCell(t, "--session-lease=1m", "--grace=10m")
	leader, member := c.bastion("elect", "/primary", "a:1"), c.bastion("join", "/index", "a:1")
	leader.stdout.await(t, "leading")
	member.stdout.await(t, " is in ")
	kill(t, c.Processes[0].PID, syscall.SIGKILL)
	leader.signal(syscall.SIGTERM)
	member.signal(syscall.SIGTERM)
	leader.wantFailure(exitDone, "a:1 may stay in /primary")
	member.wantFailure(exitDone, "a:1 may stay in /index")
}

func TestDig(t *testing.T) {
	t.Parallel()
	testcell.Tool(t, "dig")
	c := startCell(t)
	server := c.bastion("dns", "--listen", "127.0.0.1:0")
	server.stdout.await(t, "\n")
	host, port, _ := net.SplitHostPort(strings.Fields(server.stdout.String())[4])
	dig := func(want string, args ...string) {
		t.Helper()
		if out := start(t, append([]string{"dig", "@" + host, "-p", port, "+timeout=30"}, args...)...).wantExit(0); !strings.Contains(out, want) {
			t.Fatalf("dig %q lacks %q", args, want)
		}
	}
	c.bastion("elect", "/storage/primary", "10.0.0.7:9000").stdout.await(t, "leading")
	member := c.bastion("join", "/index", "[2001:db8::1]:80")
	member.stdout.await(t, " is in ")
	c.bastion("group", "/index").stdout.await(t, "[2001:db8::1]:80\n")

	dig("10.0.0.7\n", "+short", "primary.storage.bastion")
	dig("0 1 9000 ip-0a000007.primary.storage.bastion.\n", "+short", "+tcp", "_http._tcp.primary.storage.bastion", "SRV")
	dig("2001:db8::1\n", "+short", "index.bastion", "AAAA")
	dig("status: NXDOMAIN", "absent.bastion")
	member.signal(syscall.SIGTERM)
	member.wantExit(exitDone)
	dig("flags: qr aa rd; QUERY: 1, ANSWER: 0, AUTHORITY: 1", "index.bastion", "AAAA")

	watcher := c.bastion("group", "--watch", "/index")
	watcher.stdout.await(t, "\n")
	kill(t, c.Processes[0].PID, syscall.SIGKILL)
	watcher.stdout.await(t, "? the session is in jeopardy") // so the server's far shorter cache lease is over too
	dig("status: SERVFAIL", "primary.storage.bastion")
}
