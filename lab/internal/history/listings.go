package history

// A region's watchers are given 30,000 listings a second, of 500 names each. Nearly all of each is as in the one
// before, so a listing is kept as one text, and only the part that differs is taken apart into names.

import (
	"bytes"
	"iter"
	"slices"
	"strings"
	"sync"
)

// nameEnd follows each name in a listing's text. No name has it.
const nameEnd = '/'

// A listed is a directory's names as they were given.
type listed struct {
	text         []byte
	isDisordered bool
}

var texts = sync.Pool{New: func() any { return new([]byte) }}

// Listing records the names that a directory was found to hold, and returns what stands for them.
func (r *Recorder) Listing(c Call, dir string, version uint64, names iter.Seq[string]) Value {
	room := texts.Get().(*[]byte)
	defer texts.Put(room)
	text := (*room)[:0]
	for name := range names {
		text = append(append(text, name...), nameEnd)
	}
	*room = text
	v := Value{Version: version, Sum: Sum(text)}
	s := r.lock(dir)
	defer s.Unlock()
	key := answerKey{dir, Read, v}
	i, seen := s.listings[key]
	if !seen {
		last, l := s.latest[dir], Listing{Answer: Answer{Path: dir, Value: v}}
		l.amend(last, text)
		s.latest[dir] = listed{append(last.text[:0], text...), l.Disordered}
		i = len(s.Listings)
		s.listings[key] = i
		s.Listings = append(s.Listings, l)
	}
	s.Listings[i].add(c)
	return v
}

// RepeatListing records another call that found what Listing has recorded.
func (r *Recorder) RepeatListing(c Call, dir string, v Value) {
	s := r.lock(dir)
	defer s.Unlock()
	i, seen := s.listings[answerKey{dir, Read, v}]
	if !seen {
		panic("history: a listing of " + dir + " is repeated that was never recorded")
	}
	s.Listings[i].add(c)
}

// amend fills in how a text's names differ from the last.
func (l *Listing) amend(last listed, text []byte) {
	old, given := last.text, text
	if !last.isDisordered {
		old, given = withoutCommonEnds(old, given)
	}
	names := namesIn(given)
	if l.Disordered = !isAscending(names); l.Disordered {
		old, names = last.text, namesIn(text) // a name that is new to one part may be in another too
	}
	is, was := distinct(names), distinct(namesIn(old))
	l.Added = without(is, was)
	l.Removed = without(was, is)
}

// withoutCommonEnds drops the names with which both texts begin and end, but for one at each side. Those show whether the rest are in order.
func withoutCommonEnds(a, b []byte) (_, _ []byte) {
	head := 0
	for head < min(len(a), len(b)) && a[head] == b[head] {
		head++
	}
	for range 2 { // to the start of the name that differs, and then of the one before
		head = max(bytes.LastIndexByte(a[:head], nameEnd), 0)
	}
	a, b = a[head:], b[head:]
	tail := 0
	for tail < min(len(a), len(b)) && a[len(a)-1-tail] == b[len(b)-1-tail] {
		tail++
	}
	for range 2 { // past the end of the name that differs, and then of the next
		tail -= bytes.IndexByte(a[len(a)-tail:], nameEnd) + 1
	}
	return a[:len(a)-tail], b[:len(b)-tail]
}

func namesIn(text []byte) []string {
	return strings.FieldsFunc(string(text), func(r rune) bool { return r == nameEnd })
}

func isAscending(names []string) bool {
	for i := 1; i < len(names); i++ {
		if names[i-1] >= names[i] {
			return false
		}
	}
	return true
}

// distinct sorts names, and drops any repeats.
func distinct(names []string) []string {
	slices.Sort(names)
	return slices.Compact(names)
}

// without returns what is in a but not in b. Both are sorted.
func without(a, b []string) (rest []string) {
	for _, name := range a {
		for len(b) > 0 && b[0] < name {
			b = b[1:]
		}
		if len(b) == 0 || b[0] != name {
			rest = append(rest, strings.Clone(name)) // or it would keep the whole text
		}
	}
	return rest
}
