package storage

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/sstable/block"
)

// CheckFiles reads the Store's files from the disk, and like a Scan stops the Store if it finds damage.
// It leaves the caches alone, for they may have the last right copy of a block. Unlike a View it keeps no old files.
// It calls pause between reads, by which the caller may leave the disk to the Log.
//
// It tries a failed read again as a start does, and takes one that keeps failing for damage. To
// leave that to the next start would not do: that reads the page cache, and so would never be repaired.
func (s *Store) CheckFiles(ctx context.Context, pause func()) error {
	return s.checkFiles(ctx, pause, RetryBadReads) // mutant:S5-retry
}

// CheckFilesAtOnce is CheckFiles for a process that may soon be killed. It stops the Store at the first failed read.
func (s *Store) CheckFilesAtOnce() error {
	return s.checkFiles(context.Background(), noPause, tryOnce)
}

// A retrier calls read, as often as it sees fit.
type retrier func(read func() error) error

func tryOnce(read func() error) error { return read() }

func (s *Store) checkFiles(ctx context.Context, pause func(), retry retrier) error {
	db, err := s.beginGet()
	if err != nil {
		return err
	}
	defer db.gets.Done()
	err = db.checkFiles(ctx, pause, retry)
	if errors.Is(err, ErrDamaged) || errors.Is(err, syscall.EIO) {
		return db.fail(err)
	}
	return err // such as a want of descriptors, which is no reason to stop
}

func (db *database) checkFiles(ctx context.Context, pause func(), retry retrier) error {
	checkCatalog := func() error { return db.catalog.check(db.dir) }
	if err := retry(func() error { return inOrder(ctx.Err, checkCatalog) }); err != nil {
		return err
	}
	return db.checkTables(ctx, pause, retry)
}

// CheckStopped checks a Store that a failure has stopped, and that so gives no View. It reads the
// files as the next start would, and passes check what they hold. It writes nothing.
func (s *Store) CheckStopped(check func(*View) error) error {
	stopped, opts := s.current(), s.opts
	if err := stopped.catalog.check(stopped.dir); err != nil {
		return err
	}
	opts.FS = unlockedFS{opts.FS}
	opts.readOnly = true
	db, err := openDatabase(stopped.dir, opts, false)
	if err != nil {
		return err
	}
	defer func() { _ = db.close() }() // only read
	return db.checkView(func(view *View) error {
		if view.Index < s.Durable() {
			return damaged("its records have gone back to entry %d", view.Index)
		}
		return inOrder(func() error { return db.checkTables(context.Background(), noPause, tryOnce) }, func() error { return check(view) })
	})
}

func (db *database) checkTables(ctx context.Context, pause func(), retry retrier) error {
	dir := db.dir.direct(pause)
	for _, name := range db.usedFiles() {
		if err := db.err(); err != nil {
			return err
		}
		if err := retry(func() error { return db.checkDataFile(ctx, dir, name) }); err != nil {
			return err
		}
	}
	return nil
}

func (db *database) checkDataFile(ctx context.Context, dir folder, name string) (err error) {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if strings.HasSuffix(name, blobSuffix) {
		err = checkBlob(dir, name)
	} else {
		err = checkTable(dir, name, db.options)
	}
	if err != nil && !slices.Contains(db.usedFiles(), name) {
		return nil // it has been compacted away meanwhile
	}
	return classifyError(err)
}

func (db *database) usedFiles() []string {
	levels, _ := db.pebble.SSTables() // with no options it cannot fail
	return slices.Sorted(maps.Keys(filesOf(slices.Concat(levels...))))
}

func checkBlob(dir folder, name string) error {
	r, err := openBlob(dir, name)
	if err != nil {
		return err
	}
	defer r.close()
	var read []byte
	for _, b := range r.blocks {
		size := int(b.Length) + block.TrailerLen
		read = slices.Grow(read[:0], size)[:size]
		if err := r.readable.ReadAt(context.Background(), read, int64(b.Offset)); err != nil {
			return err
		}
		if size < largeRead && !isSoundBlock(read) { // the read has checked any other
			return damaged("the block at %d in %s fails its checksum", b.Offset, name)
		}
	}
	return nil
}
