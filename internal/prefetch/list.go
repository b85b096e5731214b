package prefetch

import "unsafe"

// A List gathers what a pass would ask for, to ask for it all at once. The zero List is empty.
//
// A request for memory in a page that the processor has not lately used waits for the page tables, and the processor gets only a few
// hundred instructions past it. So a pass that hashes a name for each request has three or four under way, where a List has dozens.
type List struct {
	len     int
	regions [Batch]Region
}

func (l *List) add(address unsafe.Pointer, size uintptr) {
	l.regions[l.len%Batch] = Region{uintptr(address), size}
	if l.len++; l.len == Batch {
		l.Fetch()
	}
}

// Fetch asks for all that has been added, and empties the list.
func (l *List) Fetch() {
	for _, r := range l.regions[:l.len] {
		lines(r.address, r.size)
	}
	l.len = 0
}

// AddObject is Object for a list.
func AddObject[T any](l *List, p *T) {
	if p != nil {
		l.add(unsafe.Pointer(p), min(unsafe.Sizeof(*p), mostBytes))
	}
}

// AddStart is Start for a list.
func AddStart[T any](l *List, p *T, bytes uintptr) {
	if p != nil {
		l.add(unsafe.Pointer(p), bytes)
	}
}

// AddSlice is Slice for a list.
func AddSlice[T any](l *List, s []T) {
	if len(s) > 0 {
		l.add(unsafe.Pointer(&s[0]), min(uintptr(len(s))*unsafe.Sizeof(s[0]), mostBytes))
	}
}

// AddString is String for a list.
func AddString(l *List, s string) {
	if len(s) > 0 {
		l.add(unsafe.Pointer(unsafe.StringData(s)), min(uintptr(len(s)), mostBytes))
	}
}
