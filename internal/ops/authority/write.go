package authority

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
)

// unfinishedSuffix marks a file that has yet to be renamed into place.
const unfinishedSuffix = ".new"

// syncFile is replaced by the tests, which model what a power cut leaves.
var syncFile = (*os.File).Sync

type file struct {
	name    string
	content []byte
}

// write returns once the files would outlive a power cut. An earlier cut leaves each one
// whole, and new only if all before it are. A running server that reads one sees it whole too.
// Only their owner can read them.
func write(dir string, files ...file) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	for _, f := range files {
		if err := writeSynced(filepath.Join(dir, f.name+unfinishedSuffix), f.content); err != nil {
			return err
		}
	}
	for _, f := range files {
		path := filepath.Join(dir, f.name)
		if err := os.Rename(path+unfinishedSuffix, path); err != nil {
			return err
		}
		if err := syncDir(dir); err != nil {
			return err
		}
	}
	return syncParents(dir)
}

func writeSynced(path string, content []byte) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = f.Write(content)
	return errors.Join(err, syncFile(f), f.Close())
}

func syncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(syncFile(dir), dir.Close())
}

// syncParents syncs all of them, since the operator or an interrupted command may have just made any.
// It passes over one that cannot be opened, or whose file system has no sync: neither is of our making.
func syncParents(dir string) error {
	dir, err := filepath.Abs(dir)
	for err == nil && dir != filepath.Dir(dir) {
		dir = filepath.Dir(dir)
		parent, unopened := os.Open(dir)
		if unopened != nil {
			continue
		}
		err = errors.Join(syncFile(parent), parent.Close())
		if errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.EROFS) || errors.Is(err, errors.ErrUnsupported) {
			err = nil
		}
	}
	return err
}
