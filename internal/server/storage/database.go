package storage

import (
	"errors"
	"fmt"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallowmere/bastion/internal/prefetch"
)

// Pebble's keys are the position's, and each record's behind a prefix.
const (
	positionKey  = "p"
	recordPrefix = 'r'
)

// maxReusedBatch covers a Save of a busy cell. A fresh buffer for each was a sixth of a follower's garbage.
const maxReusedBatch = 32 << 20

// A database is one store-N folder: the live Store, or a snapshot being staged.
//
// Pebble flushes whole batches in order, so without a WAL a crash takes it back
// to some earlier save, whose position was written in the same batch.
type database struct {
	dir       folder
	pebble    *pebble.DB
	options   *pebble.Options // that it was opened with
	latch     *failureLatch
	flushSize int64
	reclaimer reclaimer
	scheduler compactionScheduler
	hold      compactionHold
	catalog   catalog
	blocks    blockCache
	lentBlobs sync.Map // see lendingFS
	places    placeTable
	placer    placer
	fullDisk  *fullDisk
	live      atomic.Bool // false while it is staged, when it gives way to the others if the disk is full

	users         atomic.Int32 // the owner and open views; the last to leave closes Pebble
	waiters       atomic.Int32 // in awaitDurable
	topLevelDepth atomic.Int32 // how many tables of the top level a read may meet, as last measured
	flushRequest  chan struct{}
	flusher       sync.WaitGroup
	gets          sync.WaitGroup // Gets, and other uses that close must wait for, so that no file is removed under one

	committing sync.Mutex // held for each commit, and by saveAgain and saveEndsAgain from their read to their commit

	hasGuessed atomic.Bool // see mend.go

	mu             sync.Mutex
	saved, durable progress
	flushBegun     int64         // saved.bytes when the latest flush began
	flushed        chan struct{} // closed and replaced when durable advances
}

// progress marks a point in the sequence of saves.
type progress struct {
	index uint64
	bytes int64 // saved since opening; rises with every save
}

// openDatabase opens the database in dir, or with create makes an empty one.
func openDatabase(dir folder, opts Options, create bool) (*database, error) {
	db := &database{
		dir: dir, latch: newFailureLatch(), flushSize: opts.FlushSize, fullDisk: opts.fullDisk,
		flushRequest: make(chan struct{}, 1), flushed: make(chan struct{}),
	}
	if opts.mayBeDamaged {
		opts.FS = mendingFS{opts.FS, opts.mends, &db.hasGuessed}
	}
	retrying := retryingFS{opts.FS, opts.fullDisk, func() bool { return db.live.Load() && db.latch.err() == nil }}
	opts.FS = catalogFS{compactionFS{retrying, &db.scheduler.written, largeCompaction * opts.FlushSize}, &db.catalog}
	opts.FS = gatheringFS{sparingFS{opts.FS}}
	o := pebbleOptions(opts, db.latch, db.throttleBackground)
	o.Experimental.ValueSeparationPolicy = db.reclaimer.blobPolicy
	if !opts.readOnly {
		db.places.from = opts.PlacedFrom
	}
	db.placer.wake = make(chan struct{}, 1)
	o.ErrorIfExists, o.ErrorIfNotExists = create, !create
	var err error
	switch {
	case create:
		err = inOrder(dir.create, func() error { return markFormat(dir, o) })
	case opts.mayBeDamaged:
		o.DisableConsistencyCheck = true // a table that is missing may have held only contents
		_, err = readManifest(dir, o)
	default:
		_, err = checkManifest(dir, o)
	}
	if err == nil && opts.logBase > 0 {
		err = checkPosition(dir, o, opts.logBase)
	}
	if err != nil {
		return nil, db.fail(err)
	}
	o.Experimental.CompactionScheduler = &db.scheduler
	db.options = o.Clone()
	db.options.EnsureDefaults()
	db.placer.listen(o.EventListener)
	o.FS = lendingFS{o.FS, &db.lentBlobs}
	db.blocks.open(o)
	defer o.Cache.Unref()
	if db.pebble, err = pebble.Open(dir.path, o); err != nil {
		return nil, db.fail(err)
	}
	db.users.Store(2) // the caller, and the view below
	db.flusher.Go(db.flushOnRequest)
	db.flusher.Go(db.keepPlacing)

	view, err := db.view()
	if err != nil {
		return nil, errors.Join(err, db.close())
	}
	db.mu.Lock()
	db.saved.index, db.durable.index = view.Index, view.Index
	db.mu.Unlock()
	if !opts.readOnly {
		db.latch.trip(classifyError(db.catalog.read(dir)))
	}
	if err := errors.Join(view.Close(), db.err()); err != nil {
		return nil, errors.Join(err, db.close())
	}
	return db, nil
}

// fail stops the database for an error from Pebble, and returns the first cause.
func (db *database) fail(err error) error {
	db.latch.trip(classifyError(err))
	return db.err()
}

func (db *database) err() error {
	if err := db.latch.err(); err != nil {
		return fmt.Errorf("%s: %w", db.dir.path, err)
	}
	return nil
}

func (db *database) progress() (saved, durable progress) {
	db.mu.Lock()
	defer db.mu.Unlock()
	return db.saved, db.durable
}

// save must not run beside another save or close.
func (db *database) save(at Position, records []Record) error {
	db.awaitSpace()
	if err := db.awaitFlushes(); err != nil {
		return err
	}
	batch, err := db.newBatch(at.appendTo(nil), records)
	if err != nil {
		return err
	}
	db.committing.Lock()
	defer db.committing.Unlock()
	saved, _ := db.progress()
	db.places.markSave(records, saved.bytes+int64(batch.Len()))
	return db.commit(batch, at.Index)
}

// awaitFlushes lets one flush's worth be on its way to disk while another gathers, and no more.
func (db *database) awaitFlushes() error {
	saved, _ := db.progress()
	return db.awaitDurable(saved.bytes - 2*db.flushSize)
}

// commit applies and closes a batch, after which the records are as of index. The caller holds committing.
func (db *database) commit(batch *pebble.Batch, index uint64) error {
	size, room := int64(batch.Len()), int64(cap(batch.Repr()))
	err := batch.Commit(pebble.NoSync)
	if batch.Empty() { // Pebble has kept its bytes
		db.blocks.noteBatch(room)
	}
	if err := errors.Join(err, batch.Close()); err != nil {
		return db.fail(err)
	}
	db.measure()
	db.mu.Lock()
	defer db.mu.Unlock()
	db.saved = progress{index, db.saved.bytes + size}
	if db.saved.bytes-db.flushBegun >= db.flushSize {
		db.requestFlush()
	}
	return db.err()
}

// newBatch takes a position that may be nil. That goes first, so that a batch of sorted records needs no sorting.
func (db *database) newBatch(position []byte, records []Record) (batch *pebble.Batch, err error) {
	const overhead, ahead = 16, 4 // the first is generous, for a record's kind, prefix and lengths
	size := 2*overhead + len(position)
	for _, r := range records {
		size += overhead + len(r.Key) + len(r.Value)
	}
	if size <= maxReusedBatch/2 { // Pebble may keep a larger one
		size = 1 << bits.Len(uint(size-1)) // so that its buffer will fit the next
	}
	batch = db.pebble.NewBatchWithSize(size, pebble.WithMaxRetainedSizeBytes(maxReusedBatch))
	if position != nil {
		err = batch.Set([]byte(positionKey), position, nil)
	}
	key := []byte{recordPrefix}
	for i := 0; i < len(records) && err == nil; i++ {
		prefetch.Slice(records[min(i+ahead, len(records)-1)].Value)
		key = append(key[:1], records[i].Key...)
		if records[i].Delete {
			err = batch.Delete(key, nil)
		} else {
			err = batch.Set(key, records[i].Value, nil)
		}
	}
	return batch, err
}

func (db *database) requestFlush() {
	select {
	case db.flushRequest <- struct{}{}:
	default:
	}
}

// sync waits until all saves so far are durable.
func (db *database) sync() error {
	saved, _ := db.progress()
	db.requestFlush()
	return db.awaitDurable(saved.bytes)
}

// throttleBackground slows background writing while there is no hurry.
func (db *database) throttleBackground() {
	if db.waiters.Load() == 0 {
		time.Sleep(writeBackPauseAt(max(int(db.topLevelDepth.Load())-gatheredFlushes(db.flushSize), 0)))
	}
}

func (db *database) awaitDurable(bytes int64) error {
	db.waiters.Add(1)
	defer db.waiters.Add(-1)
	for {
		db.mu.Lock()
		done, flushed := db.durable.bytes >= bytes, db.flushed
		db.mu.Unlock()
		if err := db.err(); done || err != nil {
			return err
		}
		select {
		case <-flushed:
		case <-db.latch.tripped:
		}
	}
}

func (db *database) flushOnRequest() {
	for {
		select {
		case <-db.flushRequest:
			db.flush()
		case <-db.latch.tripped:
			return
		}
	}
}

func (db *database) flush() {
	db.mu.Lock()
	goal, idle := db.saved, db.saved == db.durable
	db.flushBegun = goal.bytes
	select {
	case <-db.flushRequest: // this flush grants it
	default:
	}
	db.mu.Unlock()
	if idle {
		return
	}
	done, err := db.pebble.AsyncFlush()
	db.latch.trip(err)
	db.measure()
	select {
	case <-done:
	case <-db.latch.tripped:
	}
	if db.latch.err() != nil {
		return // even if Pebble thinks that it flushed
	}
	if !db.hold.active.Load() {
		db.scheduler.start()
	}
	db.placer.add(placeJob{durable: goal.bytes})
	db.measure()
	db.mu.Lock()
	defer db.mu.Unlock()
	db.durable = goal
	close(db.flushed)
	db.flushed = make(chan struct{})
}

// close stops the database without flushing. Open views fail from then on.
func (db *database) close() error {
	db.latch.trip(ErrClosed)
	db.flusher.Wait()
	db.gets.Wait()
	return db.release()
}

// acquire adds a user. It must not run beside close.
func (db *database) acquire() error {
	err := db.err()
	if err == nil {
		db.users.Add(1)
	}
	return err
}

func (db *database) release() error {
	if db.users.Add(-1) > 0 {
		return nil
	}
	return db.pebble.Close()
}
