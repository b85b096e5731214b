package coord_test

import (
	"testing"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/bastiontest"
	"github.com/tallowmere/bastion/coord"
	"github.com/tallowmere/bastion/internal/test/expect"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

func TestKnownIssueQueueAtItsQuotaCannotBeDrained(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	ctx, admin := cell.Context(), cell.Dial()
	expect.That(admin.Mkdir(ctx, dir, bastion.Parents())).OK(t)
	expect.That(admin.SetACL(ctx, dir, bastion.ACL{Read: bastion.Everyone, Write: bastion.Everyone})).OK(t)
	expect.Is(t, admin.SetQuota(ctx, "team", bastion.Quota{Files: 1}), nil)
	q := coord.Queue{Client: cell.Dial(bastion.WithPrincipal("team", false)), Dir: dir}
	expect.That(q.Put(ctx, nil)).OK(t)
	knownbug.Expect(t, func() error {
		_, err := q.Take(ctx)
		if err != nil {
			expect.Is(t, err, bastion.ErrLimit)
		}
		return err
	})
}
