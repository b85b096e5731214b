//go:build !linux

package clock

// suspended takes every forward jump of the wall clock for a suspension.
func suspended(before, jump int64) int64 { return before + jump }
