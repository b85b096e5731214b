// Package hugepage asks the kernel to back the Go heap with huge pages.
//
// A replica's work is mostly to follow pointers into gigabytes. With small
// pages each such step also misses the processor's table of addresses, which in
// a virtual machine costs more than the fetch. Most distributions give huge
// pages only to a program that asks, and Go does not.
package hugepage

// Reserve asks for huge pages under the first size bytes of the heap. Call it
// once, at the start. It takes addresses, and a thousandth as much memory.
// Where the system cannot or will not oblige, nothing changes.
func Reserve(size uint64) { reserve(size) }
