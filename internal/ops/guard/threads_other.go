//go:build !linux || !cgo

package guard

// useSmallThreads has nothing to do unless glibc starts the threads.
func useSmallThreads() {}
