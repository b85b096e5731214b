package storage

// An earlier process may have left a file that reads otherwise than the disk has it: package
// pagecache says how. It may have died before it knew, so every start assumes the worst (S3).
//
// Most files cannot be in that state. Labels, tables and blobs are written once, to a new file,
// and nothing names them until their sync has succeeded. That leaves the two kinds that grow
// in place: the Log's newest segments, and Pebble's manifests. They are settled before they are read.
//
// A journaling file system stops if it cannot write a name. Any other may go on showing it, so each folder is settled too,
// and those that can be large are then replaced (renew.go).

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/bastion/internal/pagecache"
)

// A simulatedCache is a test's file system that has a page cache of its own.
type simulatedCache interface {
	evict(path string) (gone bool)
}

// settle sees that all that can be read from a file is durable, and that later writes to it can be.
// What was written since its last successful sync may be lost by that, as in a power cut.
func (f folder) settle(name string) error {
	gone, err := f.syncAndEvict(name)
	if err == nil && !gone { // mutant:S3-copy
		err = f.replaceWithCopy(name)
	}
	if err != nil {
		return fmt.Errorf("make %s durable: %w", f.join(name), err)
	}
	return nil
}

// settleNames makes a folder's names durable even if a sync of them has failed, by giving the next sync something to write.
// That is sure only while they fit in one block. A disk with no room for a name must still be opened, to be tidied.
func (f folder) settleNames() error {
	file, err := f.fs.Create(f.join(probeName), anyWrite)
	if err == nil {
		err = errors.Join(file.Close(), f.fs.Remove(f.join(probeName)))
	}
	if err != nil && !IsFull(err) {
		return err
	}
	return f.sync()
}

func (f folder) syncAndEvict(name string) (gone bool, err error) {
	file, err := f.fs.OpenReadWrite(f.join(name), anyWrite)
	if err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if err := file.SyncData(); err != nil {
		return false, err
	}
	if cache, ok := vfs.Root(f.fs).(simulatedCache); ok {
		return cache.evict(f.join(name)), nil
	}
	if file.Fd() == vfs.InvalidFd {
		return true, nil // it is not on a real disk
	}
	if gone, err = pagecache.Evict(file.Fd()); gone {
		pagecache.Load(file.Fd(), writeBackStep) // it is about to be read
	}
	return gone, err
}

// replaceWithCopy leaves behind the pages that the kernel would not drop.
func (f folder) replaceWithCopy(name string) error {
	data, err := f.read(name)
	if err != nil {
		return err
	}
	if err := f.write(blankName, data); err != nil {
		return err
	}
	return f.rename(blankName, name)
}
