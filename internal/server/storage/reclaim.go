package storage

// Pebble decides what to compact by the size of its tables, and large values are not in
// those (blob.go). So by itself it bounds neither the old values that overwrites and
// deletions leave in blob files, nor how far its compactions fall behind. On a large disk
// that does no harm. When the Store outgrows its share (space.go), Reclaim steps in:
//
//  1. It compacts all the tables, and leaves the values where they are. That is cheap, frees
//     the blob files that nothing refers to, and shows exactly how much is live.
//  2. If that was not enough, and a copy fits, it rewrites the live values into new files.
//  3. If a copy does not fit, it frees a few files at a time (relocate.go).
//
// A Store that cannot get back within its share is full. It goes on saving, since deletions are what
// will help. But near the end of the disk it waits for Reclaim, or old values would take the room to remove them.

import (
	"cmp"
	"context"
	"errors"
	"math"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// reclaimPause is the least time after a Reclaim that could not make room before the next, unless saves wait for that.
	reclaimPause = time.Second
	// maxRemovalWait is how long a Reclaim waits for the room of the files that it has freed.
	maxRemovalWait = 10 * time.Second
	// maxPinned is how long Views may keep old files while the Store is over its share.
	maxPinned = time.Minute
	// briefPin is how long they may do so before Headroom reports it.
	briefPin = 500 * time.Millisecond
)

// ErrViewTooOld ends a Scan whose View has for too long kept files that the disk has no room for.
var ErrViewTooOld = errors.New("the disk needs the room that this reader keeps; read faster, or when there are fewer writes")

// Headroom says how much more a Store can take.
type Headroom struct {
	// Bytes is how far it is under its share of the disk. It is negative if it is over.
	Bytes int64
	// Full means that it is over, and that only deletions or a larger disk will help.
	Full bool
	// Pinned means that it is over, and that it would help to close its Views. A Store that is
	// merely Full is not Pinned: a backup or a snapshot may be the only way out for its cell.
	Pinned bool
}

// A reclaimer is the part of a database that keeps it within its share of the disk.
type reclaimer struct {
	// These are set by Headroom.
	blockSaves  atomic.Bool // the Store is over its share, and waiting will help
	over        atomic.Bool // it is over its share
	lowOnSpace  atomic.Bool // a copy of the live records may not fit
	pinnedSince time.Time   // since when Views have kept it over; zero if they do not
	overhead    int64       // the bytes on disk that are neither in use nor kept by Views, such as spare files
	evictions   atomic.Int64

	hasManyOldValues atomic.Bool // set by measure: they are over a third of what the blob files hold

	// These are set by Reclaim.
	running   atomic.Bool
	rewriting atomic.Bool // it is at step 2
	exhausted atomic.Bool // the last began with the Store over its share, could not mend that, and it has been over since
	// awaitsViews means that the last would have freed some files that saves or writes wait for, but for Views.
	awaitsViews atomic.Bool
	// cleanAt is how many bytes had been saved when one last began that found nothing that it could remove.
	cleanAt   atomic.Int64
	notBefore time.Time
	waited    time.Duration // by the last, for files to be removed
	last      reclaimRound
}

// A reclaimRound is the Store's index and live bytes when a Reclaim began, and its size when that ended.
type reclaimRound struct {
	index     uint64
	fileBytes int64
	size      int64
	result    reclaimResult
}

// blobPolicy chooses whether the next compaction may copy values.
func (r *reclaimer) blobPolicy() pebble.ValueSeparationPolicy {
	policy := blobPolicy()
	switch {
	case r.rewriting.Load():
		policy.MaxBlobReferenceDepth = 1 // the least that Pebble allows
	case r.running.Load(), r.lowOnSpace.Load():
		policy.MaxBlobReferenceDepth = math.MaxInt32
	case r.hasManyOldValues.Load():
		policy.MaxBlobReferenceDepth = soonerDepth
	}
	return policy
}

// awaitSpace holds back a save while the Store is over its share, or there would soon be no room for a rewrite.
func (db *database) awaitSpace() {
	for db.reclaimer.blockSaves.Load() && db.latch.err() == nil && !db.fullDisk.stopped() {
		time.Sleep(10 * time.Millisecond)
	}
}

// usage is the bytes in a database's files.
type usage struct {
	current      int64 // in the tables and blob files that it uses
	tables       int64
	live         int64 // the tables, and the values that they refer to; too high until they are compacted
	unreferenced int64 // the values in its blob files to which no table refers
	unfinished   int64 // that a compaction is still writing
}

func (db *database) usage() usage {
	m := db.measure()
	tables := m.Table.Local.LiveSize
	return usage{
		current:      int64(tables + m.BlobFiles.LiveSize),
		tables:       int64(tables),
		live:         int64(tables + m.BlobFiles.ReferencedValueSize),
		unreferenced: int64(m.BlobFiles.ValueSize - m.BlobFiles.ReferencedValueSize),
		unfinished:   m.Compact.InProgressBytes,
	}
}

// Headroom tells the Store how its disk stands, and returns how much more it can take.
// Call it several times a second, from one goroutine.
func (s *Store) Headroom(space Space, now time.Time) (Headroom, error) {
	db, err := s.beginGet()
	if err != nil {
		return Headroom{}, err
	}
	defer db.gets.Done()
	r, used := &db.reclaimer, db.usage()
	onDisk, err := db.dir.size(anyName) // Pebble does not count the blob files that only Views use
	if err != nil {
		r.blockSaves.Store(false)
		return Headroom{}, err
	}
	room := space.storeBytes() - (onDisk - used.unfinished)
	r.over.Store(room < 0)
	if room >= 0 {
		r.exhausted.Store(false)
	}
	r.lowOnSpace.Store(used.live+space.LogBytes()/2 > space.Free)
	db.hold.update(used.tables <= space.Free, now)
	switch {
	case room >= 0 || !db.hasViews() || used.current > space.storeBytes():
		r.pinnedSince = time.Time{}
	case r.pinnedSince.IsZero():
		r.pinnedSince = now
	case now.Sub(r.pinnedSince) >= maxPinned:
		r.evictions.Add(1)
		r.pinnedSince = now
	}
	full := room < 0 && r.exhausted.Load() && r.pinnedSince.IsZero()
	saved, _ := db.progress()
	urgent := full && space.isRunningOut(saved.bytes-r.cleanAt.Load())
	r.blockSaves.Store(room < 0 && !full || urgent)
	kept := db.bytesKeptByViews(onDisk - used.unfinished - used.current)
	pinned := !r.pinnedSince.IsZero() && now.Sub(r.pinnedSince) >= briefPin || full && (r.awaitsViews.Load() || kept > space.Free)
	return Headroom{Bytes: room, Full: full, Pinned: pinned}, nil
}

// bytesKeptByViews returns how many of the unused bytes on the disk are there for Views. Only Headroom calls it.
func (db *database) bytesKeptByViews(unused int64) int64 {
	r := &db.reclaimer
	if !db.hasViews() || unused < r.overhead {
		r.overhead = unused
	}
	return unused - r.overhead
}

// Reclaim removes old values if the Store has grown large for its disk, and otherwise returns at
// once. fileBytes is about how much will be live once all is saved. Call it several times a second, from one goroutine.
func (s *Store) Reclaim(ctx context.Context, measure func() Space, fileBytes int64) error {
	db, err := s.beginGet()
	if err != nil {
		return err
	}
	defer db.gets.Done()
	r, began := &db.reclaimer, time.Now()
	if db.usage().current <= measure().reclaimAbove() {
		r.exhausted.Store(false)
		r.awaitsViews.Store(false)
		return nil
	}
	if !db.isReclaimDue(began, measure(), fileBytes) {
		return nil
	}
	r.running.Store(true)
	defer r.running.Store(false)
	db.waiters.Add(1) // so that it runs at full speed
	defer db.waiters.Add(-1)

	r.waited = 0
	wasOver := r.over.Load()
	saved, _ := db.progress()
	// A copy takes all that the Store holds, and that includes the files whose deletions it has yet to save.
	held, err := db.valueBytes(ctx)
	held = max(held, fileBytes)
	result := foundNothing
	if err == nil {
		result, err = db.reclaim(ctx, measure, held)
	}
	// Saves wait only for work that gets somewhere. If none has come in, and the Store is no smaller, this does not.
	size := db.usage().current
	now, _ := db.progress()
	stuck := now.index == r.last.index && r.last.size > 0 && size >= r.last.size && size > measure().storeBytes()
	if stuck && result != keptByViews {
		result = foundNothing
	}
	r.last = reclaimRound{saved.index, held, size, result}
	space := measure()
	wouldFit := fileBytes+space.slack() <= space.storeBytes()
	r.awaitsViews.Store(result == keptByViews && (wouldFit || space.isRunningOut(now.bytes-r.cleanAt.Load())))
	r.exhausted.Store(wasOver && result != madeRoom)
	if result == foundNothing {
		r.cleanAt.Store(saved.bytes)
	}
	if result == foundNothing || result == keptByViews {
		r.notBefore = time.Now().Add(max(reclaimPause, 4*(time.Since(began)-r.waited)))
	}
	if ctx.Err() != nil || db != s.current() {
		return nil
	}
	return err
}

// valueBytes returns the size of the live records' values. It reads none that is in a blob file.
func (db *database) valueBytes(ctx context.Context) (bytes int64, _ error) {
	iter, err := db.pebble.NewIter(nil)
	if err != nil {
		return 0, db.fail(err)
	}
	for ok := iter.First(); ok && ctx.Err() == nil && db.latch.err() == nil; ok = iter.Next() {
		value := iter.LazyValue()
		bytes += int64(value.Len())
	}
	return bytes, cmp.Or(db.fail(iter.Close()), ctx.Err())
}

// isReclaimDue reports whether a Store that is large for its disk should try again to remove old values.
func (db *database) isReclaimDue(now time.Time, space Space, fileBytes int64) bool {
	r := &db.reclaimer
	isRested := !now.Before(r.notBefore)
	if !db.hasViews() {
		return isRested || r.blockSaves.Load() || r.awaitsViews.Load()
	}
	// A compaction leaves Views with the old tables. If it can find nothing new, it would only make them seem to be in the way.
	saved, _ := db.progress()
	changed := saved.bytes - r.cleanAt.Load() + max(r.last.fileBytes-fileBytes, 0)
	isClean := r.last.size > 0 && r.last.result == foundNothing && changed <= space.slack()
	return isRested && (!isClean || r.blockSaves.Load())
}

// A reclaimResult says what came of a Reclaim.
type reclaimResult int

const (
	foundNothing reclaimResult = iota // that it had room to remove, and that was worth the work
	keptByViews                       // there are old values, but to move the live ones would free nothing yet
	freedSome                         // but the live records alone take about all of the Store's share
	madeRoom                          // the Store is within its share, or soon will be
)

func (db *database) hasViews() bool { return db.users.Load() > 1 }

func (db *database) reclaim(ctx context.Context, measure func() Space, fileBytes int64) (reclaimResult, error) {
	space, used := measure(), db.usage()
	slack := space.slack()
	if min(used.tables, fileBytes+slack) > space.Free {
		return foundNothing, nil
	}
	if err := db.compactAll(ctx); err != nil {
		return foundNothing, err
	}
	space, used = measure(), db.usage()
	if used.current <= space.reclaimAbove()-slack {
		return madeRoom, nil
	}
	// Saves have gone on meanwhile, and some of what is counted as live is old again.
	live := min(used.live, fileBytes+max(used.tables, slack))
	hasOldValues := used.current-live >= slack
	// Only a third of the disk is set aside for a copy. A larger one may fit now, but not beside the saves that go on meanwhile.
	if hasOldValues && live <= space.Capacity/3 && db.awaitRoomForCopy(ctx, measure, used.current, live) {
		db.reclaimer.rewriting.Store(true) // mutant:B2-reclaim
		err := db.compactAll(ctx)
		db.reclaimer.rewriting.Store(false)
		// Pebble copies no value of a table whose values are all in one file. That is left to step 3.
		if err != nil || db.usage().unreferenced < slack {
			return madeRoom, err
		}
		used = db.usage()
	}
	switch {
	case used.current <= space.reclaimAbove():
		return madeRoom, nil
	case !hasOldValues:
		return foundNothing, nil
	}
	chosen, err := db.filesToRelocate(ctx, measure)
	switch {
	case len(chosen) == 0: // mutant:B2-relocate
		return foundNothing, err
	case db.hasViews():
		return keptByViews, nil
	}
	freed, err := db.relocate(ctx, measure, chosen)
	switch {
	case !freed:
		return foundNothing, err
	case live+slack > space.storeBytes():
		return freedSome, err
	}
	return madeRoom, err
}

// awaitRoomForCopy reports whether the disk has room for a copy of the live records. The files that a compaction
// frees are removed in the background, and the measurement lags behind that, so it waits if the room should be coming.
func (db *database) awaitRoomForCopy(ctx context.Context, measure func() Space, current, live int64) bool {
	const poll = 50 * time.Millisecond
	for r := &db.reclaimer; ; r.waited += poll {
		space := measure()
		coming := current+live+space.LogBytes() <= space.Capacity && !db.hasViews()
		if live <= space.Free || !coming || r.waited >= maxRemovalWait || ctx.Err() != nil {
			return live <= space.Free
		}
		time.Sleep(poll)
	}
}

// compactAll merges every table into the lowest level.
func (db *database) compactAll(ctx context.Context) error {
	if err := db.saveEndsAgain(); err != nil {
		return db.fail(err)
	}
	return db.compact(ctx, []byte{positionKey[0] - 1}, []byte{recordPrefix + 1})
}

// compact merges the tables that hold keys from first to last.
func (db *database) compact(ctx context.Context, first, last []byte) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		select {
		case <-db.latch.tripped:
			cancel()
		case <-ctx.Done():
		}
	}()
	db.scheduler.start() // a Store that was opened over its share takes no saves, and so has made no flush
	err := db.pebble.Compact(ctx, first, last, false)
	if ctx.Err() != nil {
		return errors.Join(ctx.Err(), db.err())
	}
	return db.fail(err)
}

// saveEndsAgain saves the first key and the last again, unchanged. A table in the lowest level is compacted only if
// something from above spans it. To delete two keys that never exist would not do: Pebble may drop those on their way down.
func (db *database) saveEndsAgain() error {
	// A save that came between our read and our commit would be undone.
	db.committing.Lock()
	defer db.committing.Unlock()
	iter, err := db.pebble.NewIter(nil)
	if err != nil {
		return err
	}
	batch := db.pebble.NewBatch()
	for _, seek := range []func() bool{iter.First, iter.Last} {
		if err == nil && seek() {
			var value []byte
			if value, err = iter.ValueAndErr(); err == nil {
				err = batch.Set(iter.Key(), value, nil)
			}
		}
		err = errors.Join(err, iter.Error())
	}
	if err = errors.Join(err, iter.Close()); err == nil {
		err = batch.Commit(pebble.NoSync)
	}
	return errors.Join(err, batch.Close())
}
