package session

import (
	"fmt"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// ErrReleased is the fate of a claim that its owner has let go.
var ErrReleased = pb.Errorf(pb.Code_RELEASED, "the lock has been released")

// errMayHaveCreated is for a claim that was turned away after it had joined the queue (P8).
var errMayHaveCreated = pb.Errorf(pb.Code_UNKNOWN_OUTCOME, "the claim may have created the file")

// A Claim is one attempt to take a lock, from the request to the release.
type Claim struct {
	acquire  *Call
	await    *Call // once it is queued
	released bool
}

// Acquire claims a lock, and calls done once: with the grant, or with why
// there is none.
func (s *Session) Acquire(now clock.Instant, a *pb.Acquire, done func(*pb.Sequencer, error)) *Claim {
	s.advance(now)
	c := &Claim{}
	report := func(r *pb.Reply, err error) {
		if r.GetError().GetCode() == pb.Code_STALE { // the claim has gone, and we did not release it (A3)
			err = pb.Errorf(pb.Code_PERMISSION, "%s: the right to write was lost during the wait for the lock", a.Path)
			if a.Create && c.await != nil {
				err = fmt.Errorf("%w; %w", err, errMayHaveCreated)
			}
		}
		done(r.GetGrant(), err)
	}
	c.acquire = &Call{request: &pb.Request{Change: &pb.Change{Acquire: a}}, window: &s.calls.changes}
	c.acquire.done = func(r *pb.Reply, err error) {
		if err != nil || r.Grant != nil {
			report(r, err)
			return
		}
		c.await = s.calls.submit(&Call{request: &pb.Request{Await: &pb.Await{Claim: r.Id}}, mayBlock: true, done: report})
	}
	s.calls.submit(c.acquire)
	return c
}

// Sent reports whether the cell may have heard of the claim.
func (c *Claim) Sent() bool { return c.acquire.sends > 0 }

// Holding returns nil while the owner of a granted claim may act as holder (L3).
func (s *Session) Holding(now clock.Instant, c *Claim) error {
	if c.released {
		return ErrReleased
	}
	return s.Err(now) // mutant:L3-Holding
}

// Release lets go of a claim at whatever stage it is, and calls done when the
// cell has. It cannot be cancelled: no grant is left behind.
func (s *Session) Release(now clock.Instant, c *Claim, done func(error)) {
	s.advance(now)
	c.released = true // before the cell can grant it to another (L4) // mutant:L4-Release
	if c.await != nil {
		s.calls.cancel(c.await, ErrReleased)
	}
	if c.acquire.sends == 0 {
		s.calls.cancel(c.acquire, ErrReleased)
		done(nil)
		return
	}
	release := &Call{
		request: &pb.Request{Change: &pb.Change{Release: c.acquire.request.Id}},
		window:  &s.calls.changes,
		done:    func(_ *pb.Reply, err error) { done(err) },
	}
	if c.acquire.phase == finished {
		s.calls.submit(release)
		return
	}
	// The Acquire may be anywhere. Follow it in its own lane: if it arrives
	// first it is undone, and if it arrives second it is refused.
	s.calls.supersede(c.acquire, release, ErrReleased)
}
