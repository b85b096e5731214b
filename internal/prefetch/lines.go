//go:build amd64 || arm64

package prefetch

// lines asks for each line of 64 bytes that has a part of some memory. Go has no word for that instruction.
func lines(address, size uintptr)
