package pagecache

import "golang.org/x/sys/unix"

// ReadIfCached fills p from an offset, and reports whether it could do so without waiting for the disk.
func ReadIfCached(fd uintptr, p []byte, offset int64) bool {
	n, err := unix.Preadv2(int(fd), [][]byte{p}, offset, unix.RWF_NOWAIT)
	return err == nil && n == len(p)
}
