// Package prefetch asks the processor for memory that will soon be needed, and does not wait for it.
//
// With a million sessions, nearly every step from one object to the next misses the processor's caches, and in
// a virtual machine that takes as long as a thousand instructions. A processor can wait for dozens of misses at
// once, but only if none depends on another. So before a batch is worked through, its user makes one pass over
// it for each step of the way: a pass asks for the objects that the next will look into.
//
// Nothing depends on this but speed. Asking is not a read, so it is allowed of nil, and of what another goroutine owns.
package prefetch

import "unsafe"

// mostBytes is enough of anything long for the processor to fetch the rest by itself.
const mostBytes = 1024

// Object asks for all of an object.
func Object[T any](p *T) {
	if p != nil {
		lines(uintptr(unsafe.Pointer(p)), min(unsafe.Sizeof(*p), mostBytes))
	}
}

// Start asks for so many of an object's first bytes.
func Start[T any](p *T, bytes uintptr) {
	if p != nil {
		lines(uintptr(unsafe.Pointer(p)), bytes)
	}
}

// Slice asks for the items of a slice.
func Slice[T any](s []T) {
	if len(s) > 0 {
		lines(uintptr(unsafe.Pointer(&s[0])), min(uintptr(len(s))*unsafe.Sizeof(s[0]), mostBytes))
	}
}

// End asks for the place where an append to a slice would write, or for what it would copy.
func End[T any](s []T) {
	if len(s) < cap(s) {
		s = s[len(s) : len(s)+1]
	}
	Slice(s)
}

// String asks for the bytes of a string.
func String(s string) {
	if len(s) > 0 {
		lines(uintptr(unsafe.Pointer(unsafe.StringData(s))), min(uintptr(len(s)), mostBytes))
	}
}

// NextPart is for a loop over a batch whose first part has been asked for. It returns the part
// that begins at an index, if a later one does. What is asked for too early is gone before it is used.
func NextPart[T any](batch []T, i, partLen int) []T {
	if i == 0 || i%partLen != 0 {
		return nil
	}
	return batch[i:min(i+partLen, len(batch))]
}

// FirstPart returns that first part.
func FirstPart[T any](batch []T, partLen int) []T { return batch[:min(partLen, len(batch))] }
