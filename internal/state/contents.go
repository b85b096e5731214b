package state

// Most of a cell's bytes are the contents of its files, and few of those are
// wanted at any time. So they live in the store, each in a record apart from its
// node's, and memory holds only the recent:
//
//	written ──── unsaved ──── Saved ──── recent ──── crowded out ──── spilled
//	                                        └───────── Fetched ──────────┘
//
// Applying a change needs no contents but those of lists, which stay in their
// nodes, as do very small ones. So the log never waits for a read of the disk, and
// what is in memory may differ between replicas: nothing replicated depends on it.
//
// The store is not trusted (S1). A node has the checksum of its contents, and they are
// held to it whenever they are read: at a start (P7), in a snapshot, in a Fetch
// for a client, and in the scrub that goes round all the files for ever.
//
// A Fetch runs beside Saves, and needs no lock. It is made only for a generation
// that is saved, and the store is never ahead of the state. So if the file still
// has that generation when the Fetch returns, the store had it all along, and
// anything else is damage. If the file has changed, what came back is ignored.
//
// Unsaved contents stay in memory however many they are. The log holds them too,
// and cannot be cut until they are saved, so its bound is theirs.

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// ErrBadContents means that the store has lost a file's contents, or has others in their place.
var ErrBadContents = errors.New("the stored contents are missing or wrong")

// Room says which contents are kept in memory, in bytes.
type Room struct {
	Inline int // a file up to this size stays in its node
	Recent int // for larger ones that are saved, in all
}

// DefaultRoom inlines contents that cost less than the rest of their file does.
var DefaultRoom = Room{Inline: 256, Recent: 256 << 20}

// FirstContentsKey sorts after every record but those of contents.
const FirstContentsKey = string(rune(kindContents))

func contentsKey(path string) string { return FirstContentsKey + path }

// contents tracks those that have records of their own.
type contents struct {
	room Room

	saving       []resident // taken, and not yet saved
	recent       []resident // oldest first
	recentBytes  int
	taken, saved uint64 // the revisions of the last TakeChanges, and of the store

	scrubbed  string // the path at which the scrub goes on
	unmatched uint64 // the marks of the nodes restored, less those of the contents
}

// A resident is one generation of a file. If the file has changed since, its
// bytes are free already, and are counted until its turn comes.
type resident struct {
	path       string
	generation uint64
	size       int
}

func (s *State) fill(n *node, path string, contents []byte) {
	n.contents, n.count = contents, 0
	_, isList := listName(path)
	if n.apart = len(contents) > s.contents.room.Inline && !isList; n.apart {
		n.count = uint32(len(contents))
	}
}

func (n *node) isApart() bool { return n != nil && n.apart }
func (n *node) spilled() bool { return n.isApart() && n.contents == nil }

// noteEdit marks the records that an edit changes.
func (s *State) noteEdit(e edit) {
	path, old, n := e.path, e.old, e.next
	if old.isApart() && old.generation > s.contents.taken && len(s.prepared) == 0 {
		return // both are marked already
	}
	s.dirty[nodeKey(path)] = struct{}{}
	if old != nil && n != nil && old.generation == n.generation {
		return
	}
	if old.isApart() || n.isApart() {
		s.dirty[contentsKey(path)] = struct{}{}
	}
}

// takeContents returns those that are to be saved for a path, or nil if it has none apart.
func (s *State) takeContents(path string) []byte {
	n := s.tree.nodes[path]
	if !n.isApart() {
		return nil
	}
	s.contents.saving = append(s.contents.saving, resident{path, n.generation, n.size()})
	return n.contents
}

// Saved says that the changes last taken can be read from the store.
func (s *State) Saved() {
	c := &s.contents
	c.recent = slices.Grow(c.recent, len(c.saving))
	for _, r := range c.saving {
		c.keep(r)
	}
	c.saved, c.saving = c.taken, nil
	s.spill()
}

func (c *contents) keep(r resident) {
	c.recent, c.recentBytes = append(c.recent, r), c.recentBytes+r.size
}

// maxSpilled is how many files one call of spill visits.
const maxSpilled = 4096

// spill drops some of the contents that there is no room for, and reports whether that was all of them.
// It goes by age, not by use: proxies and clients keep what is read often.
func (s *State) spill() (done bool) {
	c := &s.contents
	for left := maxSpilled; left > 0 && c.recentBytes > c.room.Recent; left-- {
		oldest := c.recent[0]
		c.recent = c.recent[1:]
		c.recentBytes -= oldest.size
		if n := s.tree.nodes[oldest.path]; n != nil && n.generation == oldest.generation {
			n.contents = nil
		}
	}
	return c.recentBytes <= c.room.Recent
}

// mark stands for one file's contents in a sum, which is the same in any order.
func mark(path string, checksum uint64) uint64 {
	return (xxhash.Sum64String(path) | 1) * (checksum + 1)
}

// Mark checks a record from FirstContentsKey on, so that other goroutines can
// take those off the hands of Restore. The sum of their marks goes to RestoreMarks.
func Mark(key, value []byte) (uint64, error) {
	if key[0] != kindContents {
		return 0, fmt.Errorf("record %q: %w", key, errKey)
	}
	return mark(string(key[1:]), xxhash.Sum64(value)), nil
}

// RestoreMarks stands for a Restore of each record whose Mark is in the sum.
func (s *State) RestoreMarks(sum uint64) { s.contents.unmatched -= sum }

// Restored ends a series of Restores. It fails with ErrBadContents unless every
// file had its contents among them, and there were no others.
func (s *State) Restored() error {
	if s.contents.unmatched != 0 {
		return fmt.Errorf("%w, for at least one file", ErrBadContents)
	}
	return nil
}

// NeedsContents reports whether a key is that of the contents of one of the files.
func (s *State) NeedsContents(key []byte) bool {
	return key[0] == kindContents && s.tree.nodes[string(key[1:])].isApart()
}
