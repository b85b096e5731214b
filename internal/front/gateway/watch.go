package gateway

import (
	"context"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/front/gateway/api"
)

func (s service) Watch(ctx context.Context, r *api.WatchRequest, stream *connect.ServerStream[api.Node]) error {
	return s.follow(ctx, r, func(ctx context.Context, w *watch) error {
		for known := r.Known; ; {
			node, err := w.next(ctx, known)
			if err != nil {
				return err
			}
			if err := stream.Send(node); err != nil {
				return err
			}
			known = &node.Version
		}
	})
}

func (s service) Poll(ctx context.Context, r *api.WatchRequest) (node *api.Node, err error) {
	err = s.follow(ctx, r, func(ctx context.Context, w *watch) error {
		for {
			if node, err = w.next(ctx, r.Known); !node.GetUnchanged() {
				return s.vetAnswer(ctx, err)
			}
			if err := pad(ctx); err != nil {
				return err
			}
		}
	})
	return node, err
}

// A watch is the gateway's own, and so is the cache entry behind it. The caller
// is promised that it will hear of a change (P9), not that it has heard already.
type watch struct {
	*bastion.Watcher
	client     *bastion.Client
	children   bool
	maxSilence time.Duration
	latest     *bastion.Event // nil until the first
}

func (s service) follow(ctx context.Context, r *api.WatchRequest, f func(context.Context, *watch) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	starting := time.AfterFunc(s.Timeout, cancel) // only the start has a timeout
	defer starting.Stop()
	return s.withPooledSession(ctx, func(ctx context.Context, c *bastion.Client) error {
		start := c.Watch
		if r.Children {
			start = c.WatchChildren
		}
		w, err := start(ctx, r.Path)
		if err != nil {
			return err
		}
		defer w.Close()
		if !starting.Stop() {
			return errNoMaster
		}
		return f(ctx, &watch{Watcher: w, client: c, children: r.Children, maxSilence: s.MaxSilence})
	})
}

// next waits for a state other than the known one, or gives that again after maxSilence. It fails if the
// gateway's session is in jeopardy, for the caller would take its silence to mean that nothing changes.
func (w *watch) next(ctx context.Context, known *uint64) (*api.Node, error) {
	silence := time.Tick(w.maxSilence)
	for {
		state, _, changed := w.client.Lease()
		if state != bastion.Safe {
			return nil, errNoMaster
		}
		select {
		case e, ok := <-w.Events():
			if !ok {
				return nil, w.Err()
			}
			w.latest = &e
			if known == nil || *known != e.Version {
				return w.node(e), nil
			}
		case <-silence:
			if w.latest != nil {
				node := w.node(*w.latest)
				node.Unchanged = true
				return node, nil
			}
		case <-changed:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (w *watch) node(e bastion.Event) *api.Node {
	if w.children || !e.Exists {
		return &api.Node{Version: e.Version}
	}
	return &api.Node{Version: e.Version, Contents: e.File.Bytes(), Stat: statOf(e.File.Stat)}
}
