//go:build unix

package fence

import (
	"os"
	"syscall"
)

// lockFile claims f until it is closed or the process dies.
func lockFile(f *os.File) error { return syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) }

// unlockFile is needed before a close, since a child that has yet to exec would keep the claim with its copy of f.
func unlockFile(f *os.File) error { return syscall.Flock(int(f.Fd()), syscall.LOCK_UN) }

// lockRecords takes a POSIX lock on the whole of f, as Java's FileChannel does. It does not conflict with lockFile.
func lockRecords(f *os.File) error {
	return syscall.FcntlFlock(f.Fd(), syscall.F_SETLK, &syscall.Flock_t{Type: syscall.F_WRLCK})
}
