package load

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/lab/internal/torture/record"
)

// A remote is an object in a bridge's process: a client, a lock or a watcher.
type remote struct {
	bridge *bridge
	Object uint64
}

func (r remote) call(ctx context.Context, function string, argument, result any) error {
	err := r.bridge.call(ctx, bridgeCall{Function: function, Object: r.Object, Argument: argument}, result)
	switch {
	case !errors.Is(err, context.Canceled):
		return err
	case function == "commit":
		return fmt.Errorf("%w: %w", bastion.ErrUnknownOutcome, err)
	}
	return fmt.Errorf("%w: %w", bastion.ErrUnavailable, err)
}

// A remoteClient is a session of the Python or the Java client. It keeps nothing of the session's
// state but what never changes, so every answer that is judged is that client's own.
type remoteClient struct {
	remote
	Session uint64
	done    chan struct{}
}

func (b *bridge) dial(ctx context.Context, r dialRequest) (client, error) { return b.connect(ctx, r) }

func (b *bridge) connect(ctx context.Context, settings any) (client, error) {
	c := &remoteClient{remote: remote{bridge: b}, done: make(chan struct{})}
	if err := c.call(ctx, "connect", settings, c); err != nil {
		return nil, err
	}
	go func() {
		defer close(c.done)
		_ = c.call(context.Background(), "await_end", nil, nil) // it fails only if the process has exited
	}()
	return c, nil
}

func (c *remoteClient) ID() uint64            { return c.Session }
func (c *remoteClient) Done() <-chan struct{} { return c.done }

type remoteStatus struct {
	State         string
	Left, Granted time.Duration
	Serial, Hits  uint64
}

// status takes a process that has exited for a closed session. The library's close reports that.
func (c *remoteClient) status() remoteStatus {
	s := remoteStatus{State: bastion.Closed.String()}
	_ = c.call(context.Background(), "status", nil, &s)
	return s
}

func (c *remoteClient) SessionLease() time.Duration { return c.status().Granted }
func (c *remoteClient) cacheHits() uint64           { return c.status().Hits }

func (c *remoteClient) lease() (bastion.State, time.Duration, func()) {
	s := c.status()
	states := map[string]bastion.State{"safe": bastion.Safe, "jeopardy": bastion.Jeopardy, "expired": bastion.Expired, "closed": bastion.Closed}
	return states[s.State], s.Left, func() { _ = c.call(context.Background(), "await_change", s.Serial, nil) } // as in status
}

func (c *remoteClient) Err() error {
	return map[string]error{"expired": bastion.ErrExpired, "closed": bastion.ErrClosed}[c.status().State]
}

func (c *remoteClient) Close() error {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	return c.Shutdown(ctx)
}

func (c *remoteClient) Shutdown(ctx context.Context) error {
	if ctx.Err() != nil {
		return c.call(context.Background(), "crash", nil, nil)
	}
	return c.call(ctx, "close", nil, nil)
}

func (c *remoteClient) Check(ctx context.Context, s bastion.Sequencer) error {
	return c.call(ctx, "check", s, nil)
}

func (c *remoteClient) read(ctx context.Context, kind record.Kind, path string) (a answer, err error) {
	err = c.call(ctx, "read", [...]string{string(kind), path}, &a)
	if err == nil && (kind == record.Read || kind == record.Fetch) {
		a.Sum = xxhash.Sum64(a.Data)
	}
	return a, err
}

func (c *remoteClient) commit(ctx context.Context, steps ...step) (revision uint64, err error) {
	err = c.call(ctx, "commit", steps, &revision)
	return revision, err
}

type remoteLock struct {
	remote
	Grant bastion.Sequencer
}

func (c *remoteClient) acquire(ctx context.Context, r lockRequest) (grant, error) {
	lock := &remoteLock{remote: c.remote}
	if err := c.call(ctx, "acquire", r, lock); err != nil {
		return nil, err
	}
	return lock, nil
}

func (l *remoteLock) Sequencer() bastion.Sequencer      { return l.Grant }
func (l *remoteLock) Err() error                        { return l.call(context.Background(), "hold", nil, nil) }
func (l *remoteLock) Release(ctx context.Context) error { return l.call(ctx, "release", nil, nil) }

func (c *remoteClient) watch(kind record.Kind, path string) iter.Seq[bastion.Event] {
	return func(yield func(bastion.Event) bool) {
		watcher := c.remote
		err := c.call(context.Background(), "watch", [...]string{string(kind), path}, &watcher)
		for err == nil {
			var e struct {
				Version uint64
				File    answer
			}
			err = watcher.call(context.Background(), "next_event", nil, &e)
			file := bastion.File{Stat: bastion.Stat{Generation: e.File.Revision, Instance: e.File.Instance}, Data: string(e.File.Data)}
			if err == nil && !yield(bastion.Event{Path: path, Exists: e.Version != 0, Version: e.Version, File: file}) {
				return
			}
		}
	}
}

// A remoteSubscription is a feed or a mirror.
type remoteSubscription struct {
	remote
	function string // that gives its next report
	of       subtree
}

func (r remote) report(ctx context.Context, function string, of subtree) (got report, err error) {
	err = r.call(ctx, function, of, &got)
	for name, f := range got.Files {
		got.Files[name] = of.describe(bastion.File{Stat: bastion.Stat{Generation: f.Revision, Instance: f.Instance, Checksum: f.Sum}, Data: string(f.Data)})
	}
	return got, err
}

func (c *remoteClient) readTree(ctx context.Context, of subtree) (report, error) {
	return c.report(ctx, "read_tree", of)
}

func (c *remoteClient) follow(of subtree) (subscription, error) {
	feed := &remoteSubscription{c.remote, "next_commit", of}
	return feed, c.call(context.Background(), "follow", of, feed)
}

func (c *remoteClient) mirror(ctx context.Context, of subtree) (subscription, error) {
	mirror := &remoteSubscription{c.remote, "view", of}
	return mirror, c.call(ctx, "mirror", of, mirror)
}

func (s *remoteSubscription) next(ctx context.Context) (report, error) {
	return s.report(ctx, s.function, s.of)
}

func (s *remoteSubscription) close() {
	_ = s.call(context.Background(), "unsubscribe", s.Object, nil) // it fails only if the process has exited
}
