package storage

// What package history needs.

import "github.com/cockroachdb/pebble/v2/vfs"

// HistoryName is that of the folder in a data directory which package history keeps.
const HistoryName = "history"

// HistoryFS returns the disk as the history is to use it. It removes files in steps, and a write that finds it full fails at once.
func (d *Dir) HistoryFS() vfs.FS { return d.opts.FS }

// Index returns that of the latest Save or Install.
func (s *Store) Index() uint64 {
	saved, _ := s.current().progress()
	return saved.index
}

// Get returns a record's value, which is good until the View is next used, or nil if there is none.
func (v *View) Get(key string) ([]byte, error) {
	if v.db.reclaimer.evictions.Load() != v.evictions {
		return nil, ErrViewTooOld
	}
	return v.values.get(v.iter, &v.db.lentBlobs, key, findAnywhere)
}
