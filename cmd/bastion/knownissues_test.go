package main

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/ops/admin"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/test/expect"
	"github.com/tallowmere/bastion/internal/test/knownbug"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

func TestKnownIssueAddressFromStatusDiesAtASecondRestore(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), testcell.Timeout)
	defer cancel()
	dir := t.TempDir()
	backup := filepath.Join(dir, "backup")
	cell := expect.That(testcell.Start(1, replica.Config{})).OK(t)
	t.Cleanup(func() { expect.Is(t, cell.Close(), nil) })
	expect.That(admin.Cell{Addrs: cell.Addrs()}.Backup(ctx, ctx, backup)).OK(t)
	restore := func(incarnation uint64) bastion.Status {
		expect.Is(t, cell.Replicas[0].Close(), nil)
		cfg := &cell.Configs[0]
		cfg.Cell = fmt.Sprint("restored-", incarnation)
		cfg.Dir = filepath.Join(dir, cfg.Cell)
		expect.That(admin.Restore(backup, admin.Restoration{Incarnation: incarnation}, *cfg, nil)).OK(t)
		expect.Is(t, cell.Restart(0), nil)
		return expect.That(cell.AwaitHealthy()).OK(t)
	}
	printed := addressOf(restore(1))
	restore(2)
	knownbug.Expect(t, func() error {
		for patience := time.Second; ; patience *= 2 { // until a starved server has been heard
			briefly, cancel := context.WithTimeout(t.Context(), patience)
			_, err := bastion.FetchStatus(briefly, printed)
			cancel()
			if err == nil || strings.Contains(err.Error(), `cell "restored-2"`) {
				return err
			}
			if patience > testcell.Timeout {
				t.Fatal(err)
			}
		}
	})
}
