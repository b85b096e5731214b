package coord_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/bastiontest"
	"github.com/tallowmere/bastion/coord"
	"github.com/tallowmere/bastion/internal/test/expect"
)

// queueUnder returns a queue of two items, whose principal then gets a quota.
func queueUnder(t *testing.T, quota bastion.Quota) (*bastiontest.Cell, coord.Queue) {
	cell := bastiontest.Start(t, bastiontest.Leases(time.Minute, time.Minute))
	ctx, admin := cell.Context(), cell.Dial()
	expect.That(admin.Mkdir(ctx, dir, bastion.Parents())).OK(t)
	expect.That(admin.SetACL(ctx, dir, bastion.ACL{Read: bastion.Everyone, Write: bastion.Everyone})).OK(t)
	q := coord.Queue{Client: cell.Dial(bastion.WithPrincipal("team", false)), Dir: dir}
	for range 2 {
		expect.That(q.Put(ctx, nil)).OK(t)
	}
	expect.Is(t, admin.SetQuota(ctx, "team", quota), nil)
	return cell, q
}

func useUpWrites(t *testing.T, q coord.Queue) {
	for {
		_, err := q.Client.Commit(t.Context(), bastion.OpCheck(dir))
		if errors.Is(err, bastion.ErrLimit) {
			return
		}
		expect.Is(t, err, nil)
	}
}

func TestAConflictOfTheCallersOwnKeepsTheItemAtAQuotaOfWrites(t *testing.T) {
	t.Parallel()
	cell, q := queueUnder(t, bastion.Quota{Writes: 1})
	item := expect.That(q.Take(cell.Context())).OK(t)
	useUpWrites(t, q)
	expect.Is(t, item.Done(cell.Context(), bastion.OpCheck(dir, bastion.IfGeneration(0))), bastion.ErrConflict)
	expect.Is(t, item.Done(cell.Context()), nil)
}

func TestAQueueAtItsQuotaOfFilesCanBeDrained(t *testing.T) {
	t.Parallel()
	cell, q := queueUnder(t, bastion.Quota{Files: 1})
	ctx := cell.Context()
	first, second := expect.That(q.Take(ctx)).OK(t), expect.That(q.Take(ctx)).OK(t)
	expect.Is(t, first.Done(ctx), nil)
	_, err := q.Put(ctx, nil)
	expect.Is(t, err, bastion.ErrLimit)
	expect.Is(t, second.Done(ctx), nil)
	expect.That(q.Put(ctx, nil)).OK(t)
}

func TestAQueueAtItsQuotaOfWritesCanBeDrained(t *testing.T) {
	t.Parallel()
	cell, q := queueUnder(t, bastion.Quota{Writes: 1})
	useUpWrites(t, q)
	for range 2 {
		expect.Is(t, expect.That(q.Take(cell.Context())).OK(t).Done(cell.Context()), nil)
	}
}
