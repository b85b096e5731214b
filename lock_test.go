package bastion_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
)

func TestAnAcquireThatGivesUpSaysWhetherItsClaimWasSent(t *testing.T) {
	ctx, c, dir := dial(t)
	_, err := c.Acquire(ctx, dir)
	is(t, err, nil)
	waiting, giveUp := context.WithCancel(ctx)
	go func() {
		defer giveUp()
		for info, err := c.LockInfo(ctx, dir); err == nil && len(info.Waiters) == 0; info, err = c.LockInfo(ctx, dir) {
			time.Sleep(time.Millisecond)
		}
	}()
	_, err = c.Acquire(waiting, dir)
	is(t, err, bastion.ErrUnavailable)
	is(t, err, bastion.ErrUnknownOutcome)
	is(t, err, context.Canceled)

	_, err = c.Acquire(waiting, dir)
	is(t, err, bastion.ErrUnavailable)
	equal(t, errors.Is(err, bastion.ErrUnknownOutcome), false)
}
