package coord

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/bastiontest"
	"github.com/tallowmere/bastion/internal/test/expect"
)

// A new ticket or a withdrawal would void every confirmation, so a large round of such parties would never pass.
func TestAPartyThatCallsAgainAtOnceChangesNothing(t *testing.T) {
	defer func(usual time.Duration) { retryGap = usual }(retryGap) // so it is not parallel
	retryGap = time.Hour
	cell := bastiontest.Start(t, bastiontest.Leases(time.Minute, time.Minute))
	ctx, b := cell.Context(), Barrier{Client: cell.Dial(), Dir: "/b", Parties: 2}
	expect.That(b.Client.CreateSequential(ctx, "/b/slow+", nil, bastion.Ephemeral(), bastion.Parents())).OK(t)
	names := func() []string { return expect.That(b.Client.List(ctx, b.Dir)).OK(t).Names() }
	waitUntil := func(isTime func() bool) {
		ctx, giveUp := context.WithCancel(ctx)
		ended := make(chan error, 1)
		go func() { ended <- b.Wait(ctx, "a") }()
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
	go func() { ended <- b.Wait(ctx, "a") }()
	expect.Is(t, errors.Join(b.Wait(ctx, "slow"), <-ended), nil)
}

// The second call confirms the first one's ticket, since its own is behind another party's.
func TestAPartyThatCallsAgainOnAnotherClientCountsOnce(t *testing.T) {
	defer func(usual time.Duration) { retryGap = usual }(retryGap) // so it is not parallel
	retryGap = time.Hour
	cell := bastiontest.Start(t, bastiontest.Leases(time.Minute, time.Minute))
	ctx, others := cell.Context(), cell.Dial()
	first := Barrier{Client: cell.Dial(), Dir: "/b", Parties: 2}
	second := Barrier{Client: cell.Dial(), Dir: "/b", Parties: 2}
	w := &waiter{Barrier: first, party: "a"}
	expect.Is(t, w.takeTicket(ctx), nil)
	last := expect.That(others.CreateSequential(ctx, "/b/b+", nil, bastion.Ephemeral())).OK(t)
	expect.That(others.CreateSequential(ctx, "/b/c+", nil, bastion.Ephemeral())).OK(t)

	again, giveUp := context.WithCancel(ctx)
	defer giveUp()
	ended := make(chan error, 1)
	go func() { ended <- second.Wait(again, "a") }()
	for len(expect.That(first.read(ctx)).OK(t).confirmations[w.ticket]) == 0 {
		time.Sleep(5 * time.Millisecond)
	}
	giveUp()
	expect.Is(t, <-ended, bastion.ErrUnknownOutcome)
	expect.That(others.Write(ctx, "/b/gate", []byte(strings.TrimPrefix(last, "/b/b+")))).OK(t)
	w.withdraw()

	if len(expect.That(first.read(ctx)).OK(t).unheardPasses("a")) == 0 {
		t.Fatal("nothing says that the round passed with the party")
	}
	expect.Is(t, second.Wait(ctx, "a"), nil)
}
