package feed

import (
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/share"
	"github.com/tallowmere/bastion/internal/pb"
)

// Unsent bounds the pages that have been made and have yet to leave the master (P11). Unlike the contents in
// another answer, each is a copy. And no window bounds them, since one change can wake any number of calls.
type Unsent struct {
	pool  *share.Pool
	pages []unsentPage // oldest first
	dated int          // so many of them, from the first, have a time
}

type unsentPage struct {
	charge    share.Charge
	flushedAt clock.Instant
}

// NewUnsent takes a pool of bytes, which others may share.
func NewUnsent(pool *share.Pool) Unsent { return Unsent{pool: pool} }

// HasRoom reports whether a page may be made for a principal.
func (u *Unsent) HasRoom(principal string) bool { return u.pool.Fits(principal, pb.FeedPageBytes) }

// Add charges for a page that has been made.
func (u *Unsent) Add(principal string, page *pb.FeedPage) {
	if size := cap(page.Changes) + cap(page.Nodes); size > 0 {
		u.pages = append(u.pages, unsentPage{charge: u.pool.Force(principal, size)})
	}
}

// Flushed says that every page has been handed over by now, and that those which were before some time have left.
func (u *Unsent) Flushed(now, leftBefore clock.Instant) {
	for ; u.dated < len(u.pages); u.dated++ {
		u.pages[u.dated].flushedAt = now
	}
	for len(u.pages) > 0 && u.pages[0].flushedAt < leftBefore {
		u.pages[0].charge.Release()
		u.pages = u.pages[1:]
		u.dated--
	}
}

// IsEmpty reports whether every page has left.
func (u *Unsent) IsEmpty() bool { return len(u.pages) == 0 }
