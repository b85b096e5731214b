//go:build !linux

package storage

// realSwapper renews nothing. Only Linux is known to keep what it could not write as if it had.
func realSwapper(string) swapper { return nil }
