package storage

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"syscall"
)

// CheckFiles reads the Store's files from the disk, and like a Scan stops the Store if it finds damage.
// It leaves the caches alone, for they may have the last right copy of a block. Unlike a View it keeps no old files.
// It calls pause between reads, by which the caller may leave the disk to the Log.
func (s *Store) CheckFiles(ctx context.Context, pause func()) error {
	db, err := s.beginGet()
	if err != nil {
		return err
	}
	defer db.gets.Done()
	err = db.checkFiles(ctx, pause)
	if errors.Is(err, ErrDamaged) || errors.Is(err, syscall.EIO) {
		return db.fail(err)
	}
	return err // such as a want of descriptors, which is no reason to stop
}

func (db *database) checkFiles(ctx context.Context, pause func()) error {
	return inOrder(func() error { return db.catalog.check(db.dir) }, func() error { return db.checkTables(ctx, pause) })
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
		return inOrder(func() error { return db.checkTables(context.Background(), noPause) }, func() error { return check(view) })
	})
}

func (db *database) checkTables(ctx context.Context, pause func()) error {
	dir := db.dir.direct(pause)
	for _, name := range db.usedFiles() {
		if err := inOrder(ctx.Err, db.err); err != nil {
			return err
		}
		var err error
		if strings.HasSuffix(name, blobSuffix) {
			err = checkBlob(dir, name)
		} else {
			err = checkTable(dir, name, db.options)
		}
		if err != nil && slices.Contains(db.usedFiles(), name) { // or else it has been compacted away meanwhile
			return classifyError(err)
		}
	}
	return nil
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
	for i := 0; i < len(r.blocks) && err == nil; i++ {
		err = r.visitBlock(i, func([]byte) {})
	}
	return err
}
