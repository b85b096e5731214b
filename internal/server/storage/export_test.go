package storage

import "errors"

// Sync makes all earlier Saves durable, and waits for that.
func (s *Store) Sync() error {
	s.writing.Lock()
	defer s.writing.Unlock()
	return s.live.sync()
}

// Load visits every record, as View.Scan does, and returns their position.
func (s *Store) Load(visit func(key, value []byte) error) (Position, error) {
	view, err := s.View()
	if err != nil {
		return Position{}, err
	}
	if err := view.Scan(visit); err != nil {
		return Position{}, errors.Join(err, view.Close())
	}
	return view.Position, view.Close()
}
