package pagecache

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// startWriteBack waits for the pages that are on their way to the disk, and sends those that are dirty.
func startWriteBack(fd uintptr) error {
	err := unix.SyncFileRange(int(fd), 0, 0, unix.SYNC_FILE_RANGE_WAIT_BEFORE|unix.SYNC_FILE_RANGE_WRITE)
	if errors.Is(err, errors.ErrUnsupported) {
		return nil // as in some sandboxes
	}
	return os.NewSyscallError("sync_file_range", err)
}
