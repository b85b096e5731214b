//go:build !linux || race

package hugepage

func reserve(uint64) {}
