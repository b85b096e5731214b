package storage

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/bastion/internal/version"
)

// formatVersion is 3 in every directory whose label states a cell version. It is that version
// which says what the directory may hold, and which rises with a change to it: see
// docs/versions.md. Programs that know of no cell version refuse format 3, and we refuse theirs.
const formatVersion = 3

const (
	identityName  = "BASTION"
	lockName      = "LOCK"
	logName       = "raft-log"
	liveStoreName = "STORE"
	storePrefix   = "store-"
)

// Identity says whose data a directory holds.
type Identity struct {
	Cell    string `json:"cell"`
	Replica string `json:"replica"`
}

type identityLabel struct {
	Format  int    `json:"format"`
	Version uint32 `json:"cell_version"`
	Identity
	Owner Owner `json:"owner,omitzero"`
}

// An Owner holds the ids of a cell and of one of its members, which unlike their names are never used again.
type Owner struct {
	Cell   uint64 `json:"cell"`
	Member uint64 `json:"member"`
}

// Options adjust a Dir and what is opened in it. The zero value suits production.
type Options struct {
	// FS is the disk; nil means the operating system's.
	FS vfs.FS
	// Logger hears of trouble in the background; nil discards it.
	Logger *slog.Logger
	// SegmentSize is the size at which the Log moves on to another file.
	SegmentSize int64
	// FlushSize is how many saved bytes make the Store flush without being asked.
	FlushSize int64
	// PlacedFrom is the first key of the records that ReadPlaced can read. If it is empty, none can be.
	PlacedFrom string
	// InlineMaintenance makes Log.Sync itself prepare and remove segments, so that
	// the Log starts no goroutine and a test meets its disk in a fixed order.
	// That gains repeatable tests, and no speed that was measured. It is off because commits would
	// then wait for that work. Turn it on only in tests. journal/storage.md says why that work is done beside the log.
	InlineMaintenance bool

	isRealDisk   bool   // FS was the operating system's own, so its descriptors may be read directly
	readOnly     bool   // for a Salvage
	mayBeDamaged bool   // see OpenDamagedSalvage
	mends        bool   // see mend.go
	logBase      uint64 // see OpenStore
	fullDisk     *fullDisk

	tunePebble func(*pebble.Options) // lets a test give a small store the shape of a large one
}

func (o Options) withDefaults() Options {
	if o.FS == nil {
		o.FS = vfs.Default
	}
	if o.Logger == nil {
		o.Logger = slog.New(slog.DiscardHandler)
	}
	return o
}

// A Dir is a replica's data directory, locked against other processes.
// It is not safe for concurrent use.
type Dir struct {
	root  folder
	id    Identity
	opts  Options
	lock  io.Closer
	empty bool
	// unusable is why the Log and Store cannot be opened, if they cannot.
	unusable error
	wasFull  bool        // RemoveLeftovers has been needed
	lockFile os.FileInfo // nil unless it is on a real disk
	syncs    syncTimes

	relabelling sync.Mutex
	version     uint32 // the cell version that the label states
	owner       Owner
}

var errUnformatted = errors.New("data directory is empty: format it first")

// OpenDir locks the directory at path, creating it if need be. It fails with
// ErrInUse, ErrForeign, ErrOlderFormat, ErrNewerFormat or version.ErrUnsupported. A damaged
// directory does open, so that it can be quarantined: OpenLog and OpenStore report the damage.
func OpenDir(path string, id Identity, opts Options) (*Dir, error) {
	opts = opts.withDefaults()
	isReal := opts.FS == vfs.Default
	opts.isRealDisk = isReal
	opts.fullDisk = &fullDisk{}
	opts.FS = withGradualRemoval(opts.FS, opts.fullDisk)
	d := &Dir{root: folder{retryingFS{opts.FS, opts.fullDisk, always}, path}, id: id}
	if err := d.root.create(); err != nil {
		return nil, fmt.Errorf("create data directory: %w", err)
	}
	d.opts = opts.fitDisk(path)
	// Look before locking too, to leave no lock file in a stranger's directory.
	if err := d.inspect(); err != nil {
		return nil, err
	}
	var err error
	if d.lock, err = opts.FS.Lock(d.root.join(lockName)); err != nil {
		if _, cannotCreate := errors.AsType[*os.PathError](err); cannotCreate {
			return nil, fmt.Errorf("lock data directory: %w", err)
		}
		return nil, fmt.Errorf("%w: stop the process that has %s open, or choose another directory", ErrInUse, path)
	}
	d.lockFile, _ = os.Stat(d.root.join(lockName))
	checkBlocks := func() error {
		if !isReal {
			return nil
		}
		return checkAllocation(path, opts.Logger)
	}
	// A process that was killed may have left renames that are visible but not durable.
	if err := inOrder(checkBlocks, d.inspect, d.root.settleNames, d.root.finishRenewals); err != nil {
		return nil, errors.Join(err, d.lock.Close())
	}
	return d, nil
}

// inspect finds whether the directory is ours, empty or damaged, and fails if it is none of these.
func (d *Dir) inspect() error {
	names, err := d.root.fs.List(d.root.path)
	if err != nil {
		return fmt.Errorf("read data directory %s: %w", d.root.path, err)
	}
	var label identityLabel
	err = d.root.readLabel(identityName, &label)
	if err == nil {
		d.empty, d.unusable, d.version = false, nil, label.Version
		d.owner = label.Owner
		if label.Version == 1 && formatOfLog(d.root) == earlyFrames {
			return fmt.Errorf("%s was %w, from before cells had ids, and has not been changed: "+
				"stop every replica, run 'bastion backup --data DIR FILE' on each, and restore the backup with the highest term and index", d.root.path, ErrOlderFormat)
		}
		return d.checkIdentity(label)
	} else if !errors.Is(err, ErrDamaged) {
		return err
	}
	if i := slices.IndexFunc(names, isForeign); i >= 0 {
		return fmt.Errorf("%w: %s holds %q and is not Bastion's; choose an empty directory", ErrForeign, d.root.path, names[i])
	}
	// A draft identity marks all else as the leavings of an interrupted Format or Quarantine.
	interrupted := slices.Contains(names, identityName+tempSuffix) && !slices.Contains(names, identityName)
	d.empty, d.unusable = false, err
	if interrupted || !slices.ContainsFunc(names, isReplicaData) {
		d.empty, d.unusable = true, errUnformatted
	}
	return nil
}

func (d *Dir) checkIdentity(label identityLabel) error {
	switch {
	case label.Format > formatVersion:
		return fmt.Errorf("%s was %w (format %d; this one reads %d): upgrade this program",
			d.root.path, ErrNewerFormat, label.Format, formatVersion)
	case label.Format < formatVersion || label.Version == 0:
		return fmt.Errorf("%s was %w, and has not been changed: "+
			"run the cell with the program that wrote it, take a backup, and restore that with this program", d.root.path, ErrOlderFormat)
	case !version.Cell.Has(label.Version): // mutant:V2-checkIdentity
		return fmt.Errorf("%s has not been changed: %w", d.root.path, version.CheckCell(label.Version))
	case label.Cell != d.id.Cell:
		return fmt.Errorf("%w: %s belongs to cell %q, not %q; correct the cell's name or choose another directory",
			ErrForeign, d.root.path, label.Cell, d.id.Cell)
	case label.Replica != d.id.Replica:
		return fmt.Errorf("%w: %s belongs to replica %q, not %q; correct the replica's name or choose another directory",
			ErrForeign, d.root.path, label.Replica, d.id.Replica)
	}
	return nil
}

// isReplicaData reports whether name is part of a replica's data, its marks included.
func isReplicaData(name string) bool {
	_, isStore := parseStoreName(withoutRenewal(name))
	label := strings.TrimSuffix(name, tempSuffix)
	return isStore || isKept(name) || name == identityName || withoutRenewal(name) == logName || label == liveStoreName || label == marksName
}

// isForeign reports whether name shows that some other program uses the directory.
func isForeign(name string) bool {
	harmless := []string{
		identityName + tempSuffix, lockName, probeName, disputeName, formerName, heardName, heardName + tempSuffix,
		foundingName, markName, markName + tempSuffix, quarantineName, HistoryName, "lost+found",
	}
	return !isReplicaData(name) && !slices.Contains(harmless, name)
}

// Empty reports whether the directory has yet to be formatted.
func (d *Dir) Empty() bool { return d.empty }

// Format gives an empty directory its identity, an empty Log and an empty Store.
// After a crash the directory has all three or is still empty. What an interrupted
// Quarantine has left in it is set aside, not deleted.
func (d *Dir) Format() error {
	if !d.empty {
		return fmt.Errorf("%s already holds a replica's data; choose an empty directory", d.root.path)
	}
	err := inOrder(
		d.writeTempIdentity,
		d.discardUnfinishedFormat,
		d.moveToQuarantine,
		func() error { return createLog(d.root.sub(logName)) },
		func() error { return createStore(d.root, d.opts) },
		func() error { return d.root.commitLabel(identityName) },
	)
	if err != nil {
		return fmt.Errorf("format %s: %w", d.root.path, err)
	}
	d.empty, d.unusable = false, nil
	return nil
}

// writeTempIdentity is for a new directory, which may be about to join a cell of any supported version.
func (d *Dir) writeTempIdentity() error {
	d.version = version.Cell.Oldest
	d.owner = Owner{}
	return d.writeTempIdentityAt(d.version, d.owner)
}

func (d *Dir) writeTempIdentityAt(cellVersion uint32, owner Owner) error {
	if err := d.root.writeTempLabel(identityName, identityLabel{formatVersion, cellVersion, d.id, owner}); err != nil {
		return err
	}
	return d.root.sync()
}

// Close unlocks the directory. Close the Log and Store first.
func (d *Dir) Close() error { return d.lock.Close() }

// inOrder runs steps until one fails.
func inOrder(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}
