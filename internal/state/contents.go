package state

import (
	"errors"
	"fmt"

	"github.com/tallowmere/bastion/internal/pb"
)

// A file's contents have a record of their own, and leave memory once that is
// saved and newer ones need the room. Only the master brings them back, to
// answer a read. Applying a change needs none but those of lists, which stay.
const (
	maxInline   = 256 // contents so small cost less than the node that they stay in
	recentBytes = 32 << 20
)

// FirstContentsKey sorts after all the records that a replica needs to start.
const FirstContentsKey = string(rune(kindContents))

// ContentsKey is that of the record that holds a file's contents.
func ContentsKey(path string) string { return FirstContentsKey + path }

// recent is the contents in memory, oldest first.
type recent struct {
	spills       bool
	queue        []resident
	bytes        int
	taken, saved uint64 // counts of TakeChanges
}

type resident struct {
	path       string
	generation uint64
	size       int
	savedBy    uint64
}

// NewSpilling is New for a state whose caller can read its records back.
func NewSpilling() *State {
	s := New()
	s.recent.spills = true
	return s
}

func (n *node) inline() []byte {
	if n.apart != 0 {
		return nil
	}
	return n.contents
}

func (n *node) spilled() bool { return n != nil && n.apart != 0 && n.contents == nil }

// noteContents comes before n, which may be nil, is put at a path.
func (s *State) noteContents(path string, n *node) {
	old := s.tree.nodes[path]
	if old != nil && n != nil && old.generation == n.generation {
		return
	}
	if n != nil && n.apart != 0 {
		s.dirty[ContentsKey(path)] = struct{}{}
		s.recent.add(path, n, s.recent.taken+1)
	} else if old != nil && old.apart != 0 {
		s.dirty[ContentsKey(path)] = struct{}{}
	}
}

func (r *recent) add(path string, n *node, savedBy uint64) {
	if r.spills {
		r.queue = append(r.queue, resident{path, n.generation, len(n.contents), savedBy})
		r.bytes += len(n.contents)
	}
}

// Saved says that all the changes taken so far can be read from the store.
func (s *State) Saved() {
	r := &s.recent
	r.saved = r.taken
	for r.bytes > recentBytes && r.queue[0].savedBy <= r.saved {
		oldest := r.queue[0]
		r.queue, r.bytes = r.queue[1:], r.bytes-oldest.size
		if n := s.tree.nodes[oldest.path]; n != nil && n.generation == oldest.generation {
			n.contents = nil
		}
	}
}

// Spilled returns the generation whose contents a read needs from the store, or 0.
func (s *State) Spilled(r *pb.Read) uint64 {
	if n := s.tree.nodes[r.Name]; n.spilled() && !r.StatOnly {
		return n.generation
	}
	return 0
}

// A Fetch is the reading of one file's contents from the store.
type Fetch struct {
	Path       string
	Generation uint64
	Found      pb.NodeRecord
}

// Fetched brings contents back into memory, unless the file has changed since.
func (s *State) Fetched(f *Fetch) {
	n := s.tree.nodes[f.Path]
	if !n.spilled() || n.generation != f.Generation {
		return
	}
	if f.Found.Generation != n.generation {
		panic(fmt.Sprintf("state: the store has %s at generation %d, not %d", f.Path, f.Found.Generation, n.generation))
	}
	n.contents = f.Found.Contents
	s.recent.add(f.Path, n, 0)
}

func (s *State) restoreContents(path string, value []byte) error {
	n := s.tree.nodes[path]
	if !n.spilled() {
		return errors.New("it belongs to no file")
	}
	if s.recent.spills {
		return nil
	}
	var r pb.NodeRecord
	err := r.UnmarshalVT(value)
	n.contents = r.Contents
	return err
}
