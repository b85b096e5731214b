package pagecache

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// Bypass makes reads through a descriptor go to the disk, and leave the cache as it is.
// Their offsets, lengths and buffers must then be multiples of Alignment.
func Bypass(fd uintptr) error {
	_, err := unix.FcntlInt(fd, unix.F_SETFL, unix.O_DIRECT)
	if errors.Is(err, unix.EINVAL) {
		return nil // as on tmpfs, whose pages are the file
	}
	return os.NewSyscallError("fcntl", err)
}
