package tuning

// ReserveHugePages asks the kernel for huge pages under the first size bytes of the Go
// heap. Call it once, at the start. It takes addresses, and a thousandth as much memory.
// Where the system cannot or will not oblige, nothing changes.
//
// A replica's work is mostly to follow pointers into gigabytes. With small
// pages each such step also misses the processor's table of addresses, which in
// a virtual machine costs more than the fetch. Most distributions give huge
// pages only to a program that asks, and Go does not.
func ReserveHugePages(size uint64) { reserve(size) }
