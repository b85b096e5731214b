//go:build linux

package promises

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
)

// cutOffReader tests P5. Over and over a reader caches a file, an absence and a
// listing, is cut off, and reads them again the moment that a change to all
// three is acknowledged. It spends most of its life cut off, so faults find it so.
func (l *load) cutOffReader() {
	writer, g := l.dial(), newGate(l.t)
	var reader *bastion.Client
	var served record[error]
	got(writer.Write(within(l.t, waitLimit), "/cutoff/0", nil, bastion.Parents())).ok(l.t)
	n := 0
	l.repeat("cut-off reader", 10*time.Millisecond, func(ctx context.Context) (err error) {
		if reader == nil || reader.Err() != nil { // it may fairly have been away too long
			if reader, err = bastion.Dial(ctx, addrs(l.doors...), l.cell.options(g.option())...); err != nil {
				return err
			}
			last := reader
			l.t.Cleanup(func() { abandon(last) })
		}
		from, to := fmt.Sprint("/cutoff/", n), fmt.Sprint("/cutoff/", n+1)
		n++
		read(ctx, reader.Read, from)
		read(ctx, reader.Stat, to)
		read(ctx, reader.List, "/cutoff")
		g.deaf.Store(true)
		g.mute.Store(n%2 == 0) // otherwise it goes on asking for leases, and acknowledges nothing
		defer g.open()
		if _, err := writer.Commit(ctx, bastion.OpDelete(from), bastion.OpCreate(to, nil)); err != nil {
			return err
		}
		served.add(refusesAll(ctx, reader, from, to, "/cutoff"))
		return nil
	})
	l.judge("P5 honest cache", func(_ context.Context, t *testing.T, _ *bastion.Client) {
		for _, err := range served.entries {
			must(t, err)
		}
		t.Logf("cut off %d times", len(served.entries))
	})
}

// refusesAll checks that a client which cannot know of the latest change claims
// to know nothing of a file, an absent name or a directory.
func refusesAll(ctx context.Context, c *bastion.Client, file, absent, dir string) error {
	ctx, cancel := context.WithTimeout(ctx, 50*time.Millisecond)
	defer cancel()
	contents := later(func() (bastion.File, error) { return c.Read(ctx, file) })
	absence := later(func() (bastion.Stat, error) { return c.Stat(ctx, absent) })
	_, listing := c.List(ctx, dir)
	for path, err := range map[string]error{file: (<-contents).err, absent: (<-absence).err, dir: listing} {
		if !isAny(err, bastion.ErrUnavailable, bastion.ErrJeopardy, bastion.ErrExpired) {
			return fmt.Errorf("a client that is cut off answered for %s, with error %v", path, err)
		}
	}
	return nil
}
