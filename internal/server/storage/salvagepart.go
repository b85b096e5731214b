package storage

import (
	"context"
	"io"
)

// OpenDamagedSalvage is OpenSalvage for a Store of which some blocks may be unreadable.
// Read it by View.ScanBefore and Get, which go on after damage, and hold its records to their sum (mend.go).
func OpenDamagedSalvage(path string, opts Options) (*Salvage, error) {
	opts.mends = true
	return OpenRemains(path, opts)
}

// ScanBefore is Scan for the records before a key, or for all if that is empty. It works in a Store that has stopped.
func (v *View) ScanBefore(end string, visit func(key, value []byte) error) error {
	return v.db.readGuesses(func() error { return v.scanBefore(end, visit) })
}

func (v *View) scanBefore(end string, visit func(key, value []byte) error) error {
	iter := v.iter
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
	value, err := s.db.getDespiteDamage(key)
	return value, classifyError(err)
}

// WriteSnapshotOf streams a snapshot of the records that scan visits, as they would be after a Save of changes. Both must be in key order.
func WriteSnapshotOf(ctx context.Context, w io.Writer, at Position, scan func(visit func(key, value []byte) error) error, changes []Record) error {
	return writeSnapshot(ctx, w, 0, at, func(visit func(key, value []byte) error) error {
		return scanWithChanges(scan, changes, visit)
	})
}
