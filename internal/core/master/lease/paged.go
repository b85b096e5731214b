package lease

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

// find is at for those who may not make a page. It returns nil if there is none.
func (p *paged[T]) find(slot int) *T {
	if page := slot / pageLen; page < len(p.pages) && p.pages[page] != nil {
		return &p.pages[page][slot%pageLen]
	}
	return nil
}
