//go:build !cgo || !linux

package tuning

// TrimCHeap has nothing to do without glibc.
func TrimCHeap() {}
