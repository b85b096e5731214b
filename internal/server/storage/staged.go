package storage

import (
	"errors"
	"fmt"
	"io"
)

// A Staged is a whole snapshot, durable beside the live Store but not part of it.
// Install it or Discard it; a restart discards it too.
type Staged struct {
	Position
	store *Store
	id    uint64
	db    *database // nil once installed or discarded
}

// Stage reads a snapshot as ReadSnapshot does, visits included, and writes it to
// disk. The Store goes on meanwhile, and is unharmed if Stage fails. To cancel,
// close r or return an error from visit. It first waits for the room of the contents that were last replaced.
func (s *Store) Stage(r io.Reader, visit func(key, value []byte) error) (*Staged, error) {
	if err := s.Err(); err != nil {
		return nil, err
	}
	s.replaced.Lock()
	s.replaced.Unlock() //nolint:staticcheck // only to wait
	staged, err := s.stage(func(add func([]Record) error) (Position, error) { return readSnapshot(r, visit, add) })
	if err != nil {
		return nil, fmt.Errorf("stage snapshot: %w", err)
	}
	return staged, nil
}

// StageEmpty stages no records at all. To install that drops the Store's contents, and so the Log must first be empty.
func (s *Store) StageEmpty() (*Staged, error) {
	if err := s.Err(); err != nil {
		return nil, err
	}
	return s.stage(func(func([]Record) error) (Position, error) { return Position{}, nil })
}

func (s *Store) stage(source Source) (*Staged, error) {
	id := s.lastID.Add(1)
	dir := s.root.sub(storeName(id))
	db, err := openDatabase(dir, s.opts, true)
	if err != nil {
		s.remove(dir)
		return nil, err
	}
	staged := &Staged{store: s, id: id, db: db}
	err = db.fill(func(add func([]Record) error) (_ Position, err error) {
		staged.Position, err = source(add)
		return staged.Position, err
	})
	if err != nil {
		staged.Discard()
		return nil, err
	}
	return staged, nil
}

// Install makes the snapshot the Store's contents, atomically and durably, in the
// time of two syncs. If it fails the Store stops, and a restart finds either the
// old contents or the new.
func (st *Staged) Install() error {
	if st.db == nil {
		panic("storage: install of a snapshot already installed or discarded")
	}
	s, db := st.store, st.db
	st.db = nil
	s.writing.Lock()
	defer s.writing.Unlock()
	old := s.live
	if err := inOrder(old.err, db.err, func() error { return makeLive(s.root, st.id) }); err != nil {
		// Either folder may be the live one now, so both stay.
		old.latch.trip(err)
		return errors.Join(fmt.Errorf("install snapshot: %w", err), db.close())
	}
	db.live.Store(true)
	s.mu.Lock()
	s.live = db
	s.mu.Unlock()
	old.latch.trip(ErrClosed)
	s.replaced.RLock()
	s.removals.Go(func() {
		defer s.replaced.RUnlock()
		s.destroy(old)
	})
	return nil
}

// Discard removes the snapshot, and waits for that. After Install or Discard it does nothing.
func (st *Staged) Discard() {
	if st.db != nil {
		st.store.destroy(st.db)
		st.db = nil
	}
}

func (s *Store) destroy(db *database) {
	_ = db.close() // nothing in it matters now
	s.remove(db.dir)
}
