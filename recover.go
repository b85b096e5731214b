package bastion

// A Client is one session for ever, so that a lock can never come back unasked. What should outlast an expiry
// asks for the session that replaces it. That is opened only once somebody asks, and is shared by all who do.

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

const (
	// A replacement begins with a random pause, of up to firstBackoff. That doubles, up to longestBackoff,
	// for each that follows the last within backoffResetsAfter, as when an operator keeps evicting.
	firstBackoff       = time.Second
	longestBackoff     = 32 * firstBackoff
	backoffResetsAfter = 4 * longestBackoff
	// promptRecovery is how long a first replacement takes at most, if the cell is well.
	promptRecovery = 2 * firstBackoff
)

// Recover returns c until its session expires, and then a client with a new session, for which it waits until ctx
// ends. That has none of the old one's locks, ephemeral files, watchers or cache. All callers share it, and it is
// replaced in its turn. Do not close it when you are done: closing it or c closes both, and Recover then fails with ErrClosed.
//
// It keeps to the same cell, and fails with ErrInvalid or ErrPermission, as [Client.Redial] does.
// A later call tries again, after a longer pause.
func (c *Client) Recover(ctx context.Context) (*Client, error) {
	for {
		latest, attempt, err := c.recovery.latestOrAttempt()
		if attempt == nil {
			return latest, err
		}
		select {
		case <-attempt.done:
		case <-ctx.Done():
			return nil, latest.explain(unavailable(ctx))
		}
		if attempt.err != nil {
			return nil, attempt.err
		}
	}
}

// Current is [Client.Recover] for a call that should fail in an outage, and not wait for its end:
//
//	f, err := c.Current(ctx).Read(ctx, path)
//
// It waits only during the first two seconds of a recovery. If there is no new
// session, it returns the client of the last, whose calls fail.
func (c *Client) Current(ctx context.Context) *Client {
	if _, attempt, _ := c.recovery.latestOrAttempt(); attempt != nil {
		select {
		case <-attempt.done:
		case <-time.After(promptRecovery - time.Since(attempt.began)):
		case <-ctx.Done():
		}
	}
	return c.recovery.latest.Load()
}

// A recovery is shared by a client that was dialled and all that replace it.
type recovery struct {
	latest atomic.Pointer[Client] // all before it have expired; it changes only under mu

	mu        sync.Mutex
	closed    bool
	attempt   *recoveryAttempt // nil unless one is under way
	backoff   time.Duration    // of the last attempt
	lastEnded time.Time        // likewise
}

type recoveryAttempt struct {
	began  time.Time
	cancel context.CancelFunc
	done   chan struct{}
	err    error // read it only once done
}

// latestOrAttempt returns the latest client and, if that has expired, the attempt to replace it, which it begins if need be.
func (r *recovery) latestOrAttempt() (*Client, *recoveryAttempt, error) {
	if latest := r.latest.Load(); !latest.hasEnded() {
		return latest, nil, nil // with no mutex, since cache hits come this way
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.closed {
		return nil, nil, ErrClosed
	}
	latest := r.latest.Load()
	if latest.hasEnded() && r.attempt == nil {
		ctx, cancel := context.WithCancel(context.Background())
		r.attempt = &recoveryAttempt{began: time.Now(), cancel: cancel, done: make(chan struct{})}
		r.backoff = nextBackoff(r.backoff, time.Since(r.lastEnded))
		go r.replace(ctx, latest, r.backoff)
	}
	return latest, r.attempt, nil
}

func (c *Client) hasEnded() bool {
	select {
	case <-c.Done():
		return true
	default:
		return false
	}
}

func nextBackoff(last, sinceLast time.Duration) time.Duration {
	if sinceLast >= backoffResetsAfter {
		return firstBackoff
	}
	return min(2*last, longestBackoff)
}

// replace carries out r.attempt.
func (r *recovery) replace(ctx context.Context, expired *Client, backoff time.Duration) {
	next, err := expired.redialAfter(ctx, backoff)

	r.mu.Lock()
	defer r.mu.Unlock()
	if err == nil {
		next.recovery = r
		r.latest.Store(next)
	}
	if r.closed {
		err = ErrClosed
	}
	r.attempt.err = err
	r.attempt.cancel()
	close(r.attempt.done)
	r.attempt = nil
	r.lastEnded = time.Now()
}

// redialAfter outlasts a refusal for a quota, against which the cell may still count the expired session.
func (c *Client) redialAfter(ctx context.Context, backoff time.Duration) (*Client, error) {
	for clock.Sleep(ctx, backoff-rand.N(backoff*3/4)) {
		next, err := c.Redial(ctx)
		if !errors.Is(err, ErrLimit) {
			return next, err
		}
		backoff = max(backoff, promptRecovery)
	}
	return nil, unavailable(ctx)
}

// stop ends recovery for good, and returns the last client, which may still be open.
func (r *recovery) stop() *Client {
	r.mu.Lock()
	r.closed = true
	attempt := r.attempt
	r.mu.Unlock()
	if attempt != nil {
		attempt.cancel()
		<-attempt.done
	}
	return r.latest.Load()
}
