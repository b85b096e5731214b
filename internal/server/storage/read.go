package storage

import (
	"bytes"
	"cmp"
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// LoadParallel shares records among so many goroutines, in stripes of so many.
const (
	loadWorkers = 4
	loadStripe  = 1024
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

// LoadParallel visits the records before the key parallelFrom, as View.Scan does, and returns
// their position. Meanwhile several goroutines pass the others to rest, in no order.
// It must not run beside a Save or an Install.
func (s *Store) LoadParallel(parallelFrom string, visit, rest func(key, value []byte) error) (at Position, err error) {
	boundary := append([]byte{recordPrefix}, parallelFrom...)
	errs := make([]error, loadWorkers+1)
	var ways sync.WaitGroup
	for way := range loadWorkers {
		ways.Go(func() {
			mine := func(i int) bool { return i/loadStripe%loadWorkers == way }
			_, errs[way] = s.loadPart(boundary, nil, mine, rest)
		})
	}
	at, errs[loadWorkers] = s.loadPart([]byte{recordPrefix}, boundary, everyRecord, visit)
	ways.Wait()
	return at, cmp.Or(errs...)
}

func (s *Store) loadPart(from, to []byte, wanted func(int) bool, visit func(key, value []byte) error) (Position, error) {
	view, err := s.View()
	if err != nil {
		return Position{}, err
	}
	view.iter.SetBounds(from, to)
	return view.Position, errors.Join(view.scan(wanted, visit), view.Close())
}
