package prefetch

import "reflect"

// Batch is for how many items of a list it is best to ask at once.
const Batch = 32

// Next is for a loop that has come to items[i]. At the start of each Batch it returns the items of that, and otherwise none.
func Next[T any](items []T, i int) []T {
	if i%Batch != 0 {
		return nil
	}
	return items[i:min(i+Batch, len(items))]
}

// A Region is the memory of an object on the heap. It does not keep that from being collected. The zero Region is none.
type Region struct{ address, size uintptr }

// RegionOf returns what a pointer points to. Any other kind of value has none.
func RegionOf(pointer any) Region { return regionOf(reflect.ValueOf(pointer)) }

func regionOf(v reflect.Value) Region {
	if v.Kind() != reflect.Pointer || v.IsNil() {
		return Region{}
	}
	return Region{v.Pointer(), min(v.Type().Elem().Size(), 2*mostBytes)}
}

// Fetch asks for all of it.
func (r Region) Fetch() {
	if r.size > 0 {
		lines(r.address, r.size)
	}
}

// A Set is the regions of a few objects that are always needed together. The zero Set is empty.
type Set struct {
	len     int
	regions [11]Region
}

// Add adds the regions of some pointers, while there is room.
func (s *Set) Add(pointers ...any) {
	for _, pointer := range pointers {
		s.add(RegionOf(pointer))
	}
}

// AddFirstField is Add for the first field of a struct that is pointed to, which may be another package's. That field must never change.
func (s *Set) AddFirstField(pointer any) {
	if v := reflect.Indirect(reflect.ValueOf(pointer)); v.Kind() == reflect.Struct && v.NumField() > 0 {
		s.add(regionOf(v.Field(0)))
	}
}

func (s *Set) add(r Region) {
	if r.size > 0 && s.len < len(s.regions) {
		s.regions[s.len] = r
		s.len++
	}
}

// Fetch asks for all the regions.
func (s *Set) Fetch() {
	for _, r := range s.regions[:s.len] {
		r.Fetch()
	}
}
