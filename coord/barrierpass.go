package coord

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tallowmere/bastion"
)

// passTimeout is how long past the end of its context a party may take to record that it passes. It covers a failover.
const passTimeout = 5 * time.Second

// A passing deletes the confirmations of a party whose round has passed. It goes on after its caller has given up.
type passing struct {
	isOwn    bool // it deleted one, so no other call has passed in its place
	err      error
	answered chan struct{} // closed once those are set
}

type barrierParty struct {
	Barrier
	party string
}

// untoldPassings has, by barrierParty, each *passing whose caller gave up. Once the confirmations
// have gone, nothing in the cell says that the party has yet to hear so. An entry ends with its session.
var untoldPassings sync.Map

// pass deletes the party's confirmations. If it returned nil with one left, the party's next call would pass alone.
func (w *waiter) pass(ctx context.Context, s barrierState) error {
	p := &passing{answered: make(chan struct{})}
	go func() {
		defer close(p.answered)
		p.isOwn, p.err = w.recordPass(ctx, s)
	}()
	longer, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(passTimeout, cancel) })()
	select {
	case <-p.answered:
		return p.err
	case <-longer.Done():
	}
	key := barrierParty{w.Barrier, w.party}
	untoldPassings.Store(key, p)
	go func() {
		<-w.Client.Done()
		untoldPassings.Delete(key)
	}()
	return gaveUpInDoubt(ctx)
}

func (w *waiter) recordPass(ctx context.Context, s barrierState) (isOwn bool, _ error) {
	for _, name := range s.unheardPasses(w.party) {
		_, err := w.Client.Delete(context.WithoutCancel(ctx), w.file(name))
		if err != nil && !errors.Is(err, bastion.ErrNotFound) {
			w.mayHaveConfirmed = true // or an earlier call has
			return false, w.giveUp(ctx, err)
		}
		isOwn = isOwn || err == nil
	}
	for ticket, party := range s.partyOf {
		if party == w.party && ticket <= s.passed && ticket != w.ticket {
			_, _ = w.Client.Delete(ctx, w.file(party+ticketSeparator+ticket)) // if it is another session's, it goes with that
		}
	}
	_ = w.hold.Release(ctx) // which goes on, and has the others look at the gate again
	return isOwn, nil
}

// resumePass reports whether an earlier call of the party has recorded a pass that no caller has been told of.
func (b Barrier) resumePass(ctx context.Context, party string) (bool, error) {
	key := barrierParty{b, party}
	entry, ok := untoldPassings.Load(key)
	if !ok {
		return false, nil
	}
	p := entry.(*passing)
	select {
	case <-p.answered:
		return untoldPassings.CompareAndDelete(key, p) && p.isOwn, nil
	case <-ctx.Done():
		return false, gaveUpInDoubt(ctx)
	}
}
