package coord_test

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/bastiontest"
	"github.com/tallowmere/bastion/coord"
	"github.com/tallowmere/bastion/internal/test/expect"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// Each consumer's first claim is held back until all have made theirs, as if they came within one round trip.
func TestKnownIssueConsumersAllClaimTheSameItem(t *testing.T) {
	t.Parallel()
	const consumers = 4
	cell := bastiontest.Start(t, bastiontest.Leases(30*time.Second, time.Minute))
	ctx := cell.Context()
	producer := coord.Queue{Client: cell.Dial(), Dir: dir}
	links := make([]tap, consumers)
	var queues []coord.Queue
	for i := range links {
		expect.That(producer.Put(ctx, nil)).OK(t)
		c := expect.That(bastion.Dial(ctx, cell.Addrs(), bastion.WithDialer(links[i].dial))).OK(t)
		defer c.Close()
		queues = append(queues, coord.Queue{Client: c, Dir: dir})
	}

	var takers sync.WaitGroup
	defer takers.Wait()
	held, release := context.WithCancel(ctx)
	defer release()
	claim := regexp.MustCompile(`item-\d+\+taken`)
	claims := make(chan string, consumers)
	for i, q := range queues {
		var first sync.Once
		hook := func(b []byte) {
			if name := claim.Find(b); name != nil {
				first.Do(func() { claims <- string(name) })
				<-held.Done()
			}
		}
		links[i].beforeWrite.Store(&hook)
		takers.Go(func() {
			if _, err := q.Take(ctx); err != nil {
				t.Error(err)
			}
		})
	}
	claimed := map[string]bool{}
	for range consumers {
		select {
		case name := <-claims:
			claimed[name] = true
		case <-ctx.Done():
			t.Fatal("a consumer made no claim")
		}
	}
	knownbug.Expect(t, func() error {
		if len(claimed) == 1 {
			return fmt.Errorf("%d consumers claimed one item of %d", consumers, consumers)
		}
		return nil
	})
}

// The deletion of the first call's ticket is held back until the round has passed with that ticket.
func TestKnownIssueLateWithdrawalOnAnotherClientCountsAPartyTwice(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t, bastiontest.Leases(time.Minute, time.Minute))
	ctx, others, second := cell.Context(), cell.Dial(), barrierOf(2, cell.Dial())
	var link tap
	first := expect.That(bastion.Dial(ctx, cell.Addrs(), bastion.WithDialer(link.dial))).OK(t)
	defer first.Close()
	names := func() []string { return expect.That(others.List(ctx, dir)).OK(t).Names() }

	held, release := context.WithCancel(ctx)
	defer release()
	withdrawing, withdraw := context.WithCancel(ctx)
	defer withdraw()
	ticket := regexp.MustCompile(`/a\+\d{20}`)
	hook := func(b []byte) {
		if ticket.Match(b) {
			withdraw()
			<-held.Done()
		}
	}
	link.beforeWrite.Store(&hook)
	call, giveUp := context.WithCancel(ctx)
	ended := startWaiting(call, barrierOf(2, first), "a")
	awaitChildren(t, cell, 1)
	firstTicket := names()[0]
	giveUp()
	expect.Is(t, <-ended, context.Canceled)
	<-withdrawing.Done()

	last := expect.That(others.CreateSequential(ctx, dir+"/b+", nil, bastion.Ephemeral())).OK(t)
	expect.That(others.CreateSequential(ctx, dir+"/c+", nil, bastion.Ephemeral())).OK(t)
	call, giveUp = context.WithCancel(ctx)
	ended = startWaiting(call, second, "a")
	awaitChildren(t, cell, 5) // four tickets, and a's confirmation
	giveUp()
	expect.Is(t, <-ended, bastion.ErrUnknownOutcome)
	expect.That(others.Write(ctx, dir+"/gate", []byte(strings.TrimPrefix(last, dir+"/b+")))).OK(t)
	release()
	for slices.Contains(names(), firstTicket) {
		time.Sleep(5 * time.Millisecond)
	}

	knownbug.Expect(t, func() error {
		if err := second.Wait(cancelledAfter(ctx, time.Second), "a"); err != nil {
			return fmt.Errorf("the round passed with the party, which now waits in the next: %w", err)
		}
		return nil
	})
}
