package election_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/tallowmere/bastion/bastiontest"
	"github.com/tallowmere/bastion/election"
)

// A lastMoment is a context whose deadline is always a nanosecond away.
type lastMoment struct{ context.Context }

func (lastMoment) Deadline() (time.Time, bool) { return time.Now().Add(time.Nanosecond), true }

func TestCampaignThatMakesItsDirectoryIsNotShed(t *testing.T) {
	cell := bastiontest.Start(t, bastiontest.Leases(time.Minute, time.Minute))
	ctx, c := lastMoment{cell.Context()}, cell.Dial()
	var busy sync.WaitGroup
	for i := range 16 { // so that calls queue at the proxy
		busy.Go(func() {
			for j := range 10 {
				if _, err := election.Campaign(ctx, c, fmt.Sprint("/", i, "-", j)); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	busy.Wait()
}
