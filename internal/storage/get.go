package storage

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// Get visits the value of a record as of the latest Save, if there is one. The
// slice is valid only during the visit.
func (s *Store) Get(key string, visit func(value []byte) error) error {
	s.mu.Lock()
	db := s.live
	err := db.acquire()
	s.mu.Unlock()
	if err != nil {
		return err
	}
	value, closer, err := db.pebble.Get(append([]byte{recordPrefix}, key...))
	switch {
	case errors.Is(err, pebble.ErrNotFound):
		err = nil
	case err != nil:
		err = db.fail(err)
	default:
		err = errors.Join(visit(value), closer.Close())
	}
	return errors.Join(err, db.release())
}

// LoadBelow is Load for the records whose keys sort before end. The rest are
// not read, and so not checked.
func (s *Store) LoadBelow(end string, visit func(key, value []byte) error) (Position, error) {
	view, err := s.View()
	if err != nil {
		return Position{}, err
	}
	view.iter.SetBounds(nil, append([]byte{recordPrefix}, end...))
	return view.Position, errors.Join(view.Scan(visit), view.Close())
}
