package gateway

// A caller's whole place in a feed is in its request, so any gateway can go on with it. master/feed/README.md has the design.

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/core/master/feed"
	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/front/caller"
	"github.com/tallowmere/bastion/internal/front/gateway/api"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// maxFilledBytes ends a page of nodes, so that with all their contents it fits in gRPC's usual 4 MiB.
	maxFilledBytes = 1 << 20
	// fillers is how many of those are read at once.
	fillers = 32
	// changeBytes is about the memory that a decoded change takes, beside its encoding.
	changeBytes = 320
)

func (s service) Follow(ctx context.Context, r *api.FollowRequest, stream *connect.ServerStream[api.Changes]) error {
	for sentAt := (time.Time{}); ; {
		// A call that does not wait is never answered by a proxy, so a feed begins with the rights of the present.
		changes, err := s.nextChanges(ctx, r, !sentAt.IsZero())
		if err != nil {
			return err
		}
		if hasNews(changes) || r.Scan != "" || time.Since(sentAt) >= s.MaxSilence {
			release := hold(ctx, slices.Concat(changes.Changes, changes.Unreadable))
			err = stream.Send(changes)
			release()
			sentAt = time.Now()
		}
		if err != nil {
			return err
		}
		r.Revision = changes.Revision
		r.Scan = changes.Scan
	}
}

func (s service) NextChanges(ctx context.Context, r *api.FollowRequest) (*api.Changes, error) {
	changes, err := s.nextChanges(ctx, r, false)
	isFollowing := r.Revision != 0 && r.Scan == ""
	if err == nil && isFollowing && !hasNews(changes) {
		r.Revision = changes.Revision
		changes, err = s.nextChanges(ctx, r, true)
	}
	hold(ctx, slices.Concat(changes.GetChanges(), changes.GetUnreadable()))
	return changes, err
}

func hasNews(c *api.Changes) bool { return len(c.Changes)+len(c.Unreadable) > 0 }

// hold charges the caller for some changes, until they are released or its call ends (P11).
func hold(ctx context.Context, changes []*pb.FeedChange) (release func()) {
	size := 0
	for _, c := range changes {
		size += changeBytes + c.SizeVT()
	}
	caller.BodyOf(ctx).Hold(size)
	return func() { caller.BodyOf(ctx).Hold(-size) }
}

func (s service) nextChanges(ctx context.Context, r *api.FollowRequest, mayWait bool) (*api.Changes, error) {
	f := &pb.Feed{Path: r.Path, Since: r.Revision, Scan: r.Scan, StatOnly: r.StatOnly}
	switch {
	case r.Revision == 0 && r.Scan != "":
		return nil, pb.Errorf(pb.Code_INVALID, "scan is for a later page; give the revision that came with it too")
	case r.Revision == 0:
		f.Scan = r.Path
	case r.Scan == "" && mayWait:
		f.Wait = true
		s.Timeout += feed.MaxWait
	}
	reply, err := s.forward(ctx, &pb.Request{Feed: f})
	if err != nil {
		return nil, err
	}
	place := session.Feed{Path: r.Path, Revision: r.Revision}
	page, err := place.Take(reply.Feed.GetPages())
	if err == nil && !r.StatOnly {
		err = s.fill(ctx, &page)
	}
	if err != nil {
		return nil, err
	}
	return &api.Changes{
		Changes: append(page.Changes, page.Nodes...), Revision: place.Revision, Scan: page.Next,
		Unreadable: page.Unreadable, NamesUnreadable: true,
	}, nil
}

func lacksContents(node *pb.FeedChange) bool { return len(node.Contents) < int(node.Stat.GetSize()) }

// fill reads the contents that a page's nodes lack. It ends the page before a file for
// which there is no room, or that has changed since. The next page begins with that one.
func (s service) fill(ctx context.Context, page *session.Page) error {
	var lacking []*pb.FeedChange
	size := 0
	for _, node := range page.Nodes {
		if lacksContents(node) && size < maxFilledBytes {
			lacking = append(lacking, node)
			size += int(node.Stat.Size)
		}
	}
	if len(lacking) == 0 {
		return nil
	}
	defer hold(ctx, slices.Concat(page.Changes, page.Nodes))()
	caller.BodyOf(ctx).Hold(size)
	defer caller.BodyOf(ctx).Hold(-size)
	for some := range slices.Chunk(lacking, fillers) {
		errs := make([]error, len(some))
		var reading sync.WaitGroup
		for i, node := range some {
			reading.Go(func() { errs[i] = s.fillNode(ctx, node) })
		}
		reading.Wait()
		if err := cmp.Or(errs...); err != nil {
			return err
		}
	}
	if end := slices.IndexFunc(page.Nodes, lacksContents); end >= 0 {
		page.Next = page.Nodes[end].Path
		page.Nodes = page.Nodes[:end]
	}
	return nil
}

func (s service) fillNode(ctx context.Context, node *pb.FeedChange) error {
	reply, err := s.forward(ctx, &pb.Request{Read: &pb.Read{Name: node.Path}})
	if errors.Is(err, bastion.ErrPermission) {
		return nil
	}
	takeContents(node, reply.GetAnswer())
	return err
}

// takeContents gives a node those of an answer, which may be nil, if they are its own (P14).
func takeContents(node *pb.FeedChange, a *pb.Answer) {
	if a.GetStat().GetGeneration() == node.Stat.Generation { // mutant:P14-takeContents
		node.Contents = a.GetContents()
	}
}
