package state

import "fmt"

// scrubOverhead is what a step of the scrub counts for each node, so that small ones count too.
const scrubOverhead = 2 << 10

// A Fetch is the reading of one generation of a file's contents from the store. See contents.go.
type Fetch struct {
	Path       string
	generation uint64
	expected   ContentsID

	found   []byte
	isSound bool // that is what was expected
}

func newFetch(path string, n *node) *Fetch {
	return &Fetch{Path: path, generation: n.generation, expected: n.contentsID()}
}

// Key returns that of the record to be read.
func (f *Fetch) Key() string { return contentsKey(f.Path) }

// Generation returns that of the contents that it is for.
func (f *Fetch) Generation() uint64 { return f.generation }

// Size returns that of the contents that it is for, or zero if it is nil.
func (f *Fetch) Size() int {
	if f == nil {
		return 0
	}
	return f.expected.Size
}

// SetFound takes the value at Key, or nil if there is none, and keeps it. It uses nothing but the Fetch.
func (f *Fetch) SetFound(value []byte) {
	f.found = value
	f.isSound = IDOfContents(value) == f.expected // mutant:S1-Verify
}

// A QuickRead may fill a slice with the value at a key of the store, which has that size. It may also give wrong bytes.
type QuickRead func(key string, into []byte) (isFilled bool)

// Try reports whether a QuickRead has found the contents. If not, that says nothing against the store.
func (f *Fetch) Try(read QuickRead) bool {
	if contents := make([]byte, f.Size()); read(f.Key(), contents) {
		f.SetFound(contents)
	}
	return f.isSound
}

// Found returns that value.
func (f *Fetch) Found() []byte { return f.found }

// supply gives a copy of a spilled node its contents, and reports whether the Fetch, which may be nil, has found them.
func (f *Fetch) supply(n *node) bool {
	if f == nil || !f.isSound || f.generation != n.generation { // mutant:S1-supply
		return false
	}
	n.shareContents(f.found)
	return true
}

// Fetch begins one for a file that has spilled.
func (cs *ContentStore) Fetch(path string) *Fetch { return newFetch(path, cs.tree.get(path)) }

// Fetch is that of the ContentStore, for a name that has been looked up.
func (l *Lookup) Fetch() *Fetch { return newFetch(l.path, &l.found) }

// Supply lets a name that has spilled be read, and reports whether the Fetch, which may be nil, has found its contents.
func (l *Lookup) Supply(f *Fetch) bool { return f.supply(&l.found) }

// IsSpilled reports whether there is a file at a path, whose contents are not in memory.
func (cs *ContentStore) IsSpilled(path string) bool { return cs.tree.get(path).spilled() }

// RecentLimit returns that of its ContentsLimits.
func (cs *ContentStore) RecentLimit() int { return cs.limits.Recent }

// Scrub begins Fetches for about so many bytes of the saved contents, after those of the last call.
func (cs *ContentStore) Scrub(bytes int) (fetches []*Fetch) {
	cs.scrubCursor = cs.tree.walk(cs.scrubCursor, func(path string, n *node) bool {
		bytes -= scrubOverhead
		if n.isExternal() && n.generation <= cs.savedRevision && !cs.unread[path] {
			fetches, bytes = append(fetches, newFetch(path, n)), bytes-n.size()
		}
		return bytes > 0
	})
	return fetches
}

// Verify fails with ErrBadContents if what a Fetch found shows that the store is damaged.
func (cs *ContentStore) Verify(f *Fetch) error {
	if f.isSound {
		return nil
	}
	if n := cs.tree.get(f.Path); n.isExternal() && n.generation == f.generation { // mutant:S1-fetchedNode
		return fmt.Errorf("%w, for %s at generation %d", ErrBadContents, f.Path, n.generation)
	}
	return nil
}
