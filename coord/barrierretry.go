package coord

// A new ticket or a withdrawal voids all the confirmations of its round. If many parties wait with
// a timeout and call again, one would always do so before the rest had confirmed. So a call that
// fails leaves its ticket for a moment, and the party's next call on that client takes it over.

import (
	"context"
	"sync"
	"time"

	"github.com/tallowmere/bastion/internal/recipe"
)

// retryGap is for how long. It is a variable for the sake of a test.
var retryGap = 250 * time.Millisecond

// A leftTicket is that of a call that has just failed.
type leftTicket struct {
	*waiter
	until time.Time
}

// leftTickets has each *leftTicket, by barrierParty. Whoever removes one must use or withdraw it.
var leftTickets sync.Map

func (w *waiter) leaveTicket() {
	key, left := barrierParty{w.Barrier, w.party}, &leftTicket{w, time.Now().Add(retryGap)}
	if other, ok := leftTickets.Swap(key, left); ok {
		go other.(*leftTicket).withdraw()
	}
	time.AfterFunc(retryGap, func() {
		if leftTickets.CompareAndDelete(key, left) {
			w.withdraw()
		}
	})
}

// getTicket takes over the one that the party has just left, unless that has passed: another call may have used its pass.
func (w *waiter) getTicket(ctx context.Context) error {
	if entry, ok := leftTickets.LoadAndDelete(barrierParty{w.Barrier, w.party}); ok {
		left := entry.(*leftTicket)
		if time.Now().Before(left.until) {
			switch s, err := w.read(ctx); {
			case err != nil && ctx.Err() != nil:
				return left.giveUp(ctx, err)
			case left.ticket > s.passed && s.partyOf[left.ticket] == w.party:
				*w = *left.waiter
				w.round = ""
				return nil
			}
		}
		go left.withdraw()
	}
	return recipe.RetryOverQuota(ctx, func() error { return w.takeTicket(ctx) })
}
