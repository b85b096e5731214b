package main

import (
	"testing"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/test/expect"
)

// Making the directory, taking the lock and publishing are three writes, so at least one is refused.
func TestElectOutlastsARefusalForItsRateOfWrites(t *testing.T) {
	t.Parallel()
	c, ctx := startCell(t, "--session-lease=1m"), t.Context()
	admin := expect.That(bastion.Dial(ctx, c.Cell)).OK(t)
	defer admin.Close()
	expect.That(admin.Mkdir(ctx, "/primary")).OK(t)
	expect.That(admin.SetACL(ctx, "/primary", bastion.ACL{Read: bastion.Everyone, Write: bastion.Everyone})).OK(t)
	expect.Is(t, admin.SetQuota(ctx, "a", bastion.Quota{Writes: 1}), nil)
	limited := expect.That(bastion.Dial(ctx, c.Cell, bastion.WithPrincipal("a", false))).OK(t)
	defer limited.Close()
	expect.That(candidacy{path: "/primary", address: "a:1"}.win(ctx, limited)).OK(t)
	expect.Equal(t, c.bastion("leader", "/primary").wantExit(exitDone), "a:1\n")
}
