package admin

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/test/knownbug"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

func TestKnownIssueOldCellServesBesideARestorationAtOtherAddresses(t *testing.T) {
	t.Parallel()
	ctx, backup := withLongTimeout(t), filepath.Join(t.TempDir(), "backup")
	old, err := testcell.Start(1, replica.Config{})
	must(t, err)
	t.Cleanup(func() { must(t, old.Close()) })
	_, err = Cell{Addrs: old.Addrs()}.Backup(ctx, ctx, backup)
	must(t, errors.Join(err, old.Replicas[0].Close()))
	cfg := replica.Config{Cell: "restored", Name: "r", Dir: t.TempDir(), Logger: old.Configs[0].Logger}
	cfg.Members = []replica.Member{{Name: "r", Addr: testcell.PortsFor(t).Addr(0)}}
	_, err = Restore(backup, Restoration{Incarnation: 1}, cfg, nil)
	must(t, err)
	restored, err := replica.Start(cfg)
	must(t, err)
	t.Cleanup(func() { must(t, restored.Close()) })
	write := func(addr string) error {
		client, err := bastion.Dial(ctx, addr)
		if err != nil {
			return err
		}
		_, err = client.Write(ctx, "/file", nil)
		return errors.Join(err, client.Close())
	}
	must(t, write(restored.Addr()))
	must(t, old.Restart(0))
	knownbug.Expect(t, func() error {
		if write(old.Addrs()) == nil {
			return errors.New("both cells took a write")
		}
		return nil
	})
}
