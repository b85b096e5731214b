package storage

import (
	"bytes"
	"errors"
	"fmt"
)

// An Exporter passes every record of a state to add. It may ask stored for those that only the old Store has.
type Exporter func(stored func(key string) ([]byte, error), add func(Record) error) error

// Rebuild replaces a Store that is damaged, even one that has stopped for that, with the records of a position no older
// than its last Save. They take its place atomically, and only once they are durable and check has accepted them.
// Nothing else may use the Store meanwhile. Afterwards it can only be closed, and the next OpenStore removes the old records.
func (s *Store) Rebuild(at Position, export Exporter, check func(*View) error) error {
	old := s.current()
	old.latch.trip(ErrClosed)
	staged, err := s.stage(func(add func([]Record) error) (Position, error) {
		var batch []Record
		size := 0
		err := export(old.salvage, func(r Record) (err error) {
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
	if err := staged.check(check); err != nil {
		staged.Discard()
		return err
	}
	return inOrder(staged.db.close, func() error { return makeLive(s.root, staged.id) })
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

// salvage is get for a database that has stopped.
func (db *database) salvage(key string) ([]byte, error) {
	value, closer, err := db.pebble.Get(append([]byte{recordPrefix}, key...))
	if err != nil {
		return nil, fmt.Errorf("record %q: %w", key, err)
	}
	return bytes.Clone(value), closer.Close()
}

func (st *Staged) check(check func(*View) error) error {
	if err := st.db.acquire(); err != nil {
		return err
	}
	view, err := st.db.view()
	if err != nil {
		return err
	}
	return errors.Join(check(view), view.Close())
}
