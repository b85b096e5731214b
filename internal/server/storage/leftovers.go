package storage

// A compaction writes a copy of what it merges, and frees the originals only when it has finished. If
// its own copy is what has filled the disk, waiting for room would never end. So a large one fails
// instead, which stops the Store. The replica then starts again, and removes the copy before it needs room.
// It then puts off compactions while they may not fit, since the first would most likely be the same again.

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	compactionWrite vfs.DiskWriteCategory = "pebble-compaction"
	// compactionWait is how long a large compaction waits for room, which the removal of old files may yet make.
	compactionWait = 2 * time.Second
	// largeCompaction is in flushes. To give up a smaller one would free too little to be worth a restart.
	largeCompaction = 4
	// compactionDelay is the longest that compactions are put off after a start on a full disk.
	// It is not for ever, because a compaction may need far less room than all of the tables take.
	compactionDelay = 5 * time.Minute
)

// A compactionFS is a retryingFS on which a large compaction does not wait for long.
type compactionFS struct {
	retryingFS
	written *atomic.Int64 // by the compaction that is running
	large   int64
}

func (fs compactionFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category != compactionWrite {
		return fs.retryingFS.Create(name, category)
	}
	var waitingSince time.Time // zero while writes succeed
	impatient := fs.retryingFS
	impatient.wanted = func() bool {
		if waitingSince.IsZero() {
			waitingSince = time.Now()
		}
		return fs.wanted() && (fs.written.Load() < fs.large || time.Since(waitingSince) < compactionWait)
	}
	file, err := impatient.Create(name, category)
	if err != nil {
		return nil, err
	}
	return &reportingFile{file, func(n int) {
		fs.written.Add(int64(n))
		waitingSince = time.Time{}
	}}, nil
}

type reportingFile struct {
	vfs.File
	wrote func(bytes int)
}

func (f *reportingFile) Write(p []byte) (int, error) {
	n, err := f.File.Write(p)
	f.wrote(n)
	return n, err
}

// RemoveLeftovers is for a full disk. It removes what the Store does not use, as opening it would, but needs
// no room for that. It removes nothing if the Store seems damaged. Call it only while the Store is closed.
func (d *Dir) RemoveLeftovers() error {
	if d.unusable != nil {
		return d.unusable
	}
	var label liveStoreLabel
	if err := d.root.readLabel(liveStoreName, &label); err != nil {
		return err
	}
	if err := label.keepOld(d.root); err != nil {
		return err
	}
	dir, latch := d.root.sub(storeName(label.ID)), newFailureLatch()
	o := pebbleOptions(d.opts, latch, func() {})
	o.ErrorIfNotExists = true
	// If its last record were not durable, a power cut would bring back the one before, which may need what we are about to remove.
	if err := settleManifests(dir); err != nil { // mutant:S3-leftovers
		return err
	}
	tables, err := checkManifest(dir, o)
	if err := errors.Join(err, latch.err()); err != nil {
		return err
	}
	names, err := dir.list()
	if err != nil {
		return err
	}
	for _, name := range unusedFiles(names, tables) {
		err = errors.Join(err, dir.fs.Remove(dir.join(name)))
	}
	d.wasFull = true
	return errors.Join(err, d.removeOtherStores(label.ID))
}

// removeOtherStores removes snapshots that were never installed, and stores that a snapshot has replaced.
func (d *Dir) removeOtherStores(live uint64) error {
	names, err := d.root.list()
	if err != nil {
		return err
	}
	return d.root.removeDurably(slices.DeleteFunc(names, func(name string) bool {
		id, isStore := parseStoreName(name)
		return !isStore || id == live
	})...)
}

// A compactionHold keeps a Store that was opened on a full disk from starting its own compactions.
type compactionHold struct {
	active atomic.Bool
	until  time.Time
}

func (h *compactionHold) begin(now time.Time) {
	h.until = now.Add(compactionDelay)
	h.active.Store(true)
}

// update ends the hold once a copy of the tables would fit, or it has lasted long enough.
func (h *compactionHold) update(copyFits bool, now time.Time) {
	if copyFits || !now.Before(h.until) {
		h.active.Store(false)
	}
}

// filesOf returns the names of some tables, and of the blob files that they refer to.
func filesOf(tables []pebble.SSTableInfo) map[string]bool {
	names := map[string]bool{}
	for _, table := range tables {
		names[tableName(table)] = true
		for _, id := range table.GetBlobReferenceFiles() {
			names[blobName(uint64(id))] = true
		}
	}
	return names
}

// unusedFiles returns the names of the tables and blob files that are not among those given, or referred to by them.
func unusedFiles(names []string, tables []pebble.SSTableInfo) []string {
	used := filesOf(tables)
	return slices.DeleteFunc(names, func(name string) bool {
		return used[name] || !isDataFile(name)
	})
}

const tableSuffix = ".sst"

func isDataFile(name string) bool {
	return strings.HasSuffix(name, tableSuffix) || strings.HasSuffix(name, blobSuffix)
}

func tableName(table pebble.SSTableInfo) string {
	return fmt.Sprintf("%06d%s", uint64(table.BackingSSTNum), tableSuffix)
}

// blobName takes a blob file's ID, which is its number too because it is never rewritten.
func blobName(id uint64) string { return fmt.Sprintf("%06d%s", id, blobSuffix) }
