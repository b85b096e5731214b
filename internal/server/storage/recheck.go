package storage

import (
	"context"
	"errors"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
)

// CheckFiles reads the Store's files from the disk, and like a Scan stops the Store if it finds damage.
// It leaves the cache alone, for that may have the last right copy of a block.
func (v *View) CheckFiles(ctx context.Context) error {
	err := inOrder(func() error { return v.db.catalog.check(v.db.dir) }, func() error { return v.db.checkTables(ctx) })
	if errors.Is(err, ErrDamaged) || errors.Is(err, syscall.EIO) {
		return v.db.fail(err)
	}
	return err // such as a want of descriptors, which is no reason to stop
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
		return inOrder(func() error { return db.checkTables(context.Background()) }, func() error { return check(view) })
	})
}

func (db *database) checkTables(ctx context.Context) error {
	levels, _ := db.pebble.SSTables() // with no options it cannot fail
	soundBlobs := map[uint64]bool{}
	for _, table := range slices.Concat(levels...) {
		if err := inOrder(ctx.Err, db.err); err != nil {
			return err
		}
		// A table that is newer than the View may have been compacted away meanwhile.
		if err := db.checkFilesOf(table, soundBlobs); err != nil && db.hasTable(table) {
			return classifyError(err)
		}
	}
	return nil
}

func (db *database) checkFilesOf(table pebble.SSTableInfo, soundBlobs map[uint64]bool) error {
	for _, id := range table.GetBlobReferenceFiles() {
		if soundBlobs[uint64(id)] {
			continue
		}
		if err := checkBlob(db.dir, uint64(id)); err != nil {
			return err
		}
		soundBlobs[uint64(id)] = true
	}
	return checkTable(db.dir, table, db.options)
}

func checkBlob(dir folder, id uint64) error {
	readable, err := openReadable(dir.fs, dir.join(blobName(id)))
	if err != nil {
		return err
	}
	defer func() { _ = readable.Close() }() // only read
	r, err := blob.NewFileReader(context.Background(), readable, blob.FileReaderOptions{})
	if err != nil {
		return err
	}
	index, err := r.ReadIndexBlock(context.Background(), block.NoReadEnv, nil)
	if err != nil {
		return err
	}
	defer index.Release()
	// Pebble does not export the decoder of an index. That has a row for each block, and one offset more.
	const headerSize, offsetsColumn = 4, 1
	rows := colblk.DecodeBlock(index.BlockData(), headerSize)
	offsets := colblk.DecodeColumn(&rows, offsetsColumn, rows.Rows()+1, colblk.DataTypeUint, colblk.DecodeUnsafeUints)
	for i := range rows.Rows() {
		at := block.Handle{Offset: offsets.At(i), Length: offsets.At(i+1) - offsets.At(i) - block.TrailerLen}
		values, err := r.ReadValueBlock(context.Background(), block.NoReadEnv, nil, at)
		if err != nil {
			return err
		}
		values.Release()
	}
	return nil
}

func (db *database) hasTable(table pebble.SSTableInfo) bool {
	levels, _ := db.pebble.SSTables() // with no options it cannot fail
	return slices.ContainsFunc(slices.Concat(levels...), func(t pebble.SSTableInfo) bool { return tableName(t) == tableName(table) })
}
