package main

import (
	"context"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/ops/admin"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/test/expect"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

func TestAddressFromStatusOutlastsASecondRestore(t *testing.T) {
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
		expect.That(admin.Restore(backup, admin.Restoration{Incarnation: incarnation, Replace: true}, *cfg, nil)).OK(t)
		expect.Is(t, cell.Restart(0), nil)
		return expect.That(cell.AwaitHealthy()).OK(t)
	}
	printed := addressOf(restore(1))
	restore(2)
	expect.Equal(t, expect.That(bastion.FetchStatus(ctx, printed)).OK(t).Cell, "restored-2")
}
