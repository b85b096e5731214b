package storage

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// checkManifest looks for the damage that Pebble would not notice, or not
// survive. It opens the database read-only, so that no compaction starts.
func checkManifest(dir folder, o *pebble.Options) error {
	o = o.Clone()
	o.ReadOnly = true
	db, err := pebble.Open(dir.path, o)
	if err != nil {
		return err
	}
	snapshot := db.NewSnapshot() // the only way to learn the next sequence number
	next := db.Metrics().Snapshots.EarliestSeqNum
	levels, err := db.SSTables()
	if err := errors.Join(err, snapshot.Close(), db.Close()); err != nil {
		return err
	}
	tables := slices.Concat(levels...)
	// Pebble takes a broken last record for the end of the manifest. If that was
	// the one to say where sequence numbers go on from, it starts them again,
	// and what is saved from then on hides behind older records.
	if slices.ContainsFunc(tables, func(t pebble.SSTableInfo) bool { return t.LargestSeqNum >= next }) {
		return damaged("the manifest has lost its end")
	}
	return checkBlobsExist(dir, tables)
}
