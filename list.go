package bastion

import (
	"context"
	"errors"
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
	for attempt := 1; ; attempt++ {
		l, err := c.listOnce(ctx, dir)
		if attempt == listAttempts || !errors.Is(err, ErrConflict) {
			return l, err
		}
	}
}

func (c *Client) listOnce(ctx context.Context, dir string) (Listing, error) {
	page, err := c.firstPage(ctx, dir)
	if err != nil {
		return Listing{}, err
	}
	l := Listing{page.Version, slices.Clip(page.Entries)}
	for page.More {
		page, err = c.nextPage(ctx, dir, page)
		if err != nil {
			return Listing{}, err
		}
		l.entries = append(l.entries, page.Entries...)
	}
	return l, nil
}

func errListingLost(dir string) error {
	return pb.Errorf(pb.Code_CONFLICT, "%s changed while it was being listed, and the master no longer has it as it was; list it again", dir)
}

// Entries yields a directory's children at one moment, in order of name, page
// by page and without the cache. An error comes last. It is ErrConflict if the
// directory has changed and the master no longer has that moment (see List), so
// do slow work on the children after the loop.
func (c *Client) Entries(ctx context.Context, dir string) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		var page *session.Answer
		for err := pb.CheckPath(dir).Err(); page == nil || page.More; {
			if err == nil {
				page, err = c.nextPage(ctx, dir, page)
			}
			if err != nil {
				yield(Entry{}, err)
				return
			}
			for _, e := range page.Entries {
				if !yield(entry(e), nil) {
					return
				}
			}
		}
	}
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

// nextPage fetches the page after prev, or the first if that is nil. It fails with ErrConflict if their versions differ.
func (c *Client) nextPage(ctx context.Context, dir string, prev *session.Answer) (*session.Answer, error) {
	r := &pb.Read{Name: name.Listing(dir)}
	if prev != nil {
		r.After, r.AtVersion = prev.Entries[len(prev.Entries)-1].Name, prev.Version
	}
	page, err := c.fetch(ctx, r)
	if err == nil && prev != nil && page.Version != prev.Version {
		return nil, errListingLost(dir)
	}
	return page, err
}
