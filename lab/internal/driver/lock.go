package driver

import (
	"context"
	"time"

	"github.com/tallowmere/bastion/lab/internal/figures"
	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/system"
)

const (
	addressSize   = 64
	checkInterval = time.Second
)

// A lockClaim is one session's claim to one lock, from asking to letting go.
type lockClaim struct {
	session *session
	claim   history.Claim
	lock    system.Lock
	address string          // the file that the holder writes under its sequencer
	frozen  <-chan struct{} // closed at the next silence
	lost    bool            // the holder could not confirm that it held the lock, and had not resigned
}

func (s *session) newLockClaim(lockset string, item int) *lockClaim {
	return &lockClaim{
		session: s, address: s.layout.addresses[lockset].at(item),
		claim: history.Claim{Grant: history.Grant{Lock: s.layout.locks[lockset].at(item)}},
	}
}

// tryLock is the first half of the lock operation. The second goes on by itself.
func (s *session) tryLock(ctx context.Context, stream *stream, item int, shared bool) (err error) {
	t := s.newLockClaim(stream.On, item)
	t.claim.Shared = shared
	if t.lock, err = s.acquire(ctx, &t.claim); t.claim.Outcome != history.Done {
		s.recorder.Claim(t.claim)
		return err
	}
	t.begin()
	s.busy.Go(func() {
		due := t.hold(t.claim.End.Add(stream.Hold.Duration), false)
		began, err := history.Now(), t.end()
		s.record(timing{op: opRelease, due: due, began: began, err: err, failureExpected: s.failureExpected()})
	})
	return nil
}

// campaign stands for election again and again, until the session leaves.
func (s *session) campaign() {
	elect := s.group.Elect
	r := s.w.Rand("campaign "+s.group.name, s.slot, s.turn)
	if first := s.slot % s.w.Locksets[elect.On].Count; elect.Ordered && s.slot != first && s.turn == 0 {
		s.awaitLeader(first)
	}
	for s.gate.wait(s.stay.Done()) && s.stay.Err() == nil && s.conn.Err() == nil {
		t := s.newLockClaim(elect.On, s.slot%s.w.Locksets[elect.On].Count)
		t.claim.Elected = true
		var err error
		if t.lock, err = s.acquire(s.stay, &t.claim); err != nil {
			s.recorder.Claim(t.claim)
			if s.stay.Err() == nil {
				s.problem("campaign", err)
			}
			sleep(s.stay, checkInterval)
			continue
		}
		until := history.Never
		if elect.Hold.Duration > 0 {
			until = t.claim.End.Add(time.Duration(r.ExpFloat64() * float64(elect.Hold.Duration)))
		}
		t.lead(until, elect.Check)
	}
}

// awaitLeader waits until the session in one of the group's slots holds a lock, or this one leaves.
func (s *session) awaitLeader(slot int) {
	for s.stay.Err() == nil && !s.shard.grantBoard.holding(s.group.name)[slot] {
		sleep(s.stay, 10*time.Millisecond)
	}
}

func (t *lockClaim) lead(until history.Time, check bool) {
	s := t.session
	t.begin()
	written, err := t.write(s.client, false)
	s.problem("publishing an address", err)
	if written.Outcome == history.Done {
		t.claim.Announced = written.End
		t.hold(until, check)
	}
	if lost := t.lost || written.Outcome != history.Done || s.conn.Err() != nil; lost && !s.silenced.Load() && !s.predatesOutage() {
		s.meter.update(func(p *figures.Part) { p.LeadersLost++ })
	}
	s.problem("resigning", t.end())
}

// begin follows the grant. A silence while it waited was not a holder's.
func (t *lockClaim) begin() {
	t.frozen = t.session.gate.shutting()
	t.announce(false)
}

func (t *lockClaim) announce(over bool) {
	s := t.session
	s.shard.grantBoard.post(notice{t.claim.Grant, t.lock.Sequencer, slot{s.group.name, s.slot}, over}, nil)
}

func (t *lockClaim) write(through *client, woken bool) (history.Change, error) {
	change := history.Change{Path: t.address, Guard: t.claim.Grant, Woken: woken}
	return through.write(t.session.ctx, change, addressSize, t.lock.Sequencer)
}

// hold keeps the lock until a time, or until it is lost or the session leaves,
// and returns when the release fell due.
func (t *lockClaim) hold(until history.Time, check bool) history.Time {
	s := t.session
	nextCheck := history.Never
	if check {
		nextCheck = history.Now().Add(checkInterval)
	}
	for {
		select {
		case <-t.frozen:
		case <-s.stay.Done():
		case <-time.After(min(until, nextCheck).Sub(history.Now())):
		}
		switch now := history.Now(); {
		case isDone(t.frozen):
			if !t.wake() {
				return history.Now()
			}
			now = history.Now()
			until, nextCheck = max(until, now), max(nextCheck, now)
		case s.stay.Err() != nil:
			t.lastCheck()
			return history.Now()
		case now >= until:
			return until
		case now >= nextCheck:
			valid, err := s.check(s.ctx, t.claim.Grant, t.lock.Sequencer)
			s.record(timing{op: opHolderCheck, due: nextCheck, began: now, err: err, failureExpected: s.failureExpected()})
			if !valid {
				t.lost = true
				return history.Now()
			}
			// One that was held up is not followed by a burst, which would count as lag.
			nextCheck = max(nextCheck.Add(checkInterval), history.Now())
		}
	}
}

// lastCheck reads a grant back, as the files will be: it too must be durable (P1).
func (t *lockClaim) lastCheck() {
	if s := t.session; s.conn.Err() == nil {
		valid, err := s.check(s.ctx, t.claim.Grant, t.lock.Sequencer)
		t.lost = !valid && err == nil
		s.problem("last check", err)
	}
}

// wake waits out a silence, and then writes as if nothing had happened. It
// reports whether the lock turned out to be still held.
func (t *lockClaim) wake() bool {
	s := t.session
	if !s.gate.wait(s.ctx.Done()) {
		return false
	}
	t.frozen = s.gate.shutting()
	s.meter.update(func(p *figures.Part) { p.StaleWrites++ })
	written, err := t.write(s.client, true)
	if err != nil {
		// The library knew better, but the fence is for those who don't: the
		// write goes on through a live session, as through a storage server.
		written, err = t.write(s.shard.helpers.member(s.slot), true)
	}
	if err != nil && s.ctx.Err() == nil {
		s.meter.problem("write on waking", err)
	}
	return written.Outcome == history.Done
}

// end releases the lock and records the claim.
func (t *lockClaim) end() (err error) {
	s := t.session
	t.announce(true)
	// A crashed session releases nothing, so it must keep the lock for its lease.
	if err = s.ctx.Err(); err == nil && s.gate.wait(s.ctx.Done()) {
		err = s.release(s.ctx, &t.claim, t.lock)
	}
	s.recorder.Claim(t.claim)
	return err
}
