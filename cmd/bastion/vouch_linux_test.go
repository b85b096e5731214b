package main

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/server/replica"
)

func TestEveryCallerIsToldThatTheCellAwaitsAVouch(t *testing.T) {
	t.Parallel()
	c := startCell(t, "--replicas=3", "--grace=2m")
	client, err := bastion.Dial(t.Context(), c.Cell)
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	for _, p := range c.Processes {
		kill(t, p.PID, syscall.SIGKILL)
	}
	awaitAll(t, dead, c.pids()...)
	for _, p := range c.Processes[:2] {
		start(t, append(p.Argv, "--witness-dir", t.TempDir())...) // as after a reboot
	}

	overHTTP := func(path string) string {
		resp, err := http.Get("http://" + c.Processes[0].HTTP + path) //nolint:noctx // the server has a timeout
		if err != nil {
			return ""
		}
		defer resp.Body.Close()
		body, _ := io.ReadAll(resp.Body)
		return string(body)
	}
	eventually(t, "the alert fires", func() bool { return strings.Contains(overHTTP("/metrics"), "\nbastion_replica_awaits_vouch 1") })
	c.bastion("put", "/a", "b", "--timeout=3s").wantFailure(3, "bastion vouch")
	c.bastion("handover", "--timeout=3s").wantFailure(3, "bastion vouch r1 r2")
	eventually(t, "an open session is told", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := client.Fetch(ctx, "/a")
		return strings.Contains(err.Error(), "bastion vouch")
	})

	c.bastion("vouch", "r1", "r2").wantExit(0)
	eventually(t, "its errors are plain again", func() bool {
		_, err := client.Fetch(t.Context(), "/absent")
		return errors.Is(err, bastion.ErrNotFound) && !strings.Contains(err.Error(), "vouch")
	})
}

// The directory is of cell version 3, so nothing shows its age.
func TestDevStartsOnAnOldDirectory(t *testing.T) {
	t.Parallel()
	c := startCell(t, "--replicas=3")
	cfg := replica.Config{Cell: query[bastion.Status](c, "status").Cell, Logger: slog.New(slog.DiscardHandler)}
	c.dev.signal(syscall.SIGTERM)
	c.dev.wantExit(0)
	for _, p := range c.Processes {
		cfg.Members = append(cfg.Members, replica.Member{Name: p.Name, Addr: p.Addr})
	}
	for _, p := range c.Processes {
		cfg.Name, cfg.Dir = p.Name, p.Data
		err := errors.Join(
			os.RemoveAll(p.Data),
			replica.FoundWith(cfg, 3, func(func(state.Record) error) error { return nil }),
		)
		if err != nil {
			t.Fatal(err)
		}
	}
	c.start()
	c.dev.stderr.await(t, "vouched for a disk")
	c.bastion("put", "/a", "b").wantExit(0)
}
