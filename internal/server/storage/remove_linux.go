package storage

import (
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// isLastName reports whether removing a name would free a file.
func isLastName(info os.FileInfo) bool {
	return info.Mode().IsRegular() && info.Sys().(*syscall.Stat_t).Nlink == 1
}

// claimNameless asks for a write lease on a file that has no name, and returns its size. For any other it returns 0.
func claimNameless(file *os.File) int64 {
	var stat unix.Stat_t
	if unix.Fstat(int(file.Fd()), &stat) != nil || stat.Nlink > 0 { // mutant:S2-cut-linked
		return 0
	}
	_, _ = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK) // isClaimed has the result
	return stat.Size
}

// isClaimed reports whether we have that lease. Linux grants it only if nobody else has the file open or mapped, and recalls it when somebody tries to open it.
func isClaimed(file *os.File) bool {
	lease, err := unix.FcntlInt(file.Fd(), unix.F_GETLEASE, 0)
	return err == nil && lease == unix.F_WRLCK
}
