package pagecache

import "unsafe"

// Alignment suits every disk: Linux supports no larger block.
const Alignment = 64 << 10

// AlignedBuffer returns one for reads that bypass the cache.
func AlignedBuffer(size int) []byte {
	buf := make([]byte, size+Alignment)
	skip := -uintptr(unsafe.Pointer(&buf[0])) % Alignment
	return buf[skip:][:size]
}
