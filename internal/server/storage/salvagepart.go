package storage

import (
	"context"
	"io"
)

// OpenDamagedSalvage is OpenSalvage for a Store of which some blocks may be unreadable.
// Read it by ScanBefore and Get, which go on after damage, as its View does not.
func OpenDamagedSalvage(path string, opts Options) (*Salvage, error) {
	opts.mayBeDamaged = true
	return OpenSalvage(path, opts)
}

// ScanBefore is View.Scan for the records before a key.
func (s *Salvage) ScanBefore(end string, visit func(key, value []byte) error) error {
	iter := s.Store.iter
	iter.SetBounds(Range{To: end}.bounds())
	defer iter.SetBounds(nil, nil)
	for ok := iter.First(); ok; ok = iter.Next() {
		value, err := iter.ValueAndErr()
		if err != nil {
			return classifyError(err)
		}
		if err := visit(iter.Key()[1:], value); err != nil {
			return err
		}
	}
	return classifyError(iter.Error())
}

// Get returns a record's value. It fails with ErrDamaged if that is missing or corrupt.
// A read that the disk fails may succeed later: see ReadEach.
func (s *Salvage) Get(key string) ([]byte, error) {
	iter, err := s.db.pebble.NewIter(nil) // a new one, since one that has failed may keep part of what it read
	if err != nil {
		return nil, err
	}
	defer func() { _ = iter.Close() }() // repeats the error that a read has reported
	if iter.SeekGE(append([]byte{recordPrefix}, key...)) {
		if id, _ := blobOf(iter); id != 0 { // Pebble would panic if that is missing (blob.go)
			if _, err := s.db.dir.fs.Stat(s.db.dir.join(blobName(id))); err != nil {
				return nil, classifyError(err)
			}
		}
	}
	value, err := valueAt(iter, key)
	return value, classifyError(err)
}

// WriteSnapshotOf is Salvage.WriteSnapshot for the records that scan visits, in key order.
func WriteSnapshotOf(ctx context.Context, w io.Writer, at Position, scan func(visit func(key, value []byte) error) error, changes []Record) error {
	return writeSnapshot(ctx, w, 0, at, func(visit func(key, value []byte) error) error {
		return scanWithChanges(scan, changes, visit)
	})
}
