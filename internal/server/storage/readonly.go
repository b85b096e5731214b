package storage

import (
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// unlockedFS is for a database that is opened read-only. Pebble locks even such a
// one, and that would create or truncate its LOCK file.
type unlockedFS struct{ vfs.FS }

func (unlockedFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// lockShared keeps replicas out of a data directory until the result is closed, without
// writing to it. It fails with ErrInUse if another process is running a replica there.
func lockShared(root folder) (io.Closer, error) {
	file, err := root.fs.Open(root.join(lockName))
	if errors.Is(err, os.ErrNotExist) {
		return io.NopCloser(nil), nil // a copy that was set aside has no lock
	} else if err != nil {
		return nil, err
	}
	if file.Fd() == vfs.InvalidFd {
		return file, nil // it is not on a real disk
	}
	err = syscall.FcntlFlock(file.Fd(), syscall.F_SETLK, &syscall.Flock_t{Type: syscall.F_RDLCK})
	if errors.Is(err, syscall.EAGAIN) || errors.Is(err, syscall.EACCES) {
		err = fmt.Errorf("%w: stop the replica that has %s open", ErrInUse, root.path)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
