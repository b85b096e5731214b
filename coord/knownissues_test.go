package coord_test

import (
	"context"
	"errors"
	"testing"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/bastiontest"
	"github.com/tallowmere/bastion/coord"
	"github.com/tallowmere/bastion/internal/test/expect"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// waitsAlone fails if a party passes a barrier at which nobody else waits.
func waitsAlone(ctx context.Context, b coord.Barrier) error {
	if b.Wait(ctx, "b") == nil {
		return errors.New("it passed alone")
	}
	return nil
}

func TestKnownIssueBarrierCountsAPartyThatWasCutOffAndGaveUp(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	gone, b := coord.Barrier{Client: cell.Dial(), Dir: dir, Parties: 2}, coord.Barrier{Client: cell.Dial(), Dir: dir, Parties: 2}
	ctx, giveUp := context.WithCancel(cell.Context())
	ended := make(chan error)
	go func() { ended <- gone.Wait(ctx, "a") }()
	awaitChildren(t, cell, 1)
	cell.Disconnect(gone.Client)
	defer cell.Reconnect(gone.Client)
	giveUp()
	expect.Is(t, <-ended, context.Canceled)
	knownbug.Expect(t, func() error { return waitsAlone(cell.Context(), b) })
}

func TestKnownIssueBarrierCountsARestartedPartyInTwoRounds(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	b := coord.Barrier{Client: cell.Dial(), Dir: dir, Parties: 2}
	ctx, stop := context.WithCancel(cell.Context())
	expect.That(b.Client.CreateSequential(ctx, dir+"/a+", nil, bastion.Ephemeral(), bastion.Parents())).OK(t) // as a run that was killed left
	expect.Is(t, b.Wait(ctx, "b"), nil)
	ended := make(chan error)
	go func() { ended <- b.Wait(ctx, "a") }() // which is still at its first round
	knownbug.Expect(t, func() error { return waitsAlone(ctx, b) })
	stop()
	<-ended
}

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
