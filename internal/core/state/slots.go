package state

// A slotTable gives values small numbers, by which memory that has no pointers can refer to them.
// Slot 0 always holds the zero value. The zero slotTable is empty.
type slotTable[T any] struct {
	values []T // by slot, less one
	free   []uint32
}

// at returns the zero value for a slot that holds nothing.
func (t *slotTable[T]) at(slot uint32) (value T) {
	if slot-1 < uint32(len(t.values)) {
		value = t.values[slot-1]
	}
	return value
}

// in returns the place of a slot that is in use. It is good until the next add.
func (t *slotTable[T]) in(slot uint32) *T { return &t.values[slot-1] }

func (t *slotTable[T]) add(value T) (slot uint32) {
	if last := len(t.free) - 1; last >= 0 {
		slot = t.free[last]
		t.free = t.free[:last]
		*t.in(slot) = value
		return slot
	}
	t.values = append(t.values, value)
	return uint32(len(t.values))
}

// remove does nothing for slot 0.
func (t *slotTable[T]) remove(slot uint32) {
	if slot != 0 {
		var none T
		*t.in(slot) = none
		t.free = append(t.free, slot)
	}
}
