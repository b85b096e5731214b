//go:build !linux || race

package tuning

func reserve(uint64) {}
