package storage

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
)

// Flushes and compactions pause after each step, unless somebody is waiting for
// them. At full speed they queue ahead of the Log's syncs.
const (
	writeBackStep  = 256 << 10
	writeBackPause = 8 * time.Millisecond
)

// Each compaction of the top level writes all of the next level's tables again, so many flushes gather first. A search
// must look through them all, but contents are seldom searched for (places.go). journal/places.md has the measurements.
const (
	mostGatheredFlushes = 24
	// baseLevelFlushes is the size of that next level, with its values.
	baseLevelFlushes = 32
)

// gatheredFlushes is fewer for a small disk, which has small flushes, little to write again, and little room for old records.
func gatheredFlushes(flushSize int64) int {
	return int(min(max(flushSize>>20, 2), mostGatheredFlushes))
}

// writeBackPauseAt halves the pause for each so many flushes that are overdue for compaction. At a
// fixed pace they would pile up for as long as a burst lasts, and every read must look through them all.
func writeBackPauseAt(overdueFlushes int) time.Duration {
	const halveEvery = 12
	return writeBackPause >> (overdueFlushes / halveEvery)
}

// blockBytes is large, because each block costs a system call to read and a hand-off to write.
const blockBytes = 16 << 10

// pebbleOptions tunes Pebble for a database that is written all the time and
// read from end to end or by key. journal/storage.md has the measurements.
func pebbleOptions(opts Options, latch *failureLatch, pause func()) *pebble.Options {
	// Room for a flush's worth of records and their index, so that we choose when to flush.
	memTable := max(opts.FlushSize*3/2, 256<<10)
	o := &pebble.Options{
		FS:                 blobCheckingFS{failStopFS{opts.FS, latch, pause}},
		FormatMajorVersion: pebble.FormatValueSeparation,
		ReadOnly:           opts.readOnly,
		DisableWAL:         true,
		MemTableSize:       uint64(memTable),
		MaxOpenFiles:       500,

		// Pebble's own stalls never end if the disk fails, so database.save holds writers back instead.
		MemTableStopWritesThreshold: math.MaxInt32,
		L0StopWritesThreshold:       math.MaxInt32,

		L0CompactionThreshold: 2 * gatheredFlushes(opts.FlushSize), // Pebble halves it
		LBaseMaxBytes:         max(baseLevelFlushes*opts.FlushSize, 64<<20),

		BytesPerSync:           writeBackStep,
		TargetByteDeletionRate: 64 << 20,
		MaxManifestFileSize:    max(opts.FlushSize/4, 256<<10),

		Logger: pebbleLogger{opts.Logger, latch},
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) { latch.trip(classifyError(err)) },
			DataCorruption:  func(info pebble.DataCorruptionInfo) { latch.trip(damaged("%s: %w", info.Path, info.Details)) },
		},
	}
	o.Levels[0].FilterPolicy = bloom.FilterPolicy(10) // the other levels follow
	o.Levels[0].BlockSize = blockBytes
	o.TargetFileSizes[0] = max(2*opts.FlushSize, 16<<20) // a flush makes one table and one blob file, so that few are open
	// A blob file is as large as its table, and is freed only if there is room for a copy of its live values (relocate.go).
	o.TargetFileSizes[1] = max(opts.FlushSize, 128<<10)
	o.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	o.Experimental.FileCacheShards = 1
	o.Experimental.ReadSamplingMultiplier = -1
	if opts.tunePebble != nil {
		opts.tunePebble(o)
	}
	return o
}

// markFormat states the format of a database that is yet to be created. Pebble would begin
// at its oldest, and raise that eleven times, with four syncs for each.
func markFormat(dir folder, o *pebble.Options) error {
	marker, _, err := atomicfs.LocateMarker(o.FS, dir.path, "format-version")
	if err != nil {
		return err
	}
	return errors.Join(marker.Move(o.FormatMajorVersion.String()), marker.Close())
}

// classifyError interprets an error from Pebble, which does not mark every kind of
// corruption. If the system refused a call (no space, no descriptors, no
// permission) the data may be sound. All else, a missing file too, is damage.
func classifyError(err error) error {
	errno, refused := errors.AsType[syscall.Errno](err)
	if err == nil || errors.Is(err, ErrDamaged) || refused && errno != syscall.ENOENT {
		return err
	}
	return damaged("%w", err)
}

type pebbleLogger struct {
	log   *slog.Logger
	latch *failureLatch
}

func (pebbleLogger) Infof(string, ...any) {}

func (l pebbleLogger) Errorf(format string, args ...any) {
	if l.latch.err() == nil {
		l.log.Warn("storage engine", "problem", fmt.Sprintf(format, args...))
	}
}

// Fatalf returns, which is safe because Pebble can no longer touch the disk.
func (l pebbleLogger) Fatalf(format string, args ...any) { l.latch.trip(fmt.Errorf(format, args...)) }
