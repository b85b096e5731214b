package storage

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
)

// Get returns a copy of a record's value as of the latest Save or Install, or nil if there is none.
func (s *Store) Get(key string) ([]byte, error) {
	values, err := s.GetAll([]string{key})
	if err != nil {
		return nil, err
	}
	return values[0], nil
}

// GetAll is Get for several keys, each of which then takes less time.
func (s *Store) GetAll(keys []string) ([][]byte, error) { return s.getAll(keys, findAnywhere) }

// GetNeighbours is GetAll, and is quicker if few other keys lie between these.
func (s *Store) GetNeighbours(keys []string) ([][]byte, error) { return s.getAll(keys, findNext) }

func (s *Store) getAll(keys []string, find finder) ([][]byte, error) {
	for {
		db, err := s.beginGet()
		if err != nil {
			return nil, err
		}
		values, err := db.getAll(keys, find)
		if db.gets.Done(); err == nil || db == s.current() {
			return values, err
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

// getAll reads in key order, so that it opens each table once.
func (db *database) getAll(keys []string, find finder) ([][]byte, error) {
	order := make([]int, len(keys))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(keys[a], keys[b]) })
	iter, err := db.pebble.NewIter(nil)
	if err != nil {
		return nil, db.fail(err)
	}
	reader := valueReaders.Get().(*valueReader)
	defer valueReaders.Put(reader)
	values := make([][]byte, len(keys))
	for _, i := range order {
		var value []byte
		if value, err = reader.get(iter, &db.lentBlobs, keys[i], find); err != nil {
			break
		}
		values[i] = bytes.Clone(value)
	}
	if err = db.fail(cmp.Or(err, iter.Close())); err != nil {
		return nil, err
	}
	return values, nil
}
