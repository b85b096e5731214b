package state

// Nodes come by the ten million. As objects they were most of the garbage collector's work, so they are
// kept as bytes in slabs, which it never looks into. Each slab has items of one size.
//
// Of each size only the last slab is less than full: the last item moves into the place of one that
// is freed. So no order of writes and deletions can leave memory in fragments (P11), and nothing needs compacting.
// But a move misses the processor's caches, and most items that are freed are only changing their size. So a few holes are left for the next.

import (
	"iter"
	"slices"
)

const (
	slabBytes   = 256 << 10
	itemUnit    = 16 // sizes are multiples of this, which keeps items aligned
	minItemSize = 64
	slabItems   = slabBytes / minItemSize // at most
	maxHoles    = 32                      // of each size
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

// all yields the items by their places, and no hole.
func (s *slab) all() iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		for i := range s.len() {
			item := s.items[i*s.itemSize : (i+1)*s.itemSize]
			if !packedNode(item).isHole() && !yield(i, item) {
				return
			}
		}
	}
}

// A slabSet holds items. Their bytes are good until the next allocate or free. The zero slabSet is empty.
type slabSet struct {
	slabs  slotTable[slab]
	bySize []sizeClass // by their items' size in units
	spare  []byte      // an empty slab's memory, lest an item that comes and goes make a slab each time
}

// A sizeClass is the slabs whose items are of one size.
type sizeClass struct {
	slots []uint32
	holes []address // the last item is never one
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

func (s *slabSet) ofSize(itemSize int) *sizeClass {
	for len(s.bySize) <= itemSize/itemUnit {
		s.bySize = append(s.bySize, sizeClass{})
	}
	return &s.bySize[itemSize/itemUnit]
}

// allocate returns the address of a new item, whose bytes may be any.
func (s *slabSet) allocate(itemSize int) address {
	class := s.ofSize(itemSize)
	if last := len(class.holes) - 1; last >= 0 {
		hole := class.holes[last]
		class.holes = class.holes[:last]
		return hole
	}
	slots := &class.slots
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
	item := s.at(a)
	class := s.ofSize(len(item))
	moved = s.lastOf(class)
	if moved != a && len(class.holes) < maxHoles {
		packedNode(item).makeHole()
		class.holes = append(class.holes, a)
		return a
	}
	copy(item, s.at(moved))
	s.dropLast(class)
	for len(class.holes) > 0 {
		i := slices.Index(class.holes, s.lastOf(class))
		if i < 0 {
			break
		}
		class.holes = slices.Delete(class.holes, i, i+1)
		s.dropLast(class)
	}
	return moved
}

// lastOf takes a class that is not empty.
func (s *slabSet) lastOf(class *sizeClass) address {
	slot := class.slots[len(class.slots)-1]
	return address(int(slot)*slabItems + s.slabs.in(slot).len() - 1)
}

func (s *slabSet) dropLast(class *sizeClass) {
	slot := class.slots[len(class.slots)-1]
	last := s.slabs.in(slot)
	last.items = last.items[:len(last.items)-last.itemSize]
	if len(last.items) > 0 {
		return
	}
	if cap(last.items) == slabBytes {
		s.spare = last.items
	}
	s.slabs.remove(slot)
	class.slots = class.slots[:len(class.slots)-1]
}

// adopt takes all the items of another set, which has no holes, and gives them new addresses. It copies only slabs that are not full.
func (s *slabSet) adopt(other *slabSet) {
	for _, in := range other.slabs.values {
		if !in.isFull() {
			for _, item := range in.all() {
				copy(s.at(s.allocate(in.itemSize)), item)
			}
			continue
		}
		slots := append(s.ofSize(in.itemSize).slots, s.slabs.add(in))
		if last := len(slots) - 1; last > 0 {
			slots[last-1], slots[last] = slots[last], slots[last-1]
		}
		s.ofSize(in.itemSize).slots = slots
	}
	*other = slabSet{}
}
