package state

import (
	"iter"
	"slices"

	"github.com/google/btree"

	"github.com/tallowmere/bastion/internal/name"
)

// maxEphemerals bounds a session's ordinary files, which must all go in one entry. With
// maxEphemeralBytes of paths, it also bounds the ZooKeeper nodes that go in each step of a session's end.
const (
	maxEphemerals     = 1024
	maxEphemeralBytes = maxEphemerals * name.MaxPath
)

// An ephemeralSet is the paths of a session's files. The zero ephemeralSet is empty.
type ephemeralSet struct {
	few  []string              // in order
	many *btree.BTreeG[string] // in place of that, once they have been over maxEphemerals
}

func (e *ephemeralSet) len() int {
	if e.many != nil {
		return e.many.Len()
	}
	return len(e.few)
}

// add takes a path that is absent.
func (e *ephemeralSet) add(path string) {
	if len(e.few) == maxEphemerals {
		e.many = btree.NewOrderedG[string](32)
		for _, earlier := range e.few {
			e.many.ReplaceOrInsert(earlier)
		}
		e.few = nil
	}
	if e.many != nil {
		e.many.ReplaceOrInsert(path)
		return
	}
	i, _ := slices.BinarySearch(e.few, path)
	e.few = slices.Insert(e.few, i, path)
}

func (e *ephemeralSet) remove(path string) {
	if e.many != nil {
		e.many.Delete(path)
		if e.many.Len() == 0 {
			e.many = nil
		}
	} else if i, ok := slices.BinarySearch(e.few, path); ok {
		e.few = shrink(slices.Delete(e.few, i, i+1))
	}
}

// from yields, in order, the paths that do not sort before a string.
func (e *ephemeralSet) from(first string) iter.Seq[string] {
	if e.many != nil {
		return func(yield func(string) bool) { e.many.AscendGreaterOrEqual(first, yield) }
	}
	i, _ := slices.BinarySearch(e.few, first)
	return slices.Values(e.few[i:])
}

// nextToGo yields the paths that the next step of the session's end removes. The last come first, so that the list need not be moved.
func (e *ephemeralSet) nextToGo(yield func(string) bool) {
	step := e.few
	if e.many != nil {
		e.many.Descend(func(path string) bool {
			step = append(step, path)
			return len(step) < maxEphemerals
		})
		slices.Reverse(step)
	}
	bytes := 0
	for _, path := range slices.Backward(step) {
		if bytes += len(path); bytes > maxEphemeralBytes || !yield(path) {
			return
		}
	}
}
