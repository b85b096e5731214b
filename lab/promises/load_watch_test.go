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

// A follower is one watch, and the last version that it has told of.
type follower struct {
	*bastion.Watcher
	client *bastion.Client
	latest uint64
}

// await takes events until one shows the given version, 0 for absent. Nothing
// else may be changing the name.
func (f *follower) await(ctx context.Context, version uint64) (bastion.Event, error) {
	for {
		select {
		case <-ctx.Done():
			return bastion.Event{}, fmt.Errorf("P9: never told of version %d; the last was %d", version, f.latest)
		case e, open := <-f.Events():
			switch {
			case !open:
				return e, fmt.Errorf("P9: the watch ended: %w", f.Err())
			case e.Exists != (e.Version > 0) || e.Exists && e.Version < f.latest:
				return e, fmt.Errorf("P9: told %+v after version %d", e, f.latest)
			}
			if f.latest = max(f.latest, e.Version); e.Version == version {
				return e, nil
			}
		}
	}
}

// A watched is a file with followers of its contents and of its directory.
type watched struct {
	path, dir          string
	contents, children []*follower
	changes            int
}

// watchInStep tests P9. A lost change is hidden by the next one, so a writer
// here makes no next change until every watcher has been told of the last.
func (l *load) watchInStep() {
	ctx := within(l.t, waitLimit)
	var clients []*bastion.Client
	for range l.doors {
		clients = append(clients, l.dial())
	}
	files := make([]*watched, 5)
	for i := range files {
		w := &watched{dir: fmt.Sprint("/watched/", i), path: fmt.Sprint("/watched/", i, "/file")}
		for _, c := range clients {
			w.contents = append(w.contents, &follower{Watcher: got(c.Watch(ctx, w.path)).ok(l.t), client: c})
			w.children = append(w.children, &follower{Watcher: got(c.WatchChildren(ctx, w.dir)).ok(l.t), client: c})
		}
		if files[i] = w; i > 0 { // the first lies untouched through every fault
			writer := l.dial()
			l.repeat("watched writer", 40*time.Millisecond, func(ctx context.Context) error { return w.change(ctx, writer) })
		}
	}
	l.judge("P9 no lost change", func(ctx context.Context, t *testing.T, c *bastion.Client) {
		for _, w := range files {
			must(t, w.change(ctx, c))
		}
	})
}

// change creates, rewrites or deletes the file, in turn.
func (w *watched) change(ctx context.Context, writer *bastion.Client) error {
	turn, data := w.changes%3, fmt.Sprint(w.changes)
	w.changes++
	op := bastion.OpWrite(w.path, []byte(data), bastion.Parents())
	if turn == 2 {
		op, data = bastion.OpDelete(w.path), ""
	}
	revision, err := writer.Commit(ctx, op)
	if err != nil {
		return err
	}
	generation, readErr := revision, error(nil)
	if turn == 2 {
		generation, readErr = 0, bastion.ErrNotFound
	}
	for i, f := range w.contents {
		e, err := f.await(ctx, generation)
		if err != nil {
			return fmt.Errorf("%s: %w", w.path, err)
		}
		if now := read(ctx, f.client.Read, w.path); e.File.Data != data || now.value != e.File || !errors.Is(now.err, readErr) {
			return fmt.Errorf("P9: after writing %q, the event is %+v and a read gives %+v", data, e, now)
		}
		if turn != 1 {
			if _, err := w.children[i].await(ctx, revision); err != nil {
				return fmt.Errorf("%s: %w", w.dir, err)
			}
		}
	}
	return nil
}
