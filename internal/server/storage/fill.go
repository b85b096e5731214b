package storage

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// fillBatches is how many batches may wait to be committed.
const fillBatches = 8

// A Source passes records to add, which keeps none of them, and returns their position.
type Source func(add func([]Record) error) (Position, error)

// Fill gives an empty Store its first records, durably. If they come in key order each byte is written once.
// Nothing else may use the Store meanwhile, and after a failure or a crash it must be thrown away.
func (s *Store) Fill(source Source) error { return s.current().fill(source) }

// fill is a pipeline: the source makes batches, a goroutine commits them, and Pebble flushes them.
func (db *database) fill(source Source) error {
	db.waiters.Add(1) // the source sets the pace
	defer db.waiters.Add(-1)
	batches := make(chan *pebble.Batch, fillBatches)
	var committer sync.WaitGroup
	committer.Go(func() {
		db.committing.Lock()
		defer db.committing.Unlock()
		for batch := range batches {
			if db.awaitFlushes() == nil {
				_ = db.commit(batch, 0) // a failure stops the database, which is asked below
			}
		}
	})
	at, err := source(func(records []Record) error {
		if len(records) == 0 {
			return nil
		}
		batch, err := db.newBatch(nil, records)
		if err != nil {
			return err
		}
		batches <- batch
		return db.err()
	})
	close(batches)
	committer.Wait()
	if err := cmp.Or(err, db.err()); err != nil {
		return err
	}
	// The position goes last and alone. Its key is the least, so with it every table would overlap the one before.
	return inOrder(db.sync, db.sinkTables, func() error { return db.save(at, nil) }, db.sync)
}

// sinkTables moves the tables out of the top level, where the first few Saves would have them all rewritten
// in one compaction. A table that is compacted alone and overlaps no other is not copied.
func (db *database) sinkTables() error {
	levels, err := db.pebble.SSTables()
	if err != nil {
		return db.fail(err)
	}
	for _, table := range levels[0] {
		end := append(slices.Clone(table.Largest.UserKey), 0)
		if err := db.compact(context.Background(), table.Smallest.UserKey, end); err != nil {
			return err
		}
	}
	return nil
}
