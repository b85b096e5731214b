package state

import (
	"fmt"
	"slices"

	"github.com/tallowmere/bastion/internal/prefetch"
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
func (cs *ContentStore) Fetch(path string) *Fetch {
	return &Fetch{Path: path, generation: cs.tree.get(path).generation}
}

// FetchAll is Fetch for several files, whose nodes it brings into the processor's caches together.
func (cs *ContentStore) FetchAll(paths []string) (fetches []*Fetch) {
	for part := range slices.Chunk(paths, PrefetchBatch) {
		cs.tree.nodes.prefetchPaths(part)
		for _, path := range part {
			fetches = append(fetches, cs.Fetch(path))
		}
	}
	return fetches
}

// PrefetchFetched asks for what Verify and Fetched will need.
func (cs *ContentStore) PrefetchFetched(fetches []*Fetch) {
	var room [PrefetchBatch]string
	paths := room[:0]
	fetches = prefetch.FirstPart(fetches, PrefetchBatch)
	for _, f := range fetches {
		prefetch.Object(f)
	}
	for _, f := range fetches {
		paths = append(paths, f.Path)
		prefetch.Slice(f.Found)
	}
	cs.tree.nodes.prefetchPaths(paths)
}

// IsSpilled reports whether there is a file at a path, whose contents are not in memory.
func (cs *ContentStore) IsSpilled(path string) bool { return cs.tree.get(path).spilled() }

// Scrub begins Fetches for about so many bytes of the saved contents, after those of the last call.
func (cs *ContentStore) Scrub(bytes int) (fetches []*Fetch) {
	cs.scrubCursor = cs.tree.walk(cs.scrubCursor, func(path string, n *node) bool {
		bytes -= scrubOverhead
		if n.isExternal() && n.generation <= cs.savedRevision && !cs.unread[path] {
			fetches, bytes = append(fetches, &Fetch{Path: path, generation: n.generation}), bytes-n.size()
		}
		return bytes > 0
	})
	return fetches
}

// fetchedNode returns the file that a Fetch was for, or nil if it has changed since.
func (cs *ContentStore) fetchedNode(f *Fetch) *node {
	if n := cs.tree.get(f.Path); n.isExternal() && n.generation == f.generation { // mutant:S1-fetchedNode
		return n
	}
	return nil
}

// Verify fails with ErrBadContents if what a Fetch found shows that the store is damaged.
func (cs *ContentStore) Verify(f *Fetch) error {
	if n := cs.fetchedNode(f); n != nil && IDOfContents(f.Found) != n.contentsID() { // mutant:S1-Verify
		return fmt.Errorf("%w, for %s at generation %d", ErrBadContents, f.Path, n.generation)
	}
	return nil
}

// Fetched takes verified contents back into memory, unless the file has changed.
// However low the limit is, they stay until the next Fetched, Saved or PrepareChanges.
func (cs *ContentStore) Fetched(f *Fetch) {
	cs.spill()
	if n := cs.fetchedNode(f); n.spilled() {
		cs.tree.nodes.hold(cs.tree.nodes.find(f.Path), asString(f.Found))
		cs.keep(cachedContents{f.Path, n.generation, n.size()})
	}
}
