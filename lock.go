package bastion

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/pb"
)

// A LockOption says how a lock is to be taken.
type LockOption func(*lockOptions)

type lockOptions struct {
	shared, create bool
	delay          time.Duration
}

// Shared takes the lock beside any other shared holders, instead of alone.
func Shared() LockOption { return func(o *lockOptions) { o.shared = true } }

// LockDelay keeps others out for d, at most a minute, if this session expires
// while it holds the lock. It protects servers that cannot check sequencers
// from requests still on their way. A release has no delay.
//
// That gain was not measured. It is off because every successor of a dead holder waits
// so much longer, and a checked sequencer protects better. Turn it on for a server that
// cannot check one. See journal/locks.md.
func LockDelay(d time.Duration) LockOption { return func(o *lockOptions) { o.delay = d } }

// CreateIfAbsent makes an empty file, and its parents, if there is no node to lock.
// It is one change with the claim, so a claim that is refused creates nothing.
// One that joins the queue has made the file, which stays. If Acquire fails after
// that, its error is ErrUnknownOutcome too.
func CreateIfAbsent() LockOption { return func(o *lockOptions) { o.create = true } }

// A Lock is one grant of an advisory lock. It lasts until it is released or
// the session ends, whatever becomes of the master or of the node.
type Lock struct {
	driver    *driver
	claim     *session.Claim
	sequencer Sequencer

	release    sync.Once
	released   chan struct{}
	releaseErr error
}

// Acquire takes the lock of the node at path, waiting its turn behind all who
// asked before. Each call is a claimant of its own, even within one session.
//
// If ctx ends first, it fails with ErrUnavailable and withdraws the claim. If
// the claim had been sent, the error is ErrUnknownOutcome too: the lock may be
// granted before the cell hears of the withdrawal, and if the session expires
// first, others wait for its lock-delay. For the same reason ErrExpired and
// ErrClosed are ErrUnknownOutcome too, if the claim had been sent.
func (c *Client) Acquire(ctx context.Context, path string, opts ...LockOption) (*Lock, error) {
	return c.acquire(ctx, &pb.Acquire{Path: path, Wait: true}, opts)
}

// TryAcquire is Acquire, but fails with ErrBusy rather than wait its turn.
func (c *Client) TryAcquire(ctx context.Context, path string, opts ...LockOption) (*Lock, error) {
	return c.acquire(ctx, &pb.Acquire{Path: path}, opts)
}

func (c *Client) acquire(ctx context.Context, a *pb.Acquire, opts []LockOption) (*Lock, error) {
	var o lockOptions
	for _, opt := range opts {
		opt(&o)
	}
	a.Shared, a.Create, a.LockDelay = o.shared, o.create, int64(o.delay)
	if ctx.Err() != nil {
		return nil, unavailable(ctx)
	}
	l := &Lock{driver: &c.driver, released: make(chan struct{})}
	grants := newResults[*pb.Sequencer]()
	c.driver.stepInTurn(func(now clock.Instant) { l.claim = c.driver.session.Acquire(now, a, grants.put) })

	var err error
	select {
	case grant := <-grants:
		if unanswered(grant.err) {
			return nil, l.withdraw(grant.err)
		}
		if grant.err != nil {
			return nil, grant.err
		}
		l.sequencer = sequencer(grant.value)
		// The grant may have been long on its way, and the lease have run out since.
		if err = c.awaitSafe(ctx); err == nil {
			return l, nil
		}
	case <-ctx.Done():
		err = unavailable(ctx)
	}
	return nil, l.withdraw(err)
}

// unanswered reports whether a claim failed because its context or its session ended, and not because the cell refused it.
func unanswered(err error) bool {
	return errors.Is(err, ErrUnavailable) || errors.Is(err, ErrExpired) || errors.Is(err, ErrClosed)
}

// withdraw gives up a claim for the given reason, and adds to that if the cell may yet grant it (P8).
func (l *Lock) withdraw(reason error) error {
	l.startRelease()
	var sent bool
	l.driver.step(func(clock.Instant) { sent = l.claim.Sent() })
	if sent {
		return fmt.Errorf("%w; %w", reason, errClaimInDoubt)
	}
	return reason
}

var errClaimInDoubt = kind(pb.Code_UNKNOWN_OUTCOME, "the claim is being withdrawn, but may be granted before the cell hears of that")

// Sequencer returns the proof of this grant, for others to check.
func (l *Lock) Sequencer() Sequencer { return l.sequencer }

// Err returns nil if the lock is held at this moment. Otherwise it returns
// ErrJeopardy, which may pass, or ErrExpired, ErrClosed or ErrReleased.
// If the wall clock has just been stepped past the lease's end, it waits up to a second for the cell's word.
func (l *Lock) Err() (err error) {
	l.driver.stepOnceSure(func(now clock.Instant) { err = l.driver.session.Holding(now, l.claim) })
	return err
}

// Release lets the lock go to whoever is next. If ctx ends first, the release
// still goes on. It may be called more than once.
func (l *Lock) Release(ctx context.Context) error {
	l.startRelease()
	select {
	case <-l.released:
		return l.releaseErr
	case <-ctx.Done():
		return errors.Join(ErrUnknownOutcome, ctx.Err())
	}
}

func (l *Lock) startRelease() {
	l.release.Do(func() {
		l.driver.step(func(now clock.Instant) {
			l.driver.contexts.end(l, ErrReleased) // mutant:L3-startRelease
			l.driver.session.Release(now, l.claim, func(err error) {
				l.releaseErr = err
				close(l.released)
			})
		})
	})
}

// Check returns nil if the grant that a sequencer stands for is in force, and
// ErrStale if it is not. It always asks the master.
func (c *Client) Check(ctx context.Context, s Sequencer) error {
	_, err := c.query(ctx, &pb.Request{Check: s.message()})
	return err
}

// LockInfo is the state of a lock at one moment.
type LockInfo struct {
	// Generation rises each time that the lock goes from free to held.
	Generation uint64
	// Holders and Waiters are in order of arrival, and list only the first 10,000 each.
	Holders, Waiters []Claim
	// HolderCount and WaiterCount count them all, whether they are listed or not.
	HolderCount, WaiterCount int
}

// A Claim is one holder of a lock, or one that waits for it.
type Claim struct {
	Session uint64
	Mode    Mode
	Number  uint64 // of its sequencer; 0 for a waiter
	Delayed bool   // it has expired, and its lock-delay is running
}

// LockInfo says who holds a node's lock and who waits. It always asks the master.
func (c *Client) LockInfo(ctx context.Context, path string) (LockInfo, error) {
	reply, err := c.query(ctx, &pb.Request{Inspect: &pb.Inspect{Path: path}})
	info := reply.GetLock()
	return LockInfo{
		Generation: info.GetGeneration(),
		Holders:    claims(info.GetHolders()),
		Waiters:    claims(info.GetWaiters()),
		// During an upgrade the master may be one that sends no counts.
		HolderCount: max(int(info.GetHolderCount()), len(info.GetHolders())),
		WaiterCount: max(int(info.GetWaiterCount()), len(info.GetWaiters())),
	}, err
}

func claims(from []*pb.LockInfo_Claim) []Claim {
	var to []Claim
	for _, c := range from {
		to = append(to, Claim{c.Session, mode(c.Shared), c.Number, c.Delayed})
	}
	return to
}
