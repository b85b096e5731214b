package admin

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

// A joiner halts if its program is too old for the cell. Here a recorded dispute halts it, which needs no second program.
func TestAddingAReplicaThatHaltsFailsWithItsReason(t *testing.T) {
	t.Parallel()
	cell, err := testcell.Start(1, replica.Config{})
	must(t, err)
	t.Cleanup(func() { must(t, cell.Close()) })
	cfg, addr := cell.Configs[0], testcell.PortsFor(t).Addr(0)
	cfg.Name, cfg.Dir = "joiner", t.TempDir()
	cfg.Members = append(slices.Clone(cfg.Members), replica.Member{Name: cfg.Name, Addr: addr})
	must(t, os.WriteFile(filepath.Join(cfg.Dir, "DISPUTED"), []byte(": its reason"), 0o644))
	joiner, err := replica.Start(cfg)
	must(t, err)
	t.Cleanup(func() { must(t, joiner.Close()) })

	_, err = Cell{Addrs: cell.Addrs()}.AddMember(withLongTimeout(t), cfg.Name, addr)
	if err == nil || !strings.Contains(err.Error(), "its reason") {
		t.Errorf("got %v", err)
	}
}
