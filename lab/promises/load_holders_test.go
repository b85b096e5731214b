//go:build linux

package promises

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
)

// holdings is what a session has to lose: a lock, and an ephemeral file.
type holdings struct {
	lock *bastion.Lock
	file string
}

func takeHoldings(ctx context.Context, t *testing.T, c *bastion.Client, path string, opts ...bastion.LockOption) holdings {
	t.Helper()
	e := holdings{file: path + "-alive"}
	e.lock = got(c.Acquire(ctx, path, append(opts, bastion.CreateIfAbsent())...)).ok(t)
	got(c.Create(ctx, e.file, nil, bastion.Ephemeral())).ok(t)
	return e
}

// intact has a rival try the lock and look for the file.
func (e holdings) intact(ctx context.Context, rival *bastion.Client) error {
	s := e.lock.Sequencer()
	if _, err := rival.TryAcquire(ctx, s.Path, bastion.Shared()); !errors.Is(err, bastion.ErrBusy) {
		return fmt.Errorf("P6: a rival that tried %s got error %v", s.Path, err)
	}
	if err := errors.Join(check(ctx, rival, s).err, read(ctx, rival.Fetch, e.file).err); err != nil {
		return fmt.Errorf("P6: the holder of %s has lost something: %w", s.Path, err)
	}
	return nil
}

// keepIdleHolders tests P6: idle sessions, one on each process, keep their holdings from
// start to finish while a rival tries to take it.
func (l *load) keepIdleHolders() {
	var allHoldings []holdings
	for i := range l.doors {
		allHoldings = append(allHoldings, takeHoldings(within(l.t, waitLimit), l.t, l.dial(), fmt.Sprint("/held/", i)))
	}
	rival, turn := l.dial(), 0
	l.repeat("rival", 30*time.Millisecond, func(ctx context.Context) error {
		turn++
		return allHoldings[turn%len(allHoldings)].intact(ctx, rival)
	})
	l.judge("P6 patient", func(ctx context.Context, t *testing.T, c *bastion.Client) {
		for _, e := range allHoldings {
			must(t, e.intact(ctx, c))
		}
		for _, session := range l.sessions {
			read(ctx, session.Fetch, counter).ok(t)
		}
	})
}
