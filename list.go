package bastion

import (
	"context"
	"iter"
	"slices"

	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// listAttempts is how often List starts again when the master
// no longer has the version of its first page.
const listAttempts = 8

// An Entry is one child of a directory.
type Entry struct {
	Name      string
	Dir       bool
	Ephemeral bool
}

// A Listing is a directory's children at one moment, in order of name.
type Listing struct {
	// Version is the revision at which a child last came or went, or the ACL was set.
	Version uint64
	entries []*pb.DirEntry
}

// Len returns the number of children.
func (l Listing) Len() int { return len(l.entries) }

// At returns the i'th child.
func (l Listing) At(i int) Entry { return entry(l.entries[i]) }

// All yields the children.
func (l Listing) All() iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for _, e := range l.entries {
			if !yield(entry(e)) {
				return
			}
		}
	}
}

// Names returns the children's names.
func (l Listing) Names() []string {
	names := make([]string, len(l.entries))
	for i, e := range l.entries {
		names[i] = e.Name
	}
	return names
}

func entry(e *pb.DirEntry) Entry { return Entry{e.Name, e.Dir, e.Ephemeral} }

// List returns a directory's children, from the cache if they are there.
//
// Past some 10,000 children a listing comes in pages, of which only the first
// is cached. The master keeps that version for the later pages, until some
// thousands of nodes have come or gone in the cell. If that happens again and
// again before the directory has been read whole, List fails with ErrConflict.
func (c *Client) List(ctx context.Context, dir string) (Listing, error) {
	return c.list(ctx, dir, func() (*session.Answer, error) { return c.firstPage(ctx, dir) })
}

// Entries yields what List returns, but without the cache, or else List's
// error. It reads all the pages before it yields the first child, so that they
// are one moment's view however long the loop takes.
func (c *Client) Entries(ctx context.Context, dir string) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		l, err := c.list(ctx, dir, func() (*session.Answer, error) {
			if err := pb.CheckPath(dir); err != nil {
				return nil, err
			}
			return c.fetch(ctx, &pb.Read{Name: name.Listing(dir)})
		})
		if err != nil {
			yield(Entry{}, err)
			return
		}
		for e := range l.All() {
			if !yield(e, nil) {
				return
			}
		}
	}
}

func (c *Client) list(ctx context.Context, dir string, firstPage func() (*session.Answer, error)) (Listing, error) {
	for range listAttempts {
		page, err := firstPage()
		if err != nil {
			return Listing{}, err
		}
		l := Listing{page.Version, slices.Clip(page.Entries)}
		for page.More && page.Version == l.Version {
			page, err = c.fetch(ctx, pb.NextPage(name.Listing(dir), page.Answer))
			if err != nil {
				return Listing{}, err
			}
			l.entries = append(l.entries, page.Entries...)
		}
		if page.Version == l.Version {
			return l, nil
		}
	}
	return Listing{}, pb.ListingLost(dir)
}

func (c *Client) firstPage(ctx context.Context, dir string) (*session.Answer, error) {
	if dir != "" { // whose listing would go by the root's name
		if a := c.cached(name.Listing(dir), false); a != nil {
			return a, a.Err
		}
	}
	if err := pb.CheckPath(dir); err != nil {
		return nil, err
	}
	return c.fill(ctx, name.Listing(dir), false)
}
