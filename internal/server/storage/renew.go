package storage

// Without a journal, a file system forgets that it has failed to write a block of a folder, or of a file's map of its
// blocks. Later syncs succeed without that block, and no call can make them write it. The process that met the failure
// may have died before it knew. So a start trusts none of these: it moves the Log and the Store to new folders (S3).
//
// It links the files of X into X.new, swaps the two names in one step, and removes X.new. So X is whole after any crash,
// even for a release that knows nothing of this, and X.new is never needed.
// The swap changes only the data directory, whose few names fit in the one block that settleNames writes.

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const newSuffix = ".new"

// withoutRenewal returns X for X.new.
func withoutRenewal(name string) string { return strings.TrimSuffix(name, newSuffix) }

// A swapper is a file system whose folders must be renewed. It exchanges two names atomically, for which vfs has no call.
type swapper interface {
	swap(path, otherPath string) error
}

// swapper returns nil if the folder is to stay as it is.
func (f folder) swapper() swapper {
	for fs := f.fs; fs != nil; fs = fs.Unwrap() {
		if simulated, ok := fs.(swapper); ok {
			return simulated
		}
		if fs == vfs.Default {
			return realSwapper(f.path)
		}
	}
	return nil
}

// renew replaces a folder with one whose blocks have never failed. The files that are named as grown get such blocks too, if there is room.
func (f folder) renew(name string, grown ...string) error {
	live, fresh := f.sub(name), f.sub(name+newSuffix)
	disk := live.swapper()
	if disk == nil {
		return nil
	}
	err := live.linkInto(fresh, grown)
	if IsFull(err) {
		err = live.linkInto(fresh, nil)
	}
	if err == nil {
		err = disk.swap(live.path, fresh.path)
	}
	if err == nil {
		err = f.sync() // or else a power cut could bring back a folder that has been emptied
	}
	if err != nil && !cannotRenew(err) {
		return fmt.Errorf("move %s to a new folder: %w", live.path, err)
	}
	return f.removeDurably(name + newSuffix)
}

// cannotRenew is true for a folder that is a mount of its own or in an overlay's lower layer, and for a file system that has no links or no swap.
func cannotRenew(err error) bool {
	refusals := []error{syscall.EXDEV, syscall.EBUSY, syscall.EPERM, syscall.EINVAL, errors.ErrUnsupported}
	return slices.ContainsFunc(refusals, func(refusal error) bool { return errors.Is(err, refusal) })
}

// linkInto makes a durable folder that has the same files, and copies of those that are named.
func (f folder) linkInto(fresh folder, copied []string) error {
	names, err := f.list()
	if err != nil {
		return err
	}
	if err := f.fs.RemoveAll(fresh.path); err != nil {
		return err
	}
	if err := fresh.create(); err != nil {
		return err
	}
	for _, name := range names {
		if err := f.fs.Link(f.join(name), fresh.join(name)); err != nil { // even of a copied one, to learn that the two are on one disk
			return err
		}
		if slices.Contains(copied, name) {
			if err := f.copyOver(fresh, name); err != nil {
				return err
			}
		}
	}
	return fresh.sync() // mutant:S3-linkInto
}

func (f folder) copyOver(to folder, name string) error {
	data, err := f.read(name)
	if err != nil {
		return err
	}
	if err := f.fs.Remove(to.join(name)); err != nil {
		return err
	}
	return to.write(name, data)
}

// finishRenewals clears up after a crash in renew. The folder's own names must be durable.
func (f folder) finishRenewals() error {
	names, err := f.list()
	names = slices.DeleteFunc(names, func(name string) bool { return name == withoutRenewal(name) || !isReplicaData(name) })
	if err != nil || len(names) == 0 {
		return err
	}
	return f.removeDurably(names...)
}

func (f folder) removeDurably(names ...string) error {
	for _, name := range names {
		var err error
		if remove := func() error { return f.fs.RemoveAll(f.join(name)) }; lacksJournal(f.fs, f.join(name)) {
			err = f.unname(name, remove)
		} else {
			err = remove()
		}
		if err != nil {
			return err
		}
	}
	return f.sync()
}
