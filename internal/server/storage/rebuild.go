package storage

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
)

// An Exporter passes every record of a state to add. It may ask stored for those that only the old Store has,
// which gives nil for one that it cannot read. It reports whether the old Store's files must be kept for a Search.
type Exporter func(stored func(key string) []byte, add func(Record) error) (keepOld bool, _ error)

// Rebuild replaces a Store that is damaged, even one that has stopped for that, with the records of a position no older
// than its last Save. They take its place atomically, and only once they are durable and check has accepted them.
// Nothing else may use the Store meanwhile. Afterwards it can only be closed, and the next OpenStore removes the old records, or keeps them.
func (s *Store) Rebuild(at Position, export Exporter, check func(*View) error) error {
	old := s.current()
	old.latch.trip(ErrClosed)
	stored := func(key string) []byte {
		value, _ := old.getDespiteDamage(key) // a Search tries again, and says why it fails
		return value
	}
	var keepOld bool
	staged, err := s.stage(func(add func([]Record) error) (Position, error) {
		var batch []Record
		size := 0
		var err error
		keepOld, err = export(stored, func(r Record) (err error) {
			batch = append(batch, r)
			if size += len(r.Key) + len(r.Value); size >= chunkTarget {
				err = add(batch)
				batch, size = nil, 0
			}
			return err
		})
		return at, errors.Join(err, add(batch))
	})
	if err != nil {
		return err
	}
	checkFiles := func() error { return staged.db.checkFiles(context.Background(), noPause, tryOnce) }
	if err := inOrder(checkFiles, func() error { return staged.db.checkView(check) }); err != nil {
		staged.Discard()
		return err
	}
	label := liveStoreLabel{ID: staged.id}
	if keepOld {
		label.Keeps = s.label().ID
	}
	writeLabel := func() error { return s.root.writeLabel(liveStoreName, label) }
	if err := inOrder(staged.db.close, writeLabel); err != nil {
		return err
	}
	_ = label.keepOld(s.root) // or else the next OpenStore does, but an earlier release would not
	return nil
}

// Recopy is Rebuild with the records that the Store can still read. Damage to a manifest, or to a block that is cached, costs none.
func (s *Store) Recopy(check func(*View) error) error {
	old := s.current()
	old.latch.trip(ErrClosed)
	iter, err := old.pebble.NewIter(nil)
	if err != nil {
		return err
	}
	defer func() { _ = iter.Close() }() // repeats the error that a read has reported
	view := View{iter: iter}
	if err := view.readPosition(); err != nil {
		return err
	}
	if view.Index < s.Durable() {
		return damaged("its records have gone back to entry %d", view.Index)
	}
	return s.Rebuild(view.Position, func(_ func(string) []byte, add func(Record) error) (bool, error) {
		return false, view.scanBefore("", func(key, value []byte) error {
			return add(Record{Key: bytes.Clone(key), Value: bytes.Clone(value)})
		})
	}, check)
}

// getDespiteDamage returns a record's value, even from a database that has stopped.
func (db *database) getDespiteDamage(key string) (value []byte, err error) {
	err = db.readGuesses(func() (err error) {
		value, err = db.getFromAnyTable(key)
		return err
	})
	return value, err
}

func (db *database) getFromAnyTable(key string) ([]byte, error) {
	stored := append([]byte{recordPrefix}, key...)
	if db.options.ReadOnly { // then it may have been opened without one of its blob files, and Pebble would panic (blob.go)
		if err := db.checkBlobOf(stored); err != nil {
			return nil, err
		}
	}
	// Unlike an iterator, this reads no table for a record that is in a memtable.
	value, closer, err := db.pebble.Get(stored)
	if err != nil {
		return nil, fmt.Errorf("record %q: %w", key, err)
	}
	return bytes.Clone(value), closer.Close()
}

func (db *database) checkBlobOf(stored []byte) error {
	iter, err := db.pebble.NewIter(nil)
	if err != nil {
		return err
	}
	if iter.SeekGE(stored) && bytes.Equal(iter.Key(), stored) {
		if id, _ := blobOf(iter); id != 0 {
			_, err = db.dir.fs.Stat(db.dir.join(blobName(id)))
		}
	}
	seekErr := iter.Close()
	if seekErr == nil {
		return err
	}
	// The seek reads every table that may have the key. A Get ends at the newest that does, so may still succeed.
	levels, err := db.pebble.SSTables()
	if cmp.Or(err, checkBlobsExist(db.dir, slices.Concat(levels...))) != nil {
		return seekErr
	}
	return nil
}

func (db *database) checkView(check func(*View) error) error {
	if err := db.acquire(); err != nil {
		return err
	}
	view, err := db.view()
	if err != nil {
		return err
	}
	return errors.Join(check(view), view.Close())
}
