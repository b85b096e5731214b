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
	only [1]string      // most sessions have no other, and it takes no object of its own
	list *ephemeralList // in place of that, once there have been two
}

type ephemeralList struct {
	few  []string              // in order
	many *btree.BTreeG[string] // in place of that, once they have been over maxEphemerals
}

// parts returns the paths, which are in one or the other.
func (e *ephemeralSet) parts() (few []string, many *btree.BTreeG[string]) {
	switch {
	case e.list != nil:
		return e.list.few, e.list.many
	case e.only[0] != "":
		return e.only[:], nil
	}
	return nil, nil
}

func (e *ephemeralSet) len() int {
	few, many := e.parts()
	if many != nil {
		return many.Len()
	}
	return len(few)
}

// add takes a path that is absent.
func (e *ephemeralSet) add(path string) {
	if e.list == nil {
		if e.only[0] == "" {
			e.only[0] = path
			return
		}
		*e = ephemeralSet{list: &ephemeralList{few: []string{e.only[0]}}}
	}
	e.list.add(path)
}

func (e *ephemeralSet) remove(path string) {
	if e.list != nil {
		e.list.remove(path)
	}
	if e.only[0] == path || e.len() == 0 {
		*e = ephemeralSet{}
	}
}

func (l *ephemeralList) add(path string) {
	if len(l.few) == maxEphemerals {
		l.many = btree.NewOrderedG[string](32)
		for _, earlier := range l.few {
			l.many.ReplaceOrInsert(earlier)
		}
		l.few = nil
	}
	if l.many != nil {
		l.many.ReplaceOrInsert(path)
		return
	}
	i, _ := slices.BinarySearch(l.few, path)
	l.few = slices.Insert(l.few, i, path)
}

func (l *ephemeralList) remove(path string) {
	if l.many != nil {
		l.many.Delete(path)
	} else if i, ok := slices.BinarySearch(l.few, path); ok {
		l.few = shrink(slices.Delete(l.few, i, i+1))
	}
}

// from yields, in order, the paths that do not sort before a string.
func (e *ephemeralSet) from(first string) iter.Seq[string] {
	few, many := e.parts()
	if many != nil {
		return func(yield func(string) bool) { many.AscendGreaterOrEqual(first, yield) }
	}
	i, _ := slices.BinarySearch(few, first)
	return slices.Values(few[i:])
}

// nextToGo yields the paths that the next step of the session's end removes. The last come first, so that the list need not be moved.
func (e *ephemeralSet) nextToGo(yield func(string) bool) {
	step, many := e.parts()
	if many != nil {
		many.Descend(func(path string) bool {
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
