//go:build !linux || !cgo

package guard

// UseSmallThreads has nothing to do unless glibc starts the threads.
func UseSmallThreads() {}
