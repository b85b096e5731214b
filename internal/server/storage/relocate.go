package storage

// A rewrite of the Store frees nothing until it has copied every live value. If the disk has no room
// for that, the Store frees a few blob files at a time instead. It takes those with the most old values,
// and saves their live records again, unchanged. The next flush puts those in a new file, and a
// compaction of the tables then leaves nothing that refers to the old ones.
//
// No record or position changes, so it does not matter where a crash cuts this short.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// relocateStep is the most records that are looked at while saves are kept waiting.
const relocateStep = 1024

// A blobFile is one file of large values.
type blobFile struct {
	id         uint64
	size, live int64
}

func (f blobFile) liveShare() float64 { return float64(f.live) / float64(f.size) }

// filesToRelocate returns some blob files that are worth freeing, and for whose live values the disk has room.
func (db *database) filesToRelocate(ctx context.Context, measure func() Space) (map[uint64]bool, error) {
	files, err := db.blobFiles(ctx)
	if err != nil {
		return nil, err
	}
	space := measure()
	return chooseBlobFiles(files, space.Free/2, space.slack()/2), nil
}

// relocate frees the chosen blob files, and reports whether it did.
func (db *database) relocate(ctx context.Context, measure func() Space, chosen map[uint64]bool) (freed bool, err error) {
	space := measure()
	for from := []byte{recordPrefix}; from != nil; {
		// The log, or another program, may take the room meanwhile.
		if ctx.Err() != nil || measure().Free < space.Free/4 {
			return false, ctx.Err()
		}
		if from, err = db.saveAgain(from, chosen); err != nil {
			return false, err
		}
	}
	return true, db.compactAll(ctx)
}

// blobFiles returns the blob files that hold live values. It reads none of the values.
func (db *database) blobFiles(ctx context.Context) ([]blobFile, error) {
	iter, err := db.pebble.NewIter(nil)
	if err != nil {
		return nil, db.fail(err)
	}
	live := map[uint64]int64{}
	for ok := iter.First(); ok && ctx.Err() == nil && db.latch.err() == nil; ok = iter.Next() {
		if id, size := blobOf(iter); id != 0 {
			live[id] += size
		}
	}
	if err := cmp.Or(db.fail(iter.Close()), ctx.Err()); err != nil {
		return nil, err
	}
	var files []blobFile
	for id, size := range live {
		if info, err := db.dir.fs.Stat(db.dir.join(blobName(id))); err == nil { // or else it has just been freed
			files = append(files, blobFile{id, info.Size(), size})
		}
	}
	return files, nil
}

// blobOf returns the blob file that has the iterator's value, and the value's size. The id is zero if the value is in none.
func blobOf(iter *pebble.Iterator) (id uint64, size int64) {
	value := iter.LazyValue()
	if value.Fetcher == nil {
		return 0, 0
	}
	return uint64(value.Fetcher.BlobFileID), int64(value.Len())
}

// chooseBlobFiles picks, among the files that have at least their share of the old values, those that free the most for
// the least copying. Their live values take no more than room. It picks none if all the old values take under worthwhile.
func chooseBlobFiles(files []blobFile, room, worthwhile int64) map[uint64]bool {
	var all blobFile
	for _, f := range files {
		all.size, all.live = all.size+f.size, all.live+f.live
	}
	if all.size-all.live < worthwhile {
		return nil
	}
	slices.SortFunc(files, func(a, b blobFile) int {
		return cmp.Or(cmp.Compare(a.liveShare(), b.liveShare()), cmp.Compare(a.id, b.id))
	})
	chosen := map[uint64]bool{}
	for _, f := range files {
		if f.liveShare() <= all.liveShare() && f.live <= room {
			chosen[f.id] = true
			room -= f.live
		}
	}
	return chosen
}

// saveAgain takes a few records, starting at a key, and saves again those whose values are
// in the chosen files. It returns the key to go on from, or nil after the last.
func (db *database) saveAgain(from []byte, chosen map[uint64]bool) (next []byte, err error) {
	if err := db.awaitFlushes(); err != nil {
		return nil, err
	}
	// A save that came between our read and our commit would be undone.
	db.committing.Lock()
	defer db.committing.Unlock()
	iter, err := db.pebble.NewIter(nil)
	if err != nil {
		return nil, db.fail(err)
	}
	batch := db.pebble.NewBatch()
	ok := iter.SeekGE(from)
	for n := 0; ok && err == nil && n < relocateStep && int64(batch.Len()) < db.flushSize/8; n++ {
		if id, _ := blobOf(iter); chosen[id] {
			var value []byte
			if value, err = iter.ValueAndErr(); err != nil {
				break
			}
			err = batch.Set(iter.Key(), value, nil)
		}
		ok = iter.Next()
	}
	if ok && err == nil {
		next = bytes.Clone(iter.Key())
	}
	if err := db.fail(cmp.Or(err, iter.Close())); err != nil || batch.Empty() {
		return next, errors.Join(err, batch.Close())
	}
	saved, _ := db.progress()
	return next, db.commit(batch, saved.index)
}
