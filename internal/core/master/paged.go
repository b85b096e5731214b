package master

const pageLen = 512

// A paged table has an entry for each session's slot, which starts as zero and
// never moves. It grows by a page at a time: one array for a million sessions
// would stop the loop while it was made, and again at each doubling.
type paged[T any] struct{ pages []*[pageLen]T }

func (p *paged[T]) at(slot int) *T {
	page := slot / pageLen
	for page >= len(p.pages) {
		p.pages = append(p.pages, nil)
	}
	if p.pages[page] == nil {
		p.pages[page] = new([pageLen]T)
	}
	return &p.pages[page][slot%pageLen]
}
