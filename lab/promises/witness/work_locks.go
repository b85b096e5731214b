package witness

import (
	"context"
	"math/rand/v2"
	"path"
	"time"

	"github.com/tallowmere/bastion"
)

// contendedLocks are numbered after the witnesses' own, which each holds for as long as it can.
const contendedLocks = 3

func (w *witness) contendForLocks(ctx context.Context) {
	w.runSessions(ctx, func(ctx context.Context, s session) {
		s.join(ctx)
		for s.rest(ctx, 1) {
			s.hold(ctx, s.Acquire, w.Index, false, 1<<30)
		}
	})
	w.runSessions(ctx, func(ctx context.Context, s session) { // the successor of the next witness
		for s.rest(ctx, 100) {
			s.hold(ctx, s.Acquire, (w.Index+1)%w.Of, false, 1)
		}
	})
	for lock := range contendedLocks {
		w.runSessions(ctx, func(ctx context.Context, s session) {
			s.join(ctx)
			for s.rest(ctx, 5) {
				how := s.Acquire
				if rand.N(4) == 0 {
					how = s.TryAcquire
				}
				s.hold(ctx, how, w.Of+lock, rand.N(3) == 0, 1+rand.N(1+4*lock))
			}
		})
	}
	w.runSessions(ctx, inspect)
}

type acquirer func(context.Context, string, ...bastion.LockOption) (*bastion.Lock, error)

// hold takes a lock, acts as its holder for some turns, and lets it go.
func (s session) hold(ctx context.Context, acquire acquirer, which int, shared bool, turns int) {
	opts := []bastion.LockOption{bastion.CreateIfAbsent()}
	if shared {
		opts = append(opts, bastion.Shared())
	}
	var lock *bastion.Lock
	grant := s.do(Event{Verb: acquires, Path: child(locksDir, which), Shared: shared}, func(e *Event) (err error) {
		if lock, err = acquire(ctx, e.Path, opts...); err == nil {
			e.Number = lock.Sequencer().Number
		}
		return err
	})
	if grant.Outcome != done {
		return
	}
	for ; turns > 0 && s.rest(ctx, 5); turns-- {
		s.do(about(lock.Sequencer(), believes), func(*Event) error { return lock.Err() })
		s.fence(ctx, lock.Sequencer())
	}
	s.do(about(lock.Sequencer(), releases), func(*Event) error { return lock.Release(ctx) })
}

func about(q bastion.Sequencer, v verb) Event {
	return Event{Verb: v, Path: q.Path, Number: q.Number, Shared: q.Mode == bastion.ModeShared}
}

// fence publishes a sequencer, by a write that it guards. It soon gives up, and so leaves writes astray.
func (s session) fence(ctx context.Context, q bastion.Sequencer) {
	ctx, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
	defer cancel()
	write := bastion.OpWrite(child(fencesDir, path.Base(q.Path)), []byte(q.String()), bastion.Parents(), bastion.IfHeld(q))
	s.change(ctx, about(q, fences), write)
}

// inspect stands for the servers that holders send commands to. It tries each
// sequencer when it finds it, and again later, whatever has become of the holder.
func inspect(ctx context.Context, s session) {
	earlier := map[int]bastion.Sequencer{}
	for s.rest(ctx, 10) {
		lock := rand.N(s.w.Of + contendedLocks)
		q, err := bastion.ParseSequencer(s.read(ctx, s.Fetch, child(fencesDir, lock)).Data)
		if err != nil {
			continue // there is none yet, or no answer
		}
		s.try(ctx, q)
		if old, ok := earlier[lock]; ok && old != q {
			s.try(ctx, old)
		}
		earlier[lock] = q
	}
}

func (s session) try(ctx context.Context, q bastion.Sequencer) {
	s.do(about(q, checks), func(*Event) error { return s.Check(ctx, q) })
	s.fence(ctx, q)
}
