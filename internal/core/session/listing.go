package session

// The cache keeps a listing whole, however long, and a read of it is answered with what has changed since. The first
// read takes it a page at a time, all in one Call. Each page comes with the changes since the last, so that what has
// been read so far is always the beginning of one version, and the last page makes it that version whole (P4).
//
// A watch needs only versions. So its poll asks for no further page, and may leave a beginning in the cache, which
// is never a hit. A server that cannot pack a listing sends plain pages, of the first one's version if it can.

import (
	"strings"

	"github.com/tallowmere/bastion/internal/listing"
	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// maxListingStarts is how often one call begins a listing, when its pages do not fit together.
const maxListingStarts = 8

// Children are those of a directory at one version: all of them, or the first so many.
type Children struct {
	listing.Tree
	version uint64
	partial bool
	through string // if partial, it has all whose names sort no later than this
}

// A listingRead is the progress of a call that reads a listing.
type listingRead struct {
	children  *Children // what its request says that it has, and in the end its result; may be nil
	firstOnly bool      // it asks for no further page
	starts    int
	// cacheableAt is the version, if any, that the master gave leave to cache. Later pages ask for none.
	cacheableAt uint64
}

// IsPartial reports whether these are only the first so many.
func (c *Children) IsPartial() bool { return c.partial }

// isPartial reports whether an answer, which may be nil, is only the beginning of a listing.
func (a *Answer) isPartial() bool { return a != nil && a.Children != nil && a.Children.partial }

// isWholeListing reports whether an answer, which may be nil, has all of a directory's children.
func (a *Answer) isWholeListing() bool { return a != nil && a.Children != nil && !a.Children.partial }

// size returns about the memory that children, which may be nil, take.
func (c *Children) size() int {
	if c == nil {
		return 0
	}
	return c.Bytes() * 3 / 2
}

// askPacked prepares a read that has not been submitted, if it is of a listing.
func (c *Call) askPacked(firstOnly bool) {
	if _, isListing := name.Parse(c.request.Read.Name); !isListing {
		return
	}
	c.request.Read.Packed = true
	c.listing = &listingRead{firstOnly: firstOnly}
	c.knowListing(c.known)
}

// knowListing has a read that has not been sent start from an answer, if there is one and the read is of a listing.
func (c *Call) knowListing(a *Answer) {
	if c.listing != nil && a != nil {
		c.known = a
		c.request.Read.Known = a.Version
		c.listing.children = a.Children
	}
}

// children returns the result of a call that has read a listing, or nil.
func (c *Call) children() *Children {
	if c.listing == nil {
		return nil
	}
	return c.listing.children
}

// extended returns what is known of a listing after an answer to a read that had c, which may be nil.
// It returns nil if the answer does not fit.
func (c *Children) extended(r *pb.Read, a *pb.Answer) *Children {
	p := a.Listing
	if p == nil {
		return nil
	}
	changes, changesOK := listing.Parse(p.Changes)
	page, pageOK := listing.Parse(p.Page)
	next := &Children{}
	if p.Since != 0 && c != nil {
		*next = *c
	}
	if !changesOK || !pageOK || p.Since != next.version { // mutant:changes-extended
		return nil
	}
	// Changes would carry a fault in our copy from version to version. A reading of many pages is checked at its last.
	if !a.More && !next.IsIntact() {
		return nil
	}
	if next.partial {
		changes = changes.Through(next.through)
	}
	next.Tree = next.With(changes).With(page)
	next.version = a.Version
	if hasPage := p.Since == 0 || r.After != ""; hasPage {
		if a.More && (page == "" || next.Len() == 0) {
			return nil
		}
		next.partial = a.More
		if a.More {
			next.through = strings.Clone(next.At(next.Len() - 1).Name)
		}
	}
	if !next.partial && next.Len() != int(p.Children) { // mutant:S4-children
		return nil
	}
	return next
}

// takeListing takes the answer to a call that reads a listing. It finishes the call, or sends its next request.
func (t *callTable) takeListing(c *Call, a *pb.Answer) {
	l, read := c.listing, c.request.Read
	if a.Cacheable {
		l.cacheableAt = a.Version
	}
	result := &pb.Answer{Version: a.Version, NotDir: a.NotDir}
	result.Cacheable = a.Cacheable || a.Version != 0 && a.Version == l.cacheableAt // mutant:changes-cacheable
	switch {
	case a.Unchanged:
		result.Unchanged = true
	case a.Version == 0 || a.NotDir:
		l.children = nil
	default:
		if read.After == "" || a.Listing != nil && a.Listing.Since == 0 {
			l.starts++
		}
		l.children = l.children.extended(read, a)
		if l.children == nil {
			t.readOn(c, &pb.Read{Interest: read.Interest})
			return
		}
	}
	if have := l.children; have != nil && have.partial && !l.firstOnly {
		t.readOn(c, &pb.Read{After: have.through, AtVersion: have.version})
		return
	}
	t.finish(c, &pb.Reply{Answer: result}, nil)
}

// readOn sends the next request of a call that reads a listing, in the same lane.
func (t *callTable) readOn(c *Call, next *pb.Read) {
	next.Name = c.request.Read.Name
	next.Packed = true
	if c.listing.starts > maxListingStarts {
		dir, _ := name.Parse(next.Name)
		t.finish(c, nil, pb.ListingLost(dir))
		return
	}
	t.untrack(c)
	c.request = &pb.Request{Read: next}
	c.size = c.request.SizeVT()
	c.mayBlock = false
	c.backoff = 0
	t.dispatch(c)
}

// storeListing is what a read does with its answer, if that has children. Beside what keep and remember do,
// it sees that a whole listing is not lost, since the next read could then not be given just the changes.
func (r *reader) storeListing(e *entry, c *Call, a *Answer, cacheable bool) {
	if a.isPartial() && e.answer.isWholeListing() && !c.known.isWholeListing() {
		return // the next poll starts from the whole one
	}
	mayKeep := cacheable && c.generation == r.cache.generation(e) // mutant:C4-storeListing
	if mayKeep {
		r.cache.keep(e, a, c.generation, r.calls.lastID)
		return
	}
	displaces := a.isWholeListing() && r.cache.validAnswer(e).isPartial()
	if displaces {
		r.cache.invalidate(e)
	}
	r.cache.remember(e, a, r.calls.lastID)
	if displaces {
		r.pollIfNeeded(e) // mutant:F4-storeListing
	}
}

// dropUnlisted empties a poll's result that has outgrown a page, if only watches have asked for the listing.
func (e *entry) dropUnlisted(c *Call) {
	if have := c.children(); have != nil && !e.isRead && have.Bytes() > listing.PageBytes {
		c.listing.children = &Children{version: have.version, partial: true}
	}
}
