package state

// pageItems is few enough that to make a page does not stop the loop.
const pageItems = 4096

// A pagedList is a list of millions, which grows without being copied. The zero pagedList is empty.
type pagedList[T any] struct {
	pages [][]T // all but the last are full
	len   int
}

// newPagedList returns one of so many zero items.
func newPagedList[T any](n int) pagedList[T] {
	l := pagedList[T]{len: n}
	for ; n > 0; n -= pageItems {
		l.pages = append(l.pages, make([]T, min(n, pageItems)))
	}
	return l
}

// at returns an item's place, which is good until the next grow.
func (l *pagedList[T]) at(i int32) *T { return &l.pages[uint32(i)/pageItems][uint32(i)%pageItems] }

// grow adds a zero item, and returns its index.
func (l *pagedList[T]) grow() int32 {
	switch {
	case l.len == 0:
		l.pages = [][]T{nil} // a short list takes little
	case l.len%pageItems == 0:
		l.pages = append(l.pages, make([]T, 0, pageItems))
	}
	var zero T
	last := &l.pages[len(l.pages)-1]
	*last = append(*last, zero)
	l.len++
	return int32(l.len - 1)
}
