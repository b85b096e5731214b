package state

// Nodes come by the ten million. As objects they were most of the garbage collector's work, so they are
// kept as bytes in slabs, which it never looks into. Each slab has items of one size.
//
// Of each size only the last slab is less than full: the last item moves into the place of one that
// is freed. So no order of writes and deletions can leave memory in fragments (P11), and nothing needs compacting.

import "iter"

const (
	slabBytes   = 256 << 10
	itemUnit    = 16 // sizes are multiples of this, which keeps items aligned
	minItemSize = 64
	slabItems   = slabBytes / minItemSize // at most
)

// MaxMemoryCap is the largest cap for entries to carry. Under it there are addresses to spare.
const MaxMemoryCap = 1 << 31 / slabItems * slabBytes / 4

// An address is a slab's slot times slabItems, plus an item's place in that slab.
type address = int32

type slab struct {
	items    []byte // in use; only the first slab of a size may have room for less than slabBytes
	itemSize int
}

func (s *slab) len() int     { return len(s.items) / max(s.itemSize, 1) }
func (s *slab) isFull() bool { return len(s.items)+s.itemSize > slabBytes }

// all yields the items by their places.
func (s *slab) all() iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		for i := range s.len() {
			if !yield(i, s.items[i*s.itemSize:(i+1)*s.itemSize]) {
				return
			}
		}
	}
}

// A slabSet holds items. Their bytes are good until the next allocate or free. The zero slabSet is empty.
type slabSet struct {
	slabs  slotTable[slab]
	bySize [][]uint32 // the slots of the slabs, by their items' size in units
	spare  []byte     // an empty slab's memory, lest an item that comes and goes make a slab each time
}

func itemSizeFor(bytes int) int { return max((bytes+itemUnit-1)/itemUnit*itemUnit, minItemSize) }

// at returns the item at an address, or nil if there is none.
func (s *slabSet) at(a address) []byte {
	in := s.slabs.at(uint32(a) / slabItems)
	from := int(uint32(a)%slabItems) * in.itemSize
	if from >= len(in.items) {
		return nil
	}
	return in.items[from : from+in.itemSize : from+in.itemSize]
}

func (s *slabSet) ofSize(itemSize int) *[]uint32 {
	for len(s.bySize) <= itemSize/itemUnit {
		s.bySize = append(s.bySize, nil)
	}
	return &s.bySize[itemSize/itemUnit]
}

// allocate returns the address of a new item, whose bytes may be any.
func (s *slabSet) allocate(itemSize int) address {
	slots := s.ofSize(itemSize)
	switch {
	case len(*slots) == 0:
		*slots = append(*slots, s.slabs.add(slab{itemSize: itemSize}))
	case s.slabs.in((*slots)[len(*slots)-1]).isFull():
		if s.spare == nil {
			s.spare = make([]byte, 0, slabBytes)
		}
		*slots = append(*slots, s.slabs.add(slab{s.spare, itemSize}))
		s.spare = nil
	}
	slot := (*slots)[len(*slots)-1]
	last := s.slabs.in(slot)
	used := len(last.items) + itemSize
	if used > cap(last.items) {
		last.items = append(make([]byte, 0, min(2*used, slabBytes)), last.items...)
	}
	last.items = last.items[:used]
	return address(int(slot)*slabItems + last.len() - 1)
}

// free removes an item. It returns the former address of the one that is now in its place, or a if none is.
func (s *slabSet) free(a address) (moved address) {
	hole := s.at(a)
	slots := s.ofSize(len(hole))
	slot := (*slots)[len(*slots)-1]
	last := s.slabs.in(slot)
	moved = address(int(slot)*slabItems + last.len() - 1)
	copy(hole, s.at(moved))
	last.items = last.items[:len(last.items)-len(hole)]
	if len(last.items) == 0 {
		if cap(last.items) == slabBytes {
			s.spare = last.items
		}
		s.slabs.remove(slot)
		*slots = (*slots)[:len(*slots)-1]
	}
	return moved
}

// adopt takes all the items of another set, and gives them new addresses. It copies only slabs that are not full.
func (s *slabSet) adopt(other *slabSet) {
	for _, in := range other.slabs.values {
		if !in.isFull() {
			for _, item := range in.all() {
				copy(s.at(s.allocate(in.itemSize)), item)
			}
			continue
		}
		slots := append(*s.ofSize(in.itemSize), s.slabs.add(in))
		if last := len(slots) - 1; last > 0 {
			slots[last-1], slots[last] = slots[last], slots[last-1]
		}
		*s.ofSize(in.itemSize) = slots
	}
	*other = slabSet{}
}
