package storage

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

const zfsMagic = 0x2fc12fc1

// realSwapper spares a file system with a journal, since the copies would be most of what a start writes.
// It also spares a symbolic link, which a swap would replace with a folder.
func realSwapper(path string) swapper {
	if info, err := os.Lstat(path); err != nil || !info.IsDir() || hasJournal(path) {
		return nil
	}
	return linuxSwapper{}
}

type linuxSwapper struct{}

func (linuxSwapper) swap(path, otherPath string) error {
	return os.NewSyscallError("renameat2", unix.Renameat2(unix.AT_FDCWD, path, unix.AT_FDCWD, otherPath, unix.RENAME_EXCHANGE))
}

// hasJournal reports whether a file system is known to stop when it cannot write a name, or to have no disk.
func hasJournal(path string) bool {
	var fs unix.Statfs_t
	if unix.Statfs(path, &fs) != nil {
		return false
	}
	switch uint32(fs.Type) {
	case unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, zfsMagic, unix.TMPFS_MAGIC:
		return true
	case unix.EXT4_SUPER_MAGIC:
		return ext4HasJournal(path)
	}
	return false
}

func ext4HasJournal(path string) bool {
	var stat unix.Stat_t
	if unix.Stat(path, &stat) != nil {
		return false
	}
	device, err := os.Readlink(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(stat.Dev), unix.Minor(stat.Dev)))
	return err == nil && deviceHasJournal(filepath.Base(device))
}

// deviceHasJournal asks for the id of the thread that writes the journal. Without one the kernel says "<none>".
func deviceHasJournal(name string) bool {
	thread, _ := os.ReadFile(filepath.Join("/sys/fs/ext4", name, "journal_task"))
	_, err := strconv.Atoi(strings.TrimSpace(string(thread)))
	return err == nil
}
