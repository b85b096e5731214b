package storage

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

// MaxRecordSize bounds a record's key and value together, and a position.
const MaxRecordSize = 16 << 20

// A Record sets or deletes one key. It is an alias, so that a package can
// produce records without importing this one.
type Record = struct {
	Key, Value []byte
	Delete     bool
}

// A Position says how far through the log a set of records has come.
// It is zero in a new Store.
type Position struct {
	Index uint64 // of the last entry applied
	Data  []byte // the caller's own account, opaque here
}

func (p Position) appendTo(buf []byte) []byte {
	return appendBytes(appendNumbers(buf, p.Index), p.Data)
}

func parsePosition(encoded []byte) (p Position, ok bool) {
	d := decoder{rest: encoded}
	p = Position{Index: d.number(), Data: append([]byte(nil), d.bytes()...)}
	return p, !d.failed && !d.more()
}

// A Store holds the replicated state as ordered records, with the position that
// they reflect. A crash takes it back to some Save no older than Durable.
//
// After a failure, in a call or in the background, it stops writing and its
// methods return that error. A Store is safe for concurrent use.
type Store struct {
	root     folder
	opts     Options
	lastID   atomic.Uint64  // of the newest store-N folder
	removals sync.WaitGroup // of folders that are no longer wanted
	replaced sync.RWMutex   // each removal of what Install has replaced holds it for reading

	writing sync.Mutex // held throughout Save, Install and Close, which may wait for the disk
	mu      sync.Mutex // held briefly; both are needed to change the fields below
	live    *database
	closed  bool
}

type liveStoreLabel struct {
	ID    uint64 `json:"id"`
	Keeps uint64 `json:"keeps,omitzero"` // the store that it has replaced, if that is to be kept: see kept.go
}

const firstStore = 1

func storeName(id uint64) string { return fmt.Sprintf("%s%d", storePrefix, id) }

func parseStoreName(name string) (id uint64, ok bool) {
	_, err := fmt.Sscanf(name, storePrefix+"%d", &id)
	return id, err == nil && storeName(id) == name
}

func newestStore(names []string) (newest uint64) {
	for _, name := range names {
		if id, ok := parseStoreName(name); ok {
			newest = max(newest, id)
		}
	}
	return newest
}

// makeLive is the atomic step that makes a folder the Store.
func makeLive(root folder, id uint64) error {
	return root.writeLabel(liveStoreName, liveStoreLabel{ID: id})
}

// createStore makes an empty Store.
func createStore(root folder, opts Options) error {
	db, err := openDatabase(root.sub(storeName(firstStore)), opts, true)
	if err != nil {
		return err
	}
	return inOrder(db.close, func() error { return makeLive(root, firstStore) })
}

// OpenStore opens the Store. logBase is the recovered Log's BaseIndex: a Store
// that has not reached it has lost data, and like a corrupt one gives ErrDamaged.
// Most of the Store is not read, and so not checked, until it is scanned.
func (d *Dir) OpenStore(logBase uint64) (*Store, error) {
	if d.unusable != nil {
		return nil, d.unusable
	}
	var label liveStoreLabel
	if err := d.root.readLabel(liveStoreName, &label); err != nil {
		return nil, err
	}
	if err := label.keepOld(d.root); err != nil { // mutant:S6-keepOld
		return nil, err
	}
	names, err := d.root.fs.List(d.root.path)
	if err != nil {
		return nil, err
	}
	dir := d.root.sub(storeName(label.ID))
	if err := settleManifests(dir); err != nil {
		return nil, classifyError(err)
	}
	if err := d.root.renew(storeName(label.ID)); err != nil { // mutant:S3-renew-store
		return nil, classifyError(err)
	}
	opts := d.opts
	opts.logBase = logBase
	db, err := openDatabase(dir, opts, false)
	if err != nil {
		return nil, err
	}
	db.live.Store(true)
	if d.wasFull {
		db.hold.begin(time.Now())
	}
	s := &Store{root: d.root, opts: d.opts, live: db}
	s.lastID.Store(newestStore(names))
	for _, name := range names {
		if id, ok := parseStoreName(name); ok && id != label.ID {
			s.removals.Go(func() { s.remove(d.root.sub(name)) })
		}
	}
	return s, nil
}

func (s *Store) current() *database {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.live
}

// Save applies records, in order, and moves the position to (index, position),
// all atomically. Views see the change at once; it is durable when Durable
// reaches index. Save keeps none of its arguments. It waits while the disk is two
// flushes behind, or the Store is over its share of it, so call it from a goroutine that can afford to.
//
// The index must not fall, so no Save of older state may follow an Install.
func (s *Store) Save(position []byte, index uint64, records []Record) error {
	largest := len(position)
	for _, r := range records {
		largest = max(largest, len(r.Key)+len(r.Value))
	}
	if largest > MaxRecordSize {
		panic(fmt.Sprintf("storage: record of %d bytes", largest))
	}
	s.writing.Lock()
	defer s.writing.Unlock()
	if saved, _ := s.live.progress(); index < saved.index {
		panic(fmt.Sprintf("storage: save at index %d after %d", index, saved.index))
	}
	return s.live.save(Position{index, position}, records)
}

// Durable returns the index of the latest Save that is sure to outlive a crash.
// It advances after Flush, and by itself with every Options.FlushSize saved.
func (s *Store) Durable() uint64 {
	_, durable := s.current().progress()
	return durable.index
}

// Flush starts to make all earlier Saves durable, and returns at once.
func (s *Store) Flush() { s.current().requestFlush() }

// Err returns the failure that has stopped the Store, if any.
func (s *Store) Err() error { return s.current().err() }

// View returns the Store as of the latest Save, durable or not.
func (s *Store) View() (*View, error) {
	s.mu.Lock()
	db := s.live
	err := db.acquire()
	s.mu.Unlock()
	if err != nil {
		return nil, err
	}
	return db.view()
}

// Close makes all Saves durable and stops the Store. Finish with any Stage, View
// and Staged first.
func (s *Store) Close() error {
	s.writing.Lock()
	defer s.writing.Unlock()
	if s.closed {
		return ErrClosed
	}
	err := s.live.sync()
	s.live.latch.trip(ErrClosed)
	s.mu.Lock()
	s.closed = true
	s.mu.Unlock()
	s.removals.Wait()
	return errors.Join(err, s.live.close())
}

// remove deletes a folder that is not the live one. What it fails to delete is
// tried again at the next start.
func (s *Store) remove(dir folder) {
	if err := dir.fs.RemoveAll(dir.path); err != nil {
		s.opts.Logger.Warn("cannot remove an unused store", "path", dir.path, "error", err)
	}
}
