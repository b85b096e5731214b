package bastion

import (
	"context"
	"iter"

	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/listing"
	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// An Entry is one child of a directory.
type Entry struct {
	Name      string
	Dir       bool
	Ephemeral bool
}

// A Listing is a directory's children at one moment, in order of name. It never changes, and is cheap to keep:
// the listings of one directory that a client returns share what they have in common.
type Listing struct {
	// Version is the revision at which a child last came or went, or the ACL was set.
	Version  uint64
	children listing.Tree
}

// Len returns the number of children.
func (l Listing) Len() int { return l.children.Len() }

// At returns the i'th child.
func (l Listing) At(i int) Entry { return entry(l.children.At(i)) }

// All yields the children.
func (l Listing) All() iter.Seq[Entry] { return l.From("") }

// From yields the children whose names do not sort before the given one.
func (l Listing) From(name string) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		l.children.From(name)(func(e listing.Entry) bool { return yield(entry(e)) })
	}
}

// Names returns the children's names.
func (l Listing) Names() []string {
	names := make([]string, 0, l.Len())
	for e := range l.All() {
		names = append(names, e.Name)
	}
	return names
}

// ChangesSince yields, in order of name, each child that is not the same in an earlier listing, and whether it is
// present now. If the client had the earlier one in its cache, that takes time in proportion to the changes.
func (l Listing) ChangesSince(earlier Listing) iter.Seq2[Entry, bool] {
	return func(yield func(Entry, bool) bool) {
		l.children.Since(earlier.children)(func(e listing.Entry) bool { return yield(entry(e), !e.Gone) })
	}
}

func entry(e listing.Entry) Entry { return Entry{e.Name, e.Dir, e.Ephemeral} }

// List returns a directory's children, from the cache if they are there. If an
// earlier listing is there, only the children that have come or gone since are sent.
//
// A long listing comes in pages, and starts again if some 10,000 children come or go
// between one page and the next. If that happens again and again, List fails with ErrConflict.
func (c *Client) List(ctx context.Context, dir string) (Listing, error) {
	if dir != "" { // whose listing would go by the root's name
		if a := c.cached(name.Listing(dir), false); a != nil {
			return listingOf(a, a.Err)
		}
	}
	if err := pb.CheckPath(dir); err != nil {
		return Listing{}, err
	}
	return listingOf(c.fill(ctx, name.Listing(dir), false))
}

// Entries yields what List returns, but without the cache, or else List's
// error. It reads all the pages before it yields the first child, so that they
// are one moment's view however long the loop takes.
func (c *Client) Entries(ctx context.Context, dir string) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		l, err := c.fetchListing(ctx, dir)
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

func (c *Client) fetchListing(ctx context.Context, dir string) (Listing, error) {
	if err := pb.CheckPath(dir); err != nil {
		return Listing{}, err
	}
	return listingOf(c.fetch(ctx, &pb.Read{Name: name.Listing(dir)}))
}

func listingOf(a *session.Answer, err error) (Listing, error) {
	if err != nil {
		return Listing{}, err
	}
	return Listing{a.Version, a.Children.Tree}, nil
}
