package storage

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// A View is the Store at one position, unaffected by later Saves. It holds on to
// memory and files until it is closed. Once the Store is closed or replaced by a
// snapshot, reading the View fails with ErrClosed.
//
// A View may be read many times, but by one goroutine at a time.
type View struct {
	Position
	db   *database
	iter *pebble.Iterator // nil once closed

	values    valueReader
	horizon   placeHorizon
	evictions int64 // of the database's Views, before this one was made
}

// view takes over one of the database's users, which the caller has acquired.
func (db *database) view() (*View, error) {
	lastFile := db.places.lastFile.Load()
	// An iterator is a point in time. Unlike a Pebble snapshot it gives compactions no extra work.
	iter, err := db.pebble.NewIter(nil)
	if err != nil {
		return nil, errors.Join(db.fail(err), db.release())
	}
	v := &View{db: db, iter: iter, evictions: db.reclaimer.evictions.Load()}
	v.horizon = placeHorizon{db.places.lastSave.Load(), lastFile} // if a Save has come between, it leaves out more
	if err = db.readGuesses(v.readPosition); err != nil && db.options.DisableConsistencyCheck {
		err = db.readGuesses(v.getPosition) // the damage may be only to an older table
	}
	if err != nil {
		return nil, errors.Join(db.fail(err), v.Close())
	}
	return v, nil
}

func (v *View) readPosition() error {
	if !v.iter.First() {
		return v.iter.Error() // nothing was ever saved
	}
	value, err := v.iter.ValueAndErr()
	if err != nil {
		return err
	}
	var ok bool
	if v.Position, ok = parsePosition(value); !ok || string(v.iter.Key()) != positionKey {
		return damaged("records have no position")
	}
	return nil
}

func (v *View) getPosition() error {
	value, closer, err := v.db.pebble.Get([]byte(positionKey))
	if err != nil {
		return err
	}
	var ok bool
	if v.Position, ok = parsePosition(bytes.Clone(value)); !ok {
		err = damaged("records have no position")
	}
	return errors.Join(err, closer.Close())
}

// Scan visits every record in key order, and stops at the first error. The slices
// are valid only during the visit, and must not be changed.
func (v *View) Scan(visit func(key, value []byte) error) error {
	values := valueReader{byBlob: map[uint64]*valueBlock{}}
	for ok := v.iter.SeekGE([]byte{recordPrefix}); ok; ok = v.iter.Next() {
		if v.db.reclaimer.evictions.Load() != v.evictions {
			return ErrViewTooOld
		}
		value, err := values.value(v.iter, &v.db.lentBlobs)
		if err != nil || v.db.latch.err() != nil {
			return v.db.fail(err)
		}
		if err := visit(v.iter.Key()[1:], value); err != nil {
			return err
		}
	}
	return v.db.fail(v.iter.Error())
}

// Close releases the View. A second call does nothing.
func (v *View) Close() error {
	if v.iter == nil {
		return nil
	}
	_ = v.iter.Close() // repeats the error that a read has reported
	v.iter = nil
	v.db.measure() // it may have kept memtables
	return v.db.release()
}
