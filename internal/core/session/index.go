package session

import "hash/maphash"

const minIndexSlots = 8

// indexSeed keeps others from choosing names that collide. As with a map, no result depends on it.
var indexSeed = maphash.MakeSeed()

// A nameIndex finds entries by name. A client reads each name seldom, so a hit costs what it takes
// to fetch memory that has left the processor's caches. A map takes four fetches, one after another, to
// reach an entry, and this table takes one. The zero nameIndex is empty.
//
// An entry is in the first slot from its hash on that was free. At least a quarter of the slots are.
type nameIndex struct {
	slots []indexSlot // a power of two, or none
	len   int
}

type indexSlot struct {
	hash  uint64
	entry *entry // nil if the slot is free
}

// get returns the entry for a name, or nil.
func (x *nameIndex) get(name string) *entry {
	if x.len == 0 {
		return nil
	}
	return x.slots[x.find(maphash.String(indexSeed, name), name)].entry
}

// find returns the slot that has a name, or else the free one in which it belongs.
func (x *nameIndex) find(hash uint64, name string) uint64 {
	mask := uint64(len(x.slots) - 1)
	for i := hash & mask; ; i = (i + 1) & mask {
		if s := x.slots[i]; s.entry == nil || s.hash == hash && s.entry.name == name {
			return i
		}
	}
}

// add takes an entry for a name that has none.
func (x *nameIndex) add(e *entry) {
	x.len++
	if old := x.slots; 4*x.len > 3*len(old) {
		x.slots = make([]indexSlot, max(2*len(old), minIndexSlots))
		for _, s := range old {
			if s.entry != nil {
				x.place(s)
			}
		}
	}
	x.place(indexSlot{maphash.String(indexSeed, e.name), e})
}

func (x *nameIndex) place(s indexSlot) { x.slots[x.find(s.hash, s.entry.name)] = s }

// remove takes away an entry that it has, and moves back those that the gap would hide.
func (x *nameIndex) remove(e *entry) {
	x.len--
	mask := uint64(len(x.slots) - 1)
	gap := x.find(maphash.String(indexSeed, e.name), e.name)
	for i := (gap + 1) & mask; x.slots[i].entry != nil; i = (i + 1) & mask {
		if displaced := (i - x.slots[i].hash) & mask; displaced >= (i-gap)&mask {
			x.slots[gap] = x.slots[i]
			gap = i
		}
	}
	x.slots[gap] = indexSlot{}
}
