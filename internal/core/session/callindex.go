package session

import (
	"cmp"
	"iter"
	"maps"
	"slices"
)

// A callIndex has calls by id. Most sessions have one at a time, which is kept where the session's own
// memory is: a map's would be three fetches away. The zero callIndex is empty.
type callIndex struct {
	first   *Call // may be nil, even if there are more
	firstID uint64
	more    map[uint64]*Call
}

// get returns nil if there is no such call.
func (x *callIndex) get(id uint64) *Call {
	if x.first != nil && x.firstID == id {
		return x.first
	}
	return x.more[id]
}

// add takes a call whose id no other has.
func (x *callIndex) add(c *Call) {
	if x.first == nil {
		x.first = c
		x.firstID = c.request.Id
		return
	}
	if x.more == nil {
		x.more = map[uint64]*Call{}
	}
	x.more[c.request.Id] = c
}

func (x *callIndex) remove(id uint64) {
	if x.first != nil && x.firstID == id {
		x.first = nil
		return
	}
	delete(x.more, id)
}

// shrink lets go of the memory that a burst of calls has left, such as a session's first reads.
func (x *callIndex) shrink() {
	if x.more != nil && len(x.more) == 0 {
		x.more = nil
	}
}

// all yields the calls in any order.
func (x *callIndex) all() iter.Seq[*Call] {
	return func(yield func(*Call) bool) {
		if x.first == nil || yield(x.first) {
			maps.Values(x.more)(yield)
		}
	}
}

// sorted returns the calls in the order of their ids.
func (x *callIndex) sorted() []*Call {
	return slices.SortedFunc(x.all(), func(a, b *Call) int { return cmp.Compare(a.request.Id, b.request.Id) })
}
