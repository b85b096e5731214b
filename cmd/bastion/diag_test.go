package main

import (
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

type holders struct {
	Claims []struct{ Session struct{ ID string } }
}

func TestEvictionFreesALockAndStopsItsHolder(t *testing.T) {
	t.Parallel()
	c := startCell(t)
	holder := c.bastion("lock", "--lock-delay=0", "/l", "--", "sh", "-c", "echo holding; exec sleep 600")
	holder.stdout.await(t, "holding")
	c.bastion("evict", query[holders](c, "holders", "/l").Claims[0].Session.ID).wantExit(0)
	c.bastion("lock", "-n", "/l", "--", "true").wantExit(0)
	holder.wantExit(exitLockLost)
}

func TestSlowNamesAFrozenCacher(t *testing.T) {
	t.Parallel()
	c := startCell(t)
	c.bastion("put", "/f", "old").wantExit(0)
	eventually(t, "a write is held up", func() bool { // on a slow machine the cache lease may lapse first
		watcher := c.bastion("watch", "/f")
		watcher.stdout.await(t, "/f")
		watcher.signal(syscall.SIGSTOP)
		c.bastion("put", "/f", "new").wantExit(0)
		return strings.Contains(c.bastion("slow").wantExit(0), "never answered")
	})
}

func TestStatusCountsTheFailuresLeft(t *testing.T) {
	t.Parallel()
	c := startCell(t, "--replicas=3")
	eventually(t, "one is spare", func() bool { return query[cellStatus](c, "status").Spare == 1 })
	kill(t, c.Processes[0].PID, syscall.SIGKILL)
	eventually(t, "none is spare", func() bool {
		return strings.Contains(c.bastion("status").wantExit(0), "cannot take another failure")
	})
}

func TestQuestionsAndMetricsOverTLS(t *testing.T) {
	t.Parallel()
	c := startCell(t, "--tls")
	certs := filepath.Dir(c.Certs)
	start(t, "bastion", "certs", "issue", "--dir", certs, "ann").wantExit(0)
	c.bastion("--certs", c.Certs, "slow").wantExit(0)
	c.bastion("--certs", filepath.Join(certs, "ann"), "slow").wantFailure(exitForbidden, "administrator")
	c.bastion("slow").wantExit(exitForbidden)
	c.httpsClient("ann").want(200, "GET", "/console/overview", "")
	if metrics := c.httpsClient("ann").want(200, "GET", "/metrics", ""); !strings.Contains(metrics, "bastion_certificate_expiry_timestamp_seconds ") {
		t.Errorf("the certificate's expiry is not in:\n%s", metrics)
	}
}

func TestHostileNamesCannotDriveATerminal(t *testing.T) {
	for name, want := range map[string]string{"/plain é": "/plain é", "/a\x1b[2J": `"/a\x1b[2J"`, "/a\tb": `"/a\tb"`, "/\u202eb": `"/\u202eb"`} {
		if got := printable(name); got != want {
			t.Errorf("shown(%q) = %s, want %s", name, got, want)
		}
	}
}

func TestSlowShowsWaitsThatNameNoCacher(t *testing.T) {
	text := slowWritesText(&pb.SlowWrites{
		Current: []*pb.SlowWrite{{Name: "/now", Proxies: []string{"a:1"}}},
		Recent:  []*pb.SlowWrite{{Name: "/lately", Proxies: []string{"b:1"}}, {Name: "/under-an-older-master"}},
	})
	for _, want := range []string{"/now", "proxy a:1", "/lately", "proxy b:1", "/under-an-older-master"} {
		if !strings.Contains(text, want) {
			t.Errorf("no %q in:\n%s", want, text)
		}
	}
}

func TestSlowSaysHowAChangesTimeDivided(t *testing.T) {
	parts := []*pb.SlowChange_Part{{Cause: "queue", Seconds: 0.1}, {Cause: "commit", Seconds: 0.4}, {Cause: "poll", Seconds: 0.001}}
	text := slowWritesText(&pb.SlowWrites{
		Epoch:         7,
		Recent:        []*pb.SlowWrite{{Name: "/f", Epoch: 7, WaitedSeconds: 2, InheritedSeconds: 0.5}},
		RecentChanges: []*pb.SlowChange{{Kind: "write", Name: "/a\nb", Epoch: 7, Cause: "refused", Refusal: "no room; try again", Unfinished: true}},
		WorstChanges:  []*pb.SlowChange{{Kind: "release", Epoch: 6, Master: "r1", WaitedSeconds: 0.501, Cause: "commit", Parts: parts, SlowestSyncSeconds: 0.39}},
	})
	for _, want := range []string{"2s (500ms inherited)", `"write /a\nb"`, "; no room; unfinished\n", "commit 400ms, queue 100ms; r1's slowest sync took 390ms; epoch 6\n"} {
		if !strings.Contains(text, want) {
			t.Errorf("no %q in:\n%s", want, text)
		}
	}
}
