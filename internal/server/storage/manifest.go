package storage

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// settleManifests makes durable what the database in dir will be read to hold.
func settleManifests(dir folder) error {
	names, err := dir.list()
	if err != nil {
		return err
	}
	for _, name := range names {
		if !strings.HasPrefix(name, manifestPrefix) {
			continue
		}
		if err := dir.settle(name); err != nil {
			return err
		}
	}
	return dir.settleNames()
}

// readManifest returns a database's tables. It opens it read-only, so that no compaction starts.
func readManifest(dir folder, o *pebble.Options) ([]pebble.SSTableInfo, error) {
	o = o.Clone()
	o.ReadOnly = true
	o.EnsureDefaults()
	db, err := pebble.Open(dir.path, o)
	if err != nil {
		return nil, err
	}
	snapshot := db.NewSnapshot() // the only way to learn the next sequence number
	next := db.Metrics().Snapshots.EarliestSeqNum
	levels, err := db.SSTables()
	if err := errors.Join(err, snapshot.Close(), db.Close()); err != nil {
		return nil, err
	}
	tables := slices.Concat(levels...)
	// Pebble takes a broken last record for the end of the manifest. If that was
	// the one to say where sequence numbers go on from, it starts them again,
	// and what is saved from then on hides behind older records.
	if slices.ContainsFunc(tables, func(t pebble.SSTableInfo) bool { return t.LargestSeqNum >= next }) {
		return nil, damaged("the manifest has lost its end")
	}
	return tables, nil
}

// checkManifest is readManifest, and looks in the tables for the damage that Pebble would not notice, or not survive.
func checkManifest(dir folder, o *pebble.Options) ([]pebble.SSTableInfo, error) {
	tables, err := readManifest(dir, o)
	if err != nil {
		return nil, err
	}
	o = o.Clone()
	o.EnsureDefaults()
	var checks sync.WaitGroup
	errs, cores := make([]error, len(tables)), make(chan struct{}, runtime.GOMAXPROCS(0))
	for i, table := range tables {
		cores <- struct{}{}
		checks.Go(func() {
			errs[i] = checkTable(dir, tableName(table), o)
			<-cores
		})
	}
	checks.Wait()
	if err := cmp.Or(errs...); err != nil {
		return nil, err
	}
	return tables, checkBlobsExist(dir, tables)
}

// checkPosition fails if a database has not reached the log. It must come before the database is opened for
// writing: if the manifest has lost its end, that would remove the tables which only its spare still lists.
func checkPosition(dir folder, o *pebble.Options, logBase uint64) error {
	o = o.Clone()
	o.ReadOnly = true
	o.EnsureDefaults()
	db, err := pebble.Open(dir.path, o)
	if err != nil {
		return err
	}
	defer func() { _ = db.Close() }() // only read
	iter, err := db.NewIter(nil)
	if err != nil {
		return err
	}
	view := View{iter: iter}
	if err := errors.Join(view.readPosition(), iter.Close()); err != nil {
		return err
	}
	return checkReach(dir, view.Index, logBase)
}

func checkReach(dir folder, index, logBase uint64) error {
	if index < logBase {
		return damaged("%s ends at index %d, but the log begins after %d", dir.path, index, logBase)
	}
	return nil
}

// checkTable reads every block. Loading does not, for a scan has no use for a filter.
func checkTable(dir folder, name string, o *pebble.Options) error {
	readable, err := openReadable(dir.fs, dir.join(name))
	if err != nil {
		return err
	}
	r, err := sstable.NewReader(context.Background(), readable, o.MakeReaderOptions())
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(r.ValidateBlockChecksums(), r.Close())
}

// openReadable opens a file for Pebble's readers of tables and blobs.
func openReadable(fs vfs.FS, name string) (objstorage.Readable, error) {
	file, err := fs.Open(name)
	if err != nil {
		return nil, err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return readable, nil
}
