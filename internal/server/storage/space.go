package storage

// A replica's capacity is what its Log and Store take, plus what is free on their disk, or is the history's, which gives way.
// Whatever else is there, quarantined data included, makes it smaller. It is shared out so:
//
//	1/2   the Store, with the old values that it has yet to remove
//	1/3   a second copy of the live records: a rewrite of the Store, or a staged snapshot
//	1/6   the Log
//
// So the live records must stay under a third. The cell's cap sees to that.

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Space is one measurement of a data directory's disk, in bytes.
type Space struct{ Capacity, Free int64 }

// FileBytes is what the cell's files may take. It leaves room under a third for their reserve, and for sessions and locks.
func (s Space) FileBytes() int64 { return s.Capacity / 4 }

// CapacityFor returns the least capacity that has so many FileBytes.
func CapacityFor(fileBytes int64) int64 { return 4 * fileBytes }

// LogBytes is what the Log may take.
func (s Space) LogBytes() int64 { return s.Capacity / 6 }

// storeBytes is what the Store may take, apart from the files that it is still writing.
func (s Space) storeBytes() int64 { return s.Capacity / 2 }

// reclaimAbove is the size from which the Store removes old values. Saves can go on meanwhile, up to storeBytes.
func (s Space) reclaimAbove() int64 { return s.Capacity / 8 * 3 }

// slack is the least that is worth a Reclaim's work.
func (s Space) slack() int64 { return s.Capacity / 32 }

// reserve is the free room that a Store which is over its share does not give to old values. The Log
// may need some, and the Store needs the rest to remove them.
func (s Space) reserve() int64 { return s.Capacity / 4 }

// isRunningOut reports whether the reserve is in use, and so many bytes of saves may have left old values that are worth removing.
func (s Space) isRunningOut(saved int64) bool { return s.Free < s.reserve() && saved > s.slack() }

// unlimited stands for a disk whose size cannot be known.
const unlimited = math.MaxInt64 / 4

// diskBlock is the unit in which file systems usually give room. The rest of a file's last block is not free, so it counts as ours.
const diskBlock = 4 << 10

// A SpaceMeter measures a data directory's disk. It may be used beside the Dir, by one goroutine at a time.
type SpaceMeter struct {
	root folder
	// recent holds the last few capacities, of which the largest counts. A file that has
	// just been removed is for a moment neither ours nor free, and the cap must not follow that.
	recent [20]int64
	count  int
}

// NewSpaceMeter returns a SpaceMeter for the directory.
func (d *Dir) NewSpaceMeter() *SpaceMeter { return &SpaceMeter{root: d.root} }

// Measure looks at the size of every file in the Log and the Store.
func (m *SpaceMeter) Measure() (Space, error) {
	own, err := m.root.roundedSize(diskBlock, func(name string) bool { return isReplicaData(name) && !isKept(name) || name == HistoryName })
	if err != nil {
		return Space{}, err
	}
	space, err := measureDisk(m.root, own)
	if err != nil {
		return Space{}, err
	}
	m.recent[m.count%len(m.recent)] = space.Capacity
	m.count++
	return Space{Capacity: slices.Max(m.recent[:]), Free: space.Free}, nil
}

// measureDisk measures a folder's disk, on which a replica already has so many bytes.
func measureDisk(f folder, own int64) (Space, error) {
	usage, err := f.fs.GetDiskUsage(f.path)
	if errors.Is(err, vfs.ErrUnsupported) || err == nil && usage.TotalBytes == 0 {
		return Space{unlimited, unlimited}, nil
	} else if err != nil {
		return Space{}, err
	}
	free := int64(min(usage.AvailBytes, unlimited))
	return Space{Capacity: min(own+free, int64(min(usage.TotalBytes, unlimited))), Free: free}, nil
}

// MeasureNewDir returns the capacity that a replica would have in a directory, which need not exist yet.
func MeasureNewDir(path string, opts Options) (capacity int64, err error) {
	if path, err = filepath.Abs(path); err != nil {
		return 0, err
	}
	fs := opts.withDefaults().FS
	if _, err := fs.Stat(path); err == nil { // a founding that was cut short has left files, which will go
		space, err := (&SpaceMeter{root: folder{fs, path}}).Measure()
		return space.Capacity, err
	}
	for {
		path = filepath.Dir(path)
		space, err := measureDisk(folder{fs, path}, 0)
		if !errors.Is(err, os.ErrNotExist) || path == filepath.Dir(path) {
			return space.Capacity, err
		}
	}
}

// fitDisk sets the sizes that were left at zero. Disks of under 4 GiB get smaller ones.
func (o Options) fitDisk(path string) Options {
	const least, most = 128 << 10, 16 << 20
	unit := int64(most)
	if usage, err := o.FS.GetDiskUsage(path); err == nil && usage.TotalBytes > 0 {
		unit = int64(min(max(usage.TotalBytes/256, least), most))
	}
	if o.SegmentSize == 0 {
		o.SegmentSize = unit
	}
	if o.FlushSize == 0 {
		o.FlushSize = 2 * unit
	}
	return o
}
