package load

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/lab/internal/torture/record"
)

const (
	lockDelay = time.Second
	// releaseWithin is long, since a release that is confirmed proves the most.
	releaseWithin = 30 * time.Second
)

// lockOnce takes the room's lock, uses it for a while, and releases it.
func (s *session) lockOnce(ctx context.Context, rng *rand.Rand, v *visit) {
	lock := s.acquire(ctx, rng, v)
	if lock == nil {
		return
	}
	sequencer := lock.Sequencer()
	v.sequencer.Store(&sequencer)
	for n := 1 + rng.IntN(6); n > 0 && sleep(ctx, about(rng, paces[s.suite])); n-- {
		s.actAsHolder(ctx, rng, v, lock)
	}
	if s.client.Err() != nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), releaseWithin)
	defer cancel()
	op := s.begin(record.Release, v.room)
	op.Revision = sequencer.Number
	s.log.finish(op, lock.Release(ctx))
}

// acquire returns nil if it gets no grant.
func (s *session) acquire(ctx context.Context, rng *rand.Rand, v *visit) grant {
	ctx, cancel := withCallTimeout(ctx, rng)
	defer cancel()
	op := s.begin(record.Acquire, v.room)
	op.Shared, op.Delay = rng.IntN(3) == 0, time.Duration(rng.IntN(2))*lockDelay
	lock, err := s.client.acquire(ctx, lockRequest{Path: s.room(v.room), Shared: op.Shared, Wait: rng.IntN(3) != 0, Delay: op.Delay})
	if err == nil {
		op.Revision = lock.Sequencer().Number
	}
	s.log.finish(op, err)
	return lock
}

// actAsHolder is careless: it writes whether or not the lock is still its own.
func (s *session) actAsHolder(ctx context.Context, rng *rand.Rand, v *visit, lock grant) {
	sequencer := lock.Sequencer()
	op := s.begin(record.Hold, v.room)
	op.Revision = sequencer.Number
	s.log.finish(op, lock.Err())

	ctx, cancel := withCallTimeout(ctx, rng)
	defer cancel()
	if rng.IntN(3) == 0 {
		s.check(ctx, v, sequencer)
	} else {
		s.change(ctx, rng, v, &sequencer, drawSteps(rng, v))
	}
}

func (s *session) check(ctx context.Context, v *visit, sequencer bastion.Sequencer) {
	op := s.begin(record.Check, v.room)
	op.Revision = sequencer.Number
	s.log.finish(op, s.client.Check(ctx, sequencer))
}
