package mirror

// A runner asks for pages of a feed itself. The public Feed would show a file that becomes
// unreadable as deleted, and does not say when it has caught up.

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

// pagesAhead bounds what is read while the destination commits.
const pagesAhead = 16

// A position is a place in a subtree's feed. Revision zero is the present.
type position struct {
	root     string
	revision uint64
	statOnly bool
}

// A page has whole revisions, in order.
type page struct {
	session.Page
	through   uint64
	confirmed time.Time // when it was asked for, unless the cell had more to give
	err       error     // ends a stream
}

func nextPage(ctx context.Context, c *bastion.Client, at position, wait bool) (page, error) {
	asked := time.Now()
	reply, err := wire.Forward(ctx, c, &pb.Request{Feed: &pb.Feed{Path: at.root, Since: at.revision, StatOnly: at.statOnly, Wait: wait}})
	if err != nil {
		return page{}, err
	}
	feed := session.Feed{Path: at.root, Revision: at.revision}
	taken, err := feed.Take(reply.Feed.GetPages())
	p := page{Page: taken, through: feed.Revision}
	if !feed.IsBehind {
		p.confirmed = asked
	}
	return p, err
}

// stream gives a page for each change, and one each second if there is none, until ctx ends or it has given an error.
func stream(ctx context.Context, running *sync.WaitGroup, c *bastion.Client, at position) <-chan page {
	pages := make(chan page, pagesAhead)
	running.Go(func() {
		for wait := false; ; wait = true { // only a call that does not wait is sure to be judged by the rights of the present
			p, err := nextPage(ctx, c, at, wait)
			if err == nil && !at.statOnly && p.createsFileAt(at.root) {
				err = checkOutsideMount(ctx, c, "source", at.root)
			}
			p.err = err
			select {
			case pages <- p:
			case <-ctx.Done():
				return
			}
			if err != nil {
				return
			}
			at.revision = p.through
		}
	})
	return pages
}

// A copyFeed follows the copy in the destination. It never waits for its reader, so a busy destination's feed does not move on without it.
type copyFeed struct {
	news chan struct{} // holds one if there may be something to take

	mu      sync.Mutex
	commits []copyCommit
	err     error
}

// A copyCommit is a transaction that has changed the copy, with one of its paths.
type copyCommit struct {
	revision uint64
	path     string
}

// followCopy goes on until ctx ends, or the feed fails.
func followCopy(ctx context.Context, running *sync.WaitGroup, c *bastion.Client, root string, revision uint64) *copyFeed {
	f := &copyFeed{news: make(chan struct{}, 1)}
	pages := stream(ctx, running, c, position{root: root, revision: revision, statOnly: true})
	running.Go(func() {
		for {
			select {
			case p := <-pages:
				f.add(p)
			case <-ctx.Done():
				return
			}
		}
	})
	return f
}

func (f *copyFeed) add(p page) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, c := range slices.Concat(p.Changes, p.Unreadable) {
		if n := len(f.commits); n == 0 || f.commits[n-1].revision != c.Revision {
			f.commits = append(f.commits, copyCommit{c.Revision, strings.Clone(c.Path)})
		}
	}
	f.err = p.err
	select {
	case f.news <- struct{}{}:
	default:
	}
}

// take returns the commits since the last call, and the error that has ended the feed, if any.
func (f *copyFeed) take() ([]copyCommit, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	commits := f.commits
	f.commits = nil
	return commits, f.err
}
