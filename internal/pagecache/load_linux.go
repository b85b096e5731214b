package pagecache

import "golang.org/x/sys/unix"

// Load brings a file into the cache, with one read of at most step bytes at the disk at a time. The kernel's own read-ahead
// queues megabytes, behind which others' syncs wait. Load stops at any error, which whoever reads the file will meet too.
func Load(fd uintptr, step int) {
	if unix.Fadvise(int(fd), 0, 0, unix.FADV_RANDOM) != nil {
		return
	}
	buf := make([]byte, step)
	for at := int64(0); ; at += int64(step) {
		if n, _ := unix.Pread(int(fd), buf, at); n < step {
			return
		}
	}
}
