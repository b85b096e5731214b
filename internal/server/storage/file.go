package storage

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	anyWrite   = vfs.WriteCategoryUnspecified
	tempSuffix = ".tmp"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli) // mutant:V1-file

// A folder is a directory of a file system.
type folder struct {
	fs   vfs.FS
	path string
}

func (f folder) join(name string) string { return f.fs.PathJoin(f.path, name) }

func (f folder) sub(name string) folder { return folder{f.fs, f.join(name)} }

// create makes the folder and any missing parents, durably.
func (f folder) create() error {
	if _, err := f.fs.Stat(f.path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	parent := folder{f.fs, f.fs.PathDir(f.path)}
	if parent.path != f.path {
		if err := parent.create(); err != nil {
			return err
		}
	}
	if err := f.fs.MkdirAll(f.path, 0o700); err != nil {
		return err
	}
	if err := parent.sync(); err != nil { // a later sync may write nothing, unless the name is made again (renew.go)
		return errors.Join(err, f.fs.Remove(f.path))
	}
	return nil
}

// list returns the names in the folder, sorted. A folder that does not exist has none.
func (f folder) list() ([]string, error) {
	names, err := f.fs.List(f.path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	slices.Sort(names)
	return names, err
}

// sync makes the folder's list of names durable.
func (f folder) sync() error {
	dir, err := f.fs.OpenDir(f.path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// rename renames a file durably.
func (f folder) rename(from, to string) error {
	return f.unname(to, func() error { return f.fs.Rename(f.join(from), f.join(to)) })
}

// write creates a file whose contents, but not yet its name, are durable.
func (f folder) write(name string, data []byte) error {
	file, err := f.fs.Create(f.join(name), anyWrite)
	if err != nil {
		return err
	}
	for at := 0; at < len(data) && err == nil; at += writeBackStep {
		end := min(at+writeBackStep, len(data))
		if _, err = file.Write(data[at:end]); err == nil && end < len(data) {
			err = startWriteBack(file, int64(end))
		}
	}
	if err != nil {
		return errors.Join(err, file.Close())
	}
	return errors.Join(file.Sync(), file.Close())
}

// startWriteBack sends the first bytes of a file to the disk, once those that it last sent have arrived. So
// little is ever dirty or queued ahead of a sync. It makes nothing durable, but its failure counts as that of a sync.
func startWriteBack(file vfs.File, length int64) error {
	_, err := file.SyncTo(length)
	return err
}

// IsShortage reports whether the system lacked descriptors or memory, which says nothing of the disk.
func IsShortage(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}

// IsBadRead reports whether the disk has failed to read.
func IsBadRead(err error) bool {
	failed, ok := errors.AsType[*os.PathError](err)
	return ok && failed.Op == "read" && errors.Is(failed.Err, syscall.EIO)
}

// A read must keep failing for 15 s for its data to count as damaged. A passing fault may strike most
// replicas at once, and must not have them all set their data aside. The rest of a grace period is for the repair.
const (
	badReadTime = 15 * time.Second
	// A failure may take no time, or several seconds.
	minBadReads, maxBadReads = 3, 31
)

// BadReadPause is the time between those attempts. Only tests change it.
var BadReadPause = 500 * time.Millisecond

// RetryBadReads calls read until the disk does not fail it. If the disk keeps failing, the error is ErrDamaged.
func RetryBadReads(read func() error) error {
	for attempt, began := 1, time.Now(); ; attempt++ {
		switch err := read(); {
		case !IsBadRead(err) || errors.Is(err, ErrDamaged):
			return err
		case attempt == maxBadReads || attempt >= minBadReads && time.Since(began) >= badReadTime:
			return damaged("%w", err)
		}
		time.Sleep(BadReadPause)
	}
}

// ReadEach calls read for each key, and returns the keys for which it has failed with ErrDamaged, or the disk keeps failing it.
// It retries those together, since one bad block may hold thousands. Any other error ends it.
func ReadEach(keys []string, read func(key string) error) (lost []string, err error) {
	readRest := func() (badRead error) {
		var unread []string
		for _, key := range keys {
			switch err := read(key); {
			case errors.Is(err, ErrDamaged):
				lost = append(lost, key)
			case IsBadRead(err):
				unread = append(unread, key)
				badRead = err
			case err != nil:
				return err
			}
		}
		keys = unread
		return badRead
	}
	if err = readRest(); IsBadRead(err) { // the time for retries begins after this pass, which may be long
		err = RetryBadReads(readRest)
	}
	if err != nil && !IsBadRead(err) {
		return nil, err
	}
	return slices.Sorted(slices.Values(append(lost, keys...))), nil
}

// read returns the contents of a file that must exist.
func (f folder) read(name string) (data []byte, err error) {
	err = RetryBadReads(func() error {
		data, err = f.readOnce(name)
		return err
	})
	return data, err
}

func (f folder) readOnce(name string) ([]byte, error) {
	file, err := f.fs.Open(f.join(name))
	if errors.Is(err, os.ErrNotExist) {
		return nil, damaged("%s is missing", f.join(name))
	} else if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }() // only read
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data := make([]byte, info.Size())
	_, err = io.ReadFull(file, data)
	return data, err
}

// readIntactBlocks is read for a failing disk. With an error it returns the blocks that it could read, and zeros for the rest.
func (f folder) readIntactBlocks(name string) ([]byte, error) {
	var data []byte
	failure := RetryBadReads(func() (err error) {
		data, err = f.readOnce(name)
		if errors.Is(err, syscall.EIO) { // a file that cannot be opened is left out just the same
			return &os.PathError{Op: "read", Path: f.join(name), Err: syscall.EIO}
		}
		return err
	})
	if failure == nil || len(data) == 0 {
		return data, failure
	}
	file, err := f.fs.Open(f.join(name))
	if err != nil {
		return data, err
	}
	const blockSize = 4096
	for at := 0; at < len(data); at += blockSize {
		_, _ = file.ReadAt(data[at:min(at+blockSize, len(data))], int64(at))
	}
	return data, errors.Join(failure, file.Close())
}

// A label is a small file that people can read: a line of JSON and a line with
// its checksum. No format version may change this, since a label states the version.
const labelChecksumLen = len("01234567\n")

func labelChecksum(body []byte) string {
	return fmt.Sprintf("%08x\n", crc32.Checksum(body, castagnoli))
}

// writeTempLabel writes the file that commitLabel will put in place.
func (f folder) writeTempLabel(name string, value any) error {
	body, err := json.Marshal(value)
	if err != nil {
		return err
	}
	body = append(body, '\n')
	return f.write(name+tempSuffix, append(body, labelChecksum(body)...))
}

func (f folder) commitLabel(name string) error { return f.rename(name+tempSuffix, name) }

// writeLabel replaces a label, atomically and durably.
func (f folder) writeLabel(name string, value any) error {
	if err := f.writeTempLabel(name, value); err != nil {
		return err
	}
	return f.commitLabel(name)
}

func (f folder) readLabel(name string, value any) error {
	data, err := f.read(name)
	if err != nil {
		return err
	}
	n := len(data) - labelChecksumLen
	if n < 0 || string(data[n:]) != labelChecksum(data[:n]) || json.Unmarshal(data[:n], value) != nil {
		return damaged("%s fails its checksum", f.join(name))
	}
	return nil
}

func damaged(format string, args ...any) error {
	return fmt.Errorf("%w: %w", ErrDamaged, fmt.Errorf(format, args...))
}
