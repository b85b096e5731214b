package storage

import (
	"bytes"
	"cmp"
	"sync"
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

var valueReaders = sync.Pool{New: func() any { return new(valueReader) }}

func (db *database) get(key string) (value []byte, _ error) {
	iter, err := db.pebble.NewIter(nil)
	if err != nil {
		return nil, db.fail(err)
	}
	if iter.SeekPrefixGE(append([]byte{recordPrefix}, key...)) {
		r := valueReaders.Get().(*valueReader)
		defer valueReaders.Put(r)
		value, err = r.valueAt(iter, &db.lentBlobs)
		value = bytes.Clone(value)
	}
	if err = db.fail(cmp.Or(err, iter.Close())); err != nil {
		return nil, err
	}
	return value, nil
}
