//go:build unix

package fence

import (
	"os"
	"syscall"
)

// lockFile claims f until it is closed or the process dies.
func lockFile(f *os.File) error { return syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) }
