package lease

import "sync/atomic"

const pageLen = 512

// A paged table has an entry for each session's slot, which starts as zero and
// never moves. It grows by a page at a time: one array for a million sessions
// would stop the loop while it was made, and again at each doubling.
type paged[T any] struct {
	pages []atomic.Pointer[[pageLen]T]
}

// makeRoom lets at be called side by side for the slots below n.
func (p *paged[T]) makeRoom(n int) {
	if lacking := (n+pageLen-1)/pageLen - len(p.pages); lacking > 0 {
		p.pages = append(p.pages, make([]atomic.Pointer[[pageLen]T], lacking)...)
	}
}

func (p *paged[T]) at(slot int) *T {
	p.makeRoom(slot + 1)
	place := &p.pages[slot/pageLen]
	for {
		if page := place.Load(); page != nil { // without this test Go would read the page, which misses the cache
			return &page[slot%pageLen]
		}
		place.CompareAndSwap(nil, new([pageLen]T))
	}
}
