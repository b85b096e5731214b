package pagecache

import (
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Evict asks the kernel to drop the pages of a file, which must be open for reading and writing,
// and synced. It reports whether they are gone: those that some process has mapped stay.
func Evict(fd uintptr) (gone bool, err error) {
	var fs unix.Statfs_t
	if err := unix.Fstatfs(int(fd), &fs); err != nil {
		return false, os.NewSyscallError("fstatfs", err)
	}
	if fs.Type == unix.TMPFS_MAGIC {
		return true, nil // its pages are the file, and no copy of it
	}
	if err := unix.Fadvise(int(fd), 0, 0, unix.FADV_DONTNEED); err != nil {
		return false, os.NewSyscallError("fadvise", err)
	}
	return isUncached(int(fd)), nil
}

// isUncached reports whether the kernel confirms that it has no page of the file.
func isUncached(fd int) bool {
	var stat unix.Stat_t
	if err := unix.Fstat(fd, &stat); err != nil || stat.Size == 0 {
		return err == nil
	}
	mapping, err := unix.Mmap(fd, 0, int(stat.Size), unix.PROT_NONE, unix.MAP_SHARED)
	if err != nil {
		return false
	}
	defer func() { _ = unix.Munmap(mapping) }() // never touched
	pages := make([]byte, (len(mapping)-1)/os.Getpagesize()+1)
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapping[0])), uintptr(len(mapping)), uintptr(unsafe.Pointer(&pages[0])))
	return errno == 0 && !slices.ContainsFunc(pages, func(page byte) bool { return page&1 != 0 })
}
