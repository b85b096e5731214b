package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// A tail is the part of the log that has not been compacted, all in memory.
// It is raft's Storage, and runs ahead of the disk: what must not happen before
// a sync is held back in writes.go.
type tail struct {
	base, baseTerm uint64 // the entry before the first
	// Slices of entries are shared with messages and Writes, so no element is
	// ever overwritten.
	entries []*raftpb.Entry
	starts  []int // the running total of bytes before each entry
	end     int   // and after the last
}

// entryOverhead is roughly the memory that an entry takes beside its data.
const entryOverhead = 128

func sizeOf(entries ...*raftpb.Entry) int {
	size := 0
	for _, e := range entries {
		size += entryOverhead + len(e.Data)
	}
	return size
}

func (t *tail) last() uint64 { return t.base + uint64(len(t.entries)) }

func (t *tail) lastTerm() uint64 {
	term, _ := t.Term(t.last()) // it is in range
	return term
}

// holds reports whether the entry at index is known to be of the given term.
func (t *tail) holds(index, term uint64) bool {
	have, err := t.Term(index)
	return err == nil && have == term
}

// isNoLongerThan reports whether a log that ends with the given entry is at least as up to date as this one.
func (t *tail) isNoLongerThan(index, term uint64) bool {
	return term > t.lastTerm() || term == t.lastTerm() && index >= t.last()
}

// between returns the entries after index lo, up to and including hi.
func (t *tail) between(lo, hi uint64) []*raftpb.Entry {
	return slices.Clip(t.entries[lo-t.base : hi-t.base])
}

// bytesAfter returns the size of the entries after index.
func (t *tail) bytesAfter(index uint64) int {
	if index == t.last() {
		return 0
	}
	return t.end - t.starts[index-t.base]
}

// bytesBetween returns the size of those entries after lo, up to and including hi, that the tail has.
func (t *tail) bytesBetween(lo, hi uint64) int {
	within := func(index uint64) uint64 { return min(max(index, t.base), t.last()) }
	return max(t.bytesAfter(within(lo))-t.bytesAfter(within(hi)), 0)
}

func (t *tail) bytes() int { return t.bytesAfter(t.base) }

// append adds entries, in place of any from their first index on.
func (t *tail) append(entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	if keep := entries[0].GetIndex() - 1; keep != t.last() {
		t.end -= t.bytesAfter(keep)
		t.entries, t.starts = t.between(t.base, keep), t.starts[:keep-t.base]
	}
	t.entries = append(t.entries, entries...)
	for _, e := range entries {
		t.starts = append(t.starts, t.end)
		t.end += sizeOf(e)
	}
}

// cutFor returns the least index after which there are at most the given bytes.
func (t *tail) cutFor(bytes int) uint64 {
	i, _ := slices.BinarySearch(t.starts, t.end-bytes)
	return t.base + uint64(i)
}

// compact forgets the entries up to and including index.
func (t *tail) compact(index uint64) {
	gone := index - t.base
	t.base, t.baseTerm = index, t.entries[gone-1].GetTerm()
	t.entries, t.starts = slices.Clone(t.entries[gone:]), slices.Clone(t.starts[gone:])
}

// Entries implements raft.Storage.
func (t *tail) Entries(lo, hi, maxSize uint64) ([]*raftpb.Entry, error) {
	if lo <= t.base {
		return nil, raft.ErrCompacted
	}
	entries := t.between(lo-1, hi-1)
	size := uint64(0)
	for i, e := range entries {
		if size += uint64(sizeOf(e)); size > maxSize && i > 0 {
			return entries[:i:i], nil
		}
	}
	return entries, nil
}

// Term implements raft.Storage.
func (t *tail) Term(index uint64) (uint64, error) {
	switch {
	case index < t.base:
		return 0, raft.ErrCompacted
	case index == t.base:
		return t.baseTerm, nil
	case index > t.last():
		return 0, raft.ErrUnavailable
	}
	return t.entries[index-t.base-1].GetTerm(), nil
}

// FirstIndex implements raft.Storage.
func (t *tail) FirstIndex() (uint64, error) { return t.base + 1, nil }

// LastIndex implements raft.Storage.
func (t *tail) LastIndex() (uint64, error) { return t.last(), nil }

// Snapshot implements raft.Storage. It names only the oldest snapshot that
// would do: the caller streams whatever its store holds, which is no older.
func (t *tail) Snapshot() (*raftpb.Snapshot, error) {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(t.base), Term: new(t.baseTerm)}}, nil
}
