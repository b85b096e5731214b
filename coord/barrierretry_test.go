package coord

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/bastiontest"
	"github.com/tallowmere/bastion/internal/test/expect"
)

// A new ticket would need a new confirmation from every party, so a large round of such parties would never pass.
func TestAPartyThatCallsAgainAtOnceChangesNothing(t *testing.T) {
	defer func(usual time.Duration) { retryGap = usual }(retryGap) // so it is not parallel
	retryGap = time.Hour
	cell := bastiontest.Start(t, bastiontest.Leases(time.Minute, time.Minute))
	ctx, b := cell.Context(), Barrier{Client: cell.Dial(), Dir: "/b", Parties: 2}
	expect.That(b.Client.CreateSequential(ctx, "/b/rounds/1.slow+", nil, bastion.Ephemeral(), bastion.Parents())).OK(t)
	names := func() []string { return expect.That(b.Client.List(ctx, b.roundsDir())).OK(t).Names() }
	waitUntil := func(isTime func() bool) {
		ctx, giveUp := context.WithCancel(ctx)
		ended := make(chan error, 1)
		go func() { ended <- b.Wait(ctx, "a", 1) }()
		for ok := false; !ok && ctx.Err() == nil; ok = isTime() {
			time.Sleep(100 * time.Millisecond)
		}
		giveUp()
		expect.Is(t, <-ended, bastion.ErrUnknownOutcome)
	}
	var first []string
	waitUntil(func() bool { first = names(); return len(first) == 3 })
	waitUntil(func() bool { return true })
	if now := names(); !slices.Equal(now, first) {
		t.Errorf("the files were %v, and are %v", first, now)
	}
	ended := make(chan error, 1)
	go func() { ended <- b.Wait(ctx, "a", 1) }()
	expect.Is(t, errors.Join(b.Wait(ctx, "slow", 1), <-ended), nil)
}
