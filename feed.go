package bastion

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/pb"
)

// A Tree is a subtree as of one revision. It has the nodes that the caller
// may read, and can reach from its root through directories that it may read.
type Tree struct {
	Revision uint64
	// Unreadable is how many nodes it lacks because the caller may not read them, not counting what is below those.
	Unreadable int

	nodes      map[string]*session.Node
	unreadable map[string]uint64
}

func treeOf(read *session.TreeRead) Tree {
	return Tree{Revision: read.Revision, Unreadable: len(read.Unreadable), nodes: read.Nodes, unreadable: read.Unreadable}
}

// IsUnreadable reports whether a path is that of one of the Unreadable nodes.
func (t Tree) IsUnreadable(path string) bool { return t.unreadable[path] != 0 }

// Len returns the number of nodes, the root included. It is zero if the root is absent.
func (t Tree) Len() int { return len(t.nodes) }

// Get returns the node at a path, and whether there is one.
func (t Tree) Get(path string) (File, bool) {
	n := t.nodes[path]
	if n == nil {
		return File{}, false
	}
	return node(&session.Answer{Node: *n}), true
}

// All yields the nodes in order of path, so each directory comes before what is in it. Each call sorts them.
func (t Tree) All() iter.Seq2[string, File] {
	return func(yield func(string, File) bool) {
		for _, path := range slices.Sorted(maps.Keys(t.nodes)) {
			if f, _ := t.Get(path); !yield(path, f) {
				return
			}
		}
	}
}

// A Commit is all that one transaction did to a subtree.
type Commit struct {
	Revision uint64
	Changes  []Change // one for each path, in order of path
}

// A Change is what became of one path.
type Change struct {
	Kind ChangeKind
	Path string
	File File
}

// A ChangeKind says what a Change is.
type ChangeKind int

// The kinds of Change.
const (
	// Created is a new node, perhaps in place of another, or a file that has become readable.
	Created = ChangeKind(pb.FeedChange_CREATED)
	// Written is a file with new contents, and perhaps a new ACL.
	Written = ChangeKind(pb.FeedChange_WRITTEN)
	// ACLSet is a node with a new ACL. Its contents are as they were, and are left out.
	ACLSet = ChangeKind(pb.FeedChange_ACL_SET)
	// Deleted is a node that has gone, or a file that is no longer readable. It has only its path.
	Deleted = ChangeKind(pb.FeedChange_DELETED)
)

func (k ChangeKind) String() string { return strings.ToLower(pb.FeedChange_Kind(k).String()) }

// A TreeOption is for ReadTree and Follow.
type TreeOption func(*treeOptions)

type treeOptions struct {
	statOnly bool
	progress func(nodes int)
}

// WithProgress has ReadTree say, after each page, how many nodes it has so far.
func WithProgress(report func(nodes int)) TreeOption {
	return func(o *treeOptions) { o.progress = report }
}

// WithoutContents leaves every file's Data empty.
func WithoutContents() TreeOption { return func(o *treeOptions) { o.statOnly = true } }

func treeOptionsOf(opts []TreeOption) (o treeOptions) {
	for _, opt := range opts {
		opt(&o)
	}
	return o
}

// fillers is how many files one ReadTree reads at once, if their contents are not in the master's memory.
const fillers = 32

// ReadTree returns a path and all below it, as they were at one moment during the call, however
// large and busy the subtree is. It caches nothing, so it delays no writer. In jeopardy it waits.
// If it misses changes between two pages, as when the caller's rights change, it begins again.
func (c *Client) ReadTree(ctx context.Context, path string, opts ...TreeOption) (Tree, error) {
	read, err := c.readTree(ctx, path, treeOptionsOf(opts))
	if err != nil {
		return Tree{}, err
	}
	return treeOf(read), nil
}

func (c *Client) readTree(ctx context.Context, path string, o treeOptions) (*session.TreeRead, error) {
	read := session.NewTreeRead(path, o.statOnly)
	for !read.IsWhole() {
		lacking, err := call(ctx, c, func(now clock.Instant, done func([]string, error)) *session.Call {
			return c.driver.session.NextPage(now, read, done)
		})
		if err == nil {
			err = c.fillTree(ctx, read, lacking)
		}
		switch {
		case errors.Is(err, ErrMissed):
			read = read.Afresh()
		case err != nil:
			return nil, err
		case o.progress != nil:
			o.progress(len(read.Nodes))
		}
	}
	return read, nil
}

func (c *Client) fillTree(ctx context.Context, read *session.TreeRead, paths []string) (err error) {
	n := min(fillers, len(paths))
	errs := make(chan error)
	for first := range n {
		go func() {
			var err error
			for i := first; i < len(paths) && err == nil; i += n {
				_, err = call(ctx, c, func(now clock.Instant, done func(struct{}, error)) *session.Call {
					return c.driver.session.Fill(now, read, paths[i], func(err error) { done(struct{}{}, err) })
				})
			}
			errs <- err
		}()
	}
	for range n {
		err = cmp.Or(err, <-errs)
	}
	return err
}

// A Feed gives every change to a subtree, once and in order, with transactions whole. It goes on through
// new connections and new masters. The cell holds only its one request, for a second at most, so it delays
// no writer and need not be closed. It is not safe for concurrent use.
type Feed struct {
	client   *Client
	place    session.Feed
	pending  []*pb.FeedChange // whole revisions, not yet returned
	hasBegun bool
	asked    *feedCall // whose answer no call of Next has taken
}

// A feedCall outlasts a Next that gives up. The cell would answer it all the same, so to ask again would bring a second copy.
type feedCall struct {
	place  session.Feed // the session's, until there is an answer
	answer results[session.Page]
}

// Follow returns the feed of the changes to a path, and to all below it, after a revision. That is usually a Tree's, or
// Feed.Revision of an earlier feed, which may have been another session's. The path need not exist.
func (c *Client) Follow(path string, after uint64, opts ...TreeOption) *Feed {
	return &Feed{client: c, place: session.Feed{Path: path, Revision: after, StatOnly: treeOptionsOf(opts).statOnly}}
}

// Next waits for the next transaction that changes the subtree. If its context ends, nothing is lost, and it may be called again.
//
// It fails with ErrMissed if the cell no longer has the next change, or if the caller's rights have changed
// in a way that a Change cannot say. Then call ReadTree again, and follow from its revision.
func (f *Feed) Next(ctx context.Context) (Commit, error) {
	if f.place.Revision == 0 {
		return Commit{}, pb.Errorf(pb.Code_INVALID, "0 is not a revision; follow %s from that of ReadTree", f.place.Path)
	}
	for len(f.pending) == 0 {
		page, err := f.nextPage(ctx)
		if err != nil {
			return Commit{}, err
		}
		f.pending = page.Changes
		f.hasBegun = true
	}
	commit := Commit{Revision: f.pending[0].Revision}
	for len(f.pending) > 0 && f.pending[0].Revision == commit.Revision {
		c := f.pending[0]
		commit.Changes = append(commit.Changes, Change{ChangeKind(c.Kind), c.Path, node(&session.Answer{Node: session.ChangedNode(c)})})
		f.pending = f.pending[1:]
	}
	slices.SortFunc(commit.Changes, func(a, b Change) int { return strings.Compare(a.Path, b.Path) })
	return commit, nil
}

func (f *Feed) nextPage(ctx context.Context) (session.Page, error) {
	c := f.client
	if !f.hasBegun { // a call that does not wait is never answered by a proxy, so a feed begins with the rights of the present
		return c.nextChanges(ctx, &f.place, false)
	}
	if ctx.Err() != nil {
		return session.Page{}, unavailable(ctx)
	}
	if f.asked == nil {
		asked := &feedCall{place: f.place, answer: newResults[session.Page]()}
		c.driver.stepInTurn(func(now clock.Instant) { c.driver.session.NextChanges(now, &asked.place, true, asked.answer.put) })
		f.asked = asked
	}
	select {
	case r := <-f.asked.answer:
		f.place = f.asked.place
		f.asked = nil
		return r.value, c.explain(r.err)
	case <-ctx.Done():
		return session.Page{}, c.explain(unavailable(ctx))
	}
}

// Revision returns one from which Follow would go on where this feed is. It also rises while Next waits.
func (f *Feed) Revision() uint64 {
	if len(f.pending) > 0 {
		return f.pending[0].Revision - 1
	}
	return f.place.Revision
}

func (c *Client) nextChanges(ctx context.Context, place *session.Feed, wait bool) (session.Page, error) {
	return call(ctx, c, func(now clock.Instant, done func(session.Page, error)) *session.Call {
		return c.driver.session.NextChanges(now, place, wait, done)
	})
}
