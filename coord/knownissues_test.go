package coord_test

import (
	"context"
	"fmt"
	"regexp"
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
