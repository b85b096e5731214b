package storage

// Without a journal, a file system forgets that it has failed to write a block of a folder, or of a file's map of its
// blocks. Later syncs succeed without that block, and no call can make them write it. The process that met the failure
// may have died before it knew. So a start trusts none of these: it moves the Log and the Store to new folders (S3).
//
//	X        the folder in use
//	X.new    its successor, with links to the same files; it is thrown away after a crash
//	X.old    the folder that it replaces; it is put back after a crash, if X is missing
//
// The swap changes only the data directory, whose few names fit in the one block that settleNames writes.

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
)

const (
	newSuffix = ".new"
	oldSuffix = ".old"
)

// withoutRenewal returns X for any of the three names above.
func withoutRenewal(name string) string {
	return strings.TrimSuffix(strings.TrimSuffix(name, newSuffix), oldSuffix)
}

// renew replaces a folder with one whose blocks have never failed. The files that are named as grown get such blocks too, if there is room.
func (f folder) renew(name string, grown ...string) error {
	live, fresh := f.sub(name), f.sub(name+newSuffix)
	err := live.linkInto(fresh, grown)
	if IsFull(err) {
		err = live.linkInto(fresh, nil)
	}
	if err == nil {
		err = f.fs.Rename(live.path, f.join(name+oldSuffix))
	}
	if cannotRenew(err) {
		return f.removeDurably(name + newSuffix)
	}
	if err == nil {
		swap := func() error { return f.rename(name+newSuffix, name) }
		err = inOrder(f.sync, swap, func() error { return f.removeDurably(name + oldSuffix) })
	}
	if err != nil {
		return fmt.Errorf("move %s to a new folder: %w", live.path, err)
	}
	return nil
}

// cannotRenew is true for a folder that is a mount of its own or in an overlay's lower layer, and for a file system that has no links.
func cannotRenew(err error) bool {
	return errors.Is(err, syscall.EXDEV) || errors.Is(err, syscall.EBUSY) || errors.Is(err, syscall.EPERM) || errors.Is(err, errors.ErrUnsupported)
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
	return fresh.sync()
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
	for _, name := range names {
		live := withoutRenewal(name)
		switch {
		case err != nil || name == live || !isReplicaData(name):
		case name == live+oldSuffix && !slices.Contains(names, live): // mutant:S3-finishRenewals
			err = f.rename(name, live)
		default:
			err = f.removeDurably(name)
		}
	}
	return err
}

// renewed is sub for a reader, who may not call finishRenewals.
func (f folder) renewed(name string) folder {
	if _, err := f.fs.Stat(f.join(name)); errors.Is(err, os.ErrNotExist) {
		if _, err := f.fs.Stat(f.join(name + oldSuffix)); err == nil {
			return f.sub(name + oldSuffix)
		}
	}
	return f.sub(name)
}

func (f folder) removeDurably(names ...string) error {
	for _, name := range names {
		if err := f.fs.RemoveAll(f.join(name)); err != nil {
			return err
		}
	}
	return f.sync()
}
