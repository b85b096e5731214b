package mirror

// A runner asks for pages of a feed itself. The public Feed would show a file that becomes
// unreadable as deleted, and does not say when it has caught up.

import (
	"context"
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
