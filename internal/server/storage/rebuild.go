package storage

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
)

// An Exporter passes every record of a state to add. It may ask stored for those that only the old Store has.
type Exporter func(stored func(key string) ([]byte, error), add func(Record) error) error

// Rebuild replaces a Store that is damaged, even one that has stopped for that, with the records of a position no older
// than its last Save. They take its place atomically, and only once they are durable and check has accepted them.
// Nothing else may use the Store meanwhile. Afterwards it can only be closed, and the next OpenStore removes the old records.
func (s *Store) Rebuild(at Position, export Exporter, check func(*View) error) error {
	old, err := s.current().stopForRebuild()
	if err != nil {
		return err
	}
	stored := func(key string) ([]byte, error) { return valueAt(old, key) }
	staged, err := s.stage(func(add func([]Record) error) (Position, error) {
		var batch []Record
		size := 0
		err := export(stored, func(r Record) (err error) {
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
	checkFiles := func() error { return staged.db.checkFiles(context.Background(), noPause) }
	if err := inOrder(checkFiles, func() error { return staged.db.checkView(check) }); err != nil {
		staged.Discard()
		return err
	}
	return inOrder(staged.db.close, func() error { return makeLive(s.root, staged.id) })
}

// Recopy is Rebuild with the records that the Store can still read. Damage to a manifest, or to a block that is cached, costs none.
func (s *Store) Recopy(check func(*View) error) error {
	iter, err := s.current().stopForRebuild()
	if err != nil {
		return err
	}
	view := View{iter: iter}
	if err := view.readPosition(); err != nil {
		return err
	}
	if view.Index < s.Durable() {
		return damaged("its records have gone back to entry %d", view.Index)
	}
	return s.Rebuild(view.Position, func(_ func(string) ([]byte, error), add func(Record) error) error {
		for ok := iter.SeekGE([]byte{recordPrefix}); ok; ok = iter.Next() {
			value, err := iter.ValueAndErr()
			if err == nil {
				err = add(Record{Key: bytes.Clone(iter.Key()[1:]), Value: bytes.Clone(value)})
			}
			if err != nil {
				return err
			}
		}
		return iter.Error()
	}, check)
}

// pinSoundFiles keeps a reader of the records as they are now. Once the latch has tripped, a flush or compaction
// that is under way seems to finish, and Pebble goes over to files that were never written whole.
func (db *database) pinSoundFiles() {
	if db.users.Load() > 0 { // or else Pebble is opening or closing
		db.pinning.Do(func() { db.pinned, _ = db.pebble.NewIter(nil) }) // stopForRebuild reports a failure
	}
}

func (db *database) unpin() {
	db.pinning.Do(func() {}) // so that none is pinned later
	if db.pinned != nil {
		_ = db.pinned.Close() // repeats the error that a read has reported
	}
}

// stopForRebuild stops the database, and returns its one reader of every record that was saved. The caller must not close that.
func (db *database) stopForRebuild() (*pebble.Iterator, error) {
	db.latch.trip(ErrClosed)
	db.pinSoundFiles()
	if db.pinned == nil {
		return nil, db.err()
	}
	return db.pinned, nil
}

func valueAt(iter *pebble.Iterator, key string) ([]byte, error) {
	stored := append([]byte{recordPrefix}, key...)
	if !iter.SeekGE(stored) || !bytes.Equal(iter.Key(), stored) {
		return nil, fmt.Errorf("record %q: %w", key, cmp.Or(iter.Error(), pebble.ErrNotFound))
	}
	value, err := iter.ValueAndErr()
	if err != nil {
		iter.First() // or Pebble would take the iterator for exhausted, and find no later key
		return nil, fmt.Errorf("record %q: %w", key, err)
	}
	return bytes.Clone(value), nil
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
