//go:build linux

package promises

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
)

// A tenure is one grant. Its session surely held the lock from granted to released.
type tenure struct {
	bastion.Sequencer
	asked, granted, released time.Duration
}

func (h tenure) String() string {
	return fmt.Sprintf("%s %s #%d (asked %v, held %v to %v)", h.Path, h.Mode, h.Number, h.asked, h.granted, h.released)
}

func (h tenure) excludes(other tenure) bool {
	return h.Path == other.Path && (h.Mode == bastion.ModeExclusive || other.Mode == bastion.ModeExclusive)
}

// contendForLocks tests P2 and P3: six sessions want two locks, in both modes,
// and some withdraw at about the moment of their grant.
func (l *load) contendForLocks() {
	var tenures record[tenure]
	paths := []string{"/locks/a", "/locks/b"}
	for range 6 {
		client := l.dial()
		l.repeat("locker", 20*time.Millisecond, func(ctx context.Context) error {
			asked := l.now()
			lock, err := claim(ctx, client, paths[rand.N(len(paths))])
			if lock == nil {
				return err
			}
			h := tenure{Sequencer: lock.Sequencer(), asked: asked, granted: l.now()}
			if err := useSequencer(ctx, client, h.Sequencer, nil); err != nil {
				return err
			}
			time.Sleep(rand.N(20 * time.Millisecond))
			h.released = l.now()
			tenures.add(h)
			if err := lock.Release(ctx); err != nil {
				return fmt.Errorf("releasing %v: %w", h, err)
			}
			return useSequencer(ctx, client, h.Sequencer, bastion.ErrStale)
		})
	}
	l.judge("P2 exclusive", func(ctx context.Context, t *testing.T, c *bastion.Client) {
		must(t, overlap(tenures.entries))
		for _, path := range paths {
			awaitClaims(ctx, t, c, path, 0, 0)
		}
	})
	l.judge("P3 fenced", func(_ context.Context, t *testing.T, _ *bastion.Client) {
		must(t, findOutOfOrder(tenures.entries))
		t.Logf("%d grants", len(tenures.entries))
	})
}

// claim asks for a lock in some way. It returns nil, nil if it was fairly refused.
func claim(ctx context.Context, c *bastion.Client, path string) (*bastion.Lock, error) {
	opts := []bastion.LockOption{bastion.CreateIfAbsent()}
	if rand.N(3) == 0 {
		opts = append(opts, bastion.Shared())
	}
	acquire, refusal := c.Acquire, error(nil)
	switch rand.N(5) {
	case 0:
		acquire, refusal = c.TryAcquire, bastion.ErrBusy
	case 1:
		var cancel func()
		ctx, cancel = context.WithTimeout(ctx, rand.N(30*time.Millisecond))
		defer cancel()
		refusal = context.DeadlineExceeded
	}
	lock, err := acquire(ctx, path, opts...)
	if errors.Is(err, refusal) {
		err = nil
	}
	return lock, err
}

func useSequencer(ctx context.Context, c *bastion.Client, s bastion.Sequencer, want error) error {
	checked := check(ctx, c, s).err
	_, wrote := c.Write(ctx, s.Path+"-guarded", []byte(s.String()), bastion.IfHeld(s))
	if !errors.Is(checked, want) || !errors.Is(wrote, want) {
		return fmt.Errorf("P3: %v should give %v, but a check gave %v and a write %v", s, want, checked, wrote)
	}
	return nil
}

func overlap(tenures []tenure) error {
	for i, a := range tenures {
		for _, b := range tenures[:i] {
			if a.excludes(b) && a.granted < b.released && b.granted < a.released {
				return fmt.Errorf("held at once: %v and %v", a, b)
			}
		}
	}
	return nil
}

// findOutOfOrder finds a grant whose number is not above that of one surely made before it.
func findOutOfOrder(tenures []tenure) error {
	for _, a := range tenures {
		for _, b := range tenures {
			earlier := a.granted < b.asked || a.excludes(b) && a.granted < b.granted
			if earlier && a.Number >= b.Number || a.Number == b.Number && a != b {
				return fmt.Errorf("numbered out of order: %v and then %v", a, b)
			}
		}
	}
	return nil
}

func awaitClaims(ctx context.Context, t *testing.T, c *bastion.Client, path string, holders, waiters int) (info bastion.LockInfo) {
	t.Helper()
	eventually(t, fmt.Sprintf("%s has %d holders and %d waiters", path, holders, waiters), func() bool {
		info = read(ctx, c.LockInfo, path).ok(t)
		return len(info.Holders) == holders && len(info.Waiters) == waiters
	})
	return info
}
