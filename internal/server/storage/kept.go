package storage

// A Rebuild that could not read some values keeps the old Store's folder, as unread-N, for as long as they are wanted (S6).
// That folder is never opened as a database again, since its manifest may be what was damaged. Its files
// are searched one by one, and the caller knows what it wants by a checksum. So any copy will do, of any age.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/bastion/internal/pagecache"
)

const keptPrefix = "unread-"

func isKept(name string) bool { return strings.HasPrefix(name, keptPrefix) }

// keepOld moves the folder that the label says to keep out of the way of removals. A crash may have come before that.
func (l liveStoreLabel) keepOld(root folder) error {
	if l.Keeps == 0 {
		return nil
	}
	name := storeName(l.Keeps)
	if _, err := root.fs.Stat(root.join(name)); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return root.rename(name, keptPrefix+strings.TrimPrefix(name, storePrefix))
}

// Refill gives a record its value, if the record is there and empty. RemoveKept makes that durable.
func (s *Store) Refill(key string, value []byte) error {
	db, err := s.beginGet()
	if err != nil {
		return err
	}
	defer db.gets.Done()
	if err := db.awaitFlushes(); err != nil {
		return err
	}
	db.committing.Lock() // a save that came between our read and our commit would be undone
	defer db.committing.Unlock()
	old, err := db.getAll([]string{key}, findAnywhere)
	if err != nil || old[0] == nil || len(old[0]) > 0 { // mutant:S6-Refill
		return err
	}
	records := []Record{{Key: []byte(key), Value: value}}
	batch, err := db.newBatch(nil, records)
	if err != nil {
		return err
	}
	saved, _ := db.progress()
	db.places.markSave(records, saved.bytes+int64(batch.Len()))
	return db.commit(batch, saved.index)
}

// RemoveKept removes the folders that Rebuilds have kept, once every Refill is durable.
func (s *Store) RemoveKept() error {
	names, err := s.root.list()
	names = slices.DeleteFunc(names, func(name string) bool { return !isKept(name) })
	if err != nil || len(names) == 0 {
		return err
	}
	if err := s.current().sync(); err != nil { // mutant:S6-RemoveKept
		return err
	}
	return s.root.removeDurably(names...)
}

// A Search reads the values in the folders that Rebuilds have kept. It is for one goroutine.
type Search struct {
	roots      []folder
	searches   func(folderName string) bool
	options    *pebble.Options
	isDone     map[string]bool         // the paths of the files that have been read without a failure
	wasRead    map[string]map[int]bool // the blocks of the other blob files that have been
	wasScanned map[string]bool         // those with no index that have been, whole
}

func newSearch(opts Options, searches func(string) bool, roots ...folder) *Search {
	o := pebbleOptions(opts, newFailureLatch(), noPause)
	o.EnsureDefaults()
	return &Search{
		roots: roots, searches: searches, options: o,
		isDone: map[string]bool{}, wasRead: map[string]map[int]bool{}, wasScanned: map[string]bool{},
	}
}

// Search returns a new Search.
func (s *Store) Search() *Search { return newSearch(s.opts, isKept, s.root) }

// Search returns a new Search. It takes in the stores too, since a crash may have come before one was renamed.
func (s *Salvage) Search() *Search {
	return newSearch(s.opts, func(name string) bool { return isKept(name) || strings.HasPrefix(name, storePrefix) }, s.root, s.incoming)
}

// Pass visits every value that one of the keys has had and that can now be read, with many others. A value is valid only
// during its visit. A later Pass, for the same keys or fewer, reads only where this one failed. It returns one such failure.
func (s *Search) Pass(ctx context.Context, keys []string, visit func(value []byte)) (failure error) {
	slices.Sort(keys)
	for _, root := range s.roots {
		names, err := root.list()
		failure = cmp.Or(failure, err)
		for _, name := range names {
			if s.searches(name) {
				failure = cmp.Or(failure, s.passOver(ctx, root.sub(name), keys, visit))
			}
		}
	}
	return cmp.Or(ctx.Err(), failure)
}

func (s *Search) passOver(ctx context.Context, dir folder, keys []string, visit func([]byte)) error {
	names, failure := dir.list()
	for _, name := range names {
		path := dir.join(name)
		var err error
		switch {
		case s.isDone[path] || ctx.Err() != nil:
			continue
		case strings.HasSuffix(name, blobSuffix):
			err = s.readBlob(ctx, dir, name, visit)
		case strings.HasSuffix(name, tableSuffix):
			err = s.readTable(ctx, dir, name, keys, visit)
		}
		s.isDone[path] = err == nil
		if err != nil {
			dir.uncache(name)
			failure = cmp.Or(failure, fmt.Errorf("%s: %w", path, err))
		}
	}
	return failure
}

func (s *Search) readBlob(ctx context.Context, dir folder, name string, visit func([]byte)) (failure error) {
	r, err := openBlob(dir, name)
	if err != nil {
		if path := dir.join(name); !s.wasScanned[path] && !IsShortage(err) {
			s.wasScanned[path] = scanBlob(ctx, dir, name, visit) == nil
		}
		return err
	}
	defer r.close()
	if s.wasRead[dir.join(name)] == nil {
		s.wasRead[dir.join(name)] = map[int]bool{}
	}
	wasRead := s.wasRead[dir.join(name)]
	for i := 0; i < len(r.blocks) && ctx.Err() == nil; i++ {
		if !wasRead[i] {
			err := r.visitBlock(i, visit)
			wasRead[i] = err == nil
			failure = cmp.Or(failure, err)
		}
	}
	return cmp.Or(ctx.Err(), failure)
}

func (s *Search) readTable(ctx context.Context, dir folder, name string, keys []string, visit func([]byte)) (failure error) {
	readable, err := openReadable(dir.fs, dir.join(name))
	if err != nil {
		return err
	}
	r, err := sstable.NewReader(ctx, newFailFastReadable(readable), s.options.MakeReaderOptions())
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	defer func() { _ = r.Close() }() // only read
	for len(keys) > 0 && ctx.Err() == nil {
		next, err := visitVersions(r, keys[0], visit)
		failure = cmp.Or(failure, err)
		if err == nil && next == "" {
			break
		}
		skipped, _ := slices.BinarySearch(keys, next)
		keys = keys[max(skipped, 1):]
	}
	return cmp.Or(ctx.Err(), failure)
}

// visitVersions visits the values of a record that a table has in itself. It returns the next record's key, or "".
func visitVersions(r *sstable.Reader, key string, visit func([]byte)) (next string, err error) {
	// This context gives a few bytes of text in place of a value that is in a blob file.
	iter, err := r.NewIter(sstable.NoTransforms, nil, nil, sstable.DebugHandlesBlobContext)
	if err != nil {
		return "", err
	}
	defer func() { _ = iter.Close() }() // repeats the error that a read has reported
	stored := append([]byte{recordPrefix}, key...)
	for kv := iter.SeekGE(stored, 0); kv != nil; kv = iter.Next() {
		if !bytes.Equal(kv.K.UserKey, stored) {
			return string(kv.K.UserKey[1:]), nil
		}
		value, _, err := kv.Value(nil)
		if err != nil {
			return "", err
		}
		visit(value)
	}
	return "", iter.Error()
}

// uncache has the next read of a file go to the disk, since the cache may have what a faulty read gave.
func (f folder) uncache(name string) {
	file, err := f.fs.Open(f.join(name))
	if err != nil {
		return // the next read reports that
	}
	if file.Fd() != vfs.InvalidFd {
		_, _ = pagecache.Evict(file.Fd())
	}
	_ = file.Close() // only read
}
