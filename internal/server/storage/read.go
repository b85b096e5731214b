package storage

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// Get returns a copy of a record's value as of the latest Save or Install, or nil if there is none.
func (s *Store) Get(key string) ([]byte, error) {
	for {
		db, err := s.beginGet()
		if err != nil {
			return nil, err
		}
		value, err := db.get(key)
		if db.gets.Done(); err == nil || db == s.current() {
			return value, err
		}
	}
}

func (s *Store) beginGet() (*database, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	err := s.live.err()
	if err == nil {
		s.live.gets.Add(1)
	}
	return s.live, err
}

func (db *database) get(key string) ([]byte, error) {
	value, closer, err := db.pebble.Get(append([]byte{recordPrefix}, key...))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, db.err()
	} else if err != nil {
		return nil, db.fail(err)
	}
	value = bytes.Clone(value)
	return value, db.fail(closer.Close())
}
