package state

import (
	"fmt"

	"github.com/cespare/xxhash/v2"
)

// scrubOverhead is what a step of the scrub counts for each node, so that small ones count too.
const scrubOverhead = 2 << 10

// A Fetch is the reading of one file's contents from the store. See contents.go.
type Fetch struct {
	Path       string
	generation uint64
	// Found is for the caller to set to the value at Key, which the state may keep.
	// It stays nil if there is none.
	Found []byte
}

// Key returns that of the record to be read.
func (f *Fetch) Key() string { return contentsKey(f.Path) }

// Fetch begins one for a file that has spilled.
func (s *State) Fetch(path string) *Fetch {
	return &Fetch{Path: path, generation: s.tree.nodes[path].generation}
}

// Scrub begins Fetches for about so many bytes of the saved contents, after those of the last call.
func (s *State) Scrub(bytes int) (fetches []*Fetch) {
	s.contents.scrubbed = s.tree.tour(s.contents.scrubbed, func(path string) bool {
		n := s.tree.nodes[path]
		if bytes -= scrubOverhead; n.apart && n.generation <= s.contents.saved {
			fetches, bytes = append(fetches, s.Fetch(path)), bytes-n.size()
		}
		return bytes > 0
	})
	return fetches
}

// fetchedNode returns the file that a Fetch was for, or nil if it has changed since.
func (s *State) fetchedNode(f *Fetch) *node {
	if n := s.tree.nodes[f.Path]; n.isApart() && n.generation == f.generation {
		return n
	}
	return nil
}

// Verify fails with ErrBadContents if what a Fetch found shows that the store is damaged.
func (s *State) Verify(f *Fetch) error {
	if n := s.fetchedNode(f); n != nil && (len(f.Found) != n.size() || xxhash.Sum64(f.Found) != n.checksum) {
		return fmt.Errorf("%w, for %s at generation %d", ErrBadContents, f.Path, n.generation)
	}
	return nil
}

// Fetched takes verified contents back into memory, unless the file has changed.
// However little room there is, they stay until the next Fetched, Saved or PrepareChanges.
func (s *State) Fetched(f *Fetch) {
	s.spill()
	if n := s.fetchedNode(f); n.spilled() {
		n.contents = f.Found
		s.contents.keep(resident{f.Path, n.generation, n.size()})
	}
}
