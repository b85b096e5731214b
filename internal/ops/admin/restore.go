package admin

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/tallowmere/bastion/internal/address"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pagecache"
	"github.com/tallowmere/bastion/internal/server/loader"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/server/storage"
	"github.com/tallowmere/bastion/internal/version"
)

// Verify reads a backup as a restore would.
func Verify(file string, progress Progress) (Summary, error) {
	f, err := openBackup(file)
	if err != nil {
		return Summary{}, err
	}
	defer f.Close()
	_, _ = pagecache.Evict(f.Fd()) // so that it is the disk's copy that is verified; a pipe has no other
	summary, _, err := load(progress.count("verifying", f, sizeOf(f)))
	if err != nil {
		return Summary{}, fmt.Errorf("%s: %w", file, err)
	}
	return summary, nil
}

// Restore founds one replica of a new cell from a backup. Every founder must be
// given the same file and incarnation.
func Restore(file string, how Restoration, cfg replica.Config, progress Progress) (Summary, error) {
	capacity, err := storage.MeasureNewDir(cfg.Dir, storage.Options{}) // before a copy of a piped backup takes some, for a while
	if err != nil {
		return Summary{}, fmt.Errorf("cannot measure the disk of %s: %w", cfg.Dir, err)
	}
	return restore(file, how, cfg, capacity, progress)
}

func restore(file string, how Restoration, cfg replica.Config, capacity int64, progress Progress) (Summary, error) {
	f, err := openRereadable(file, progress)
	if err != nil {
		return Summary{}, err
	}
	defer f.Close()
	// The first reading checks it all, so that a bad backup leaves nothing on the disk.
	size := sizeOf(f)
	summary, st, err := load(progress.count("verifying", io.NewSectionReader(f, 0, size), size))
	if err != nil {
		return summary, fmt.Errorf("%s: %w", file, err)
	}
	if cfg.Cell == summary.Cell {
		return summary, fmt.Errorf("give the new cell a name other than %q, so that no replica of the old one can join it", cfg.Cell)
	}
	st.BeginAtLeastAt(version.Cell.Newest) // first, for the version decides where an incarnation's revisions start // mutant:R2-restore
	if err := st.Reincarnate(how.Incarnation); err != nil {
		return summary, err
	}
	earlier, err := neighbours(cfg, summary.Cell, storage.Options{})
	if err != nil {
		return summary, err
	}
	if err := checkNeighbours(earlier, how.Incarnation, storage.Options{}); err != nil {
		return summary, err
	}
	if capacity < summary.Room && !how.OverCap {
		return summary, tooLittleRoom(cfg.Dir, capacity, summary.Room)
	}
	if how.Replace {
		if err := checkStopped(summary, cfg, how); err != nil { // mutant:R1-stopped
			return summary, err
		}
		cfg.Ancestors = address.WithIncarnation(summary.Lineage(), how.Incarnation)
		if cfg.FormerAddrs, err = formerAddrs(summary, earlier, storage.Options{}); err != nil {
			return summary, err
		}
	}
	progress.report("writing %d nodes to %s", summary.Nodes, cfg.Dir)
	return summary, found(cfg, st, progress.count("writing", io.NewSectionReader(f, 0, size), size))
}

func tooLittleRoom(dir string, capacity, needed int64) error {
	return fmt.Errorf(`the disk of %s has %s free, and these files need %s, or the cell would start too far over its cap to make a file, a lock or an election. Nothing has been changed. Do one of these:
  - move the old cell's data, or whatever else is there, to another disk;
  - give --data on a larger disk;
  - add --over-cap to restore now, and make room afterwards: the cap follows within seconds`,
		dir, state.MiB(int(capacity)), state.MiB(int(needed)))
}

// found writes a state to cfg.Dir, with the contents from its backup.
func found(cfg replica.Config, st *state.State, backup io.Reader) error {
	return replica.FoundWith(cfg, st.Version(), func(add func(state.Record) error) error {
		for r := range st.TakeChanges().Records() {
			if err := add(r); err != nil {
				return err
			}
		}
		// Contents were only checked the first time, and need never all be in memory.
		_, err := read(backup, func(key, value []byte) error {
			if !st.Contents.HasRecord(key) {
				return nil
			}
			return add(state.Record{Key: bytes.Clone(key), Value: bytes.Clone(value)})
		})
		return errors.Join(err, st.Damage())
	})
}

func openBackup(file string) (*os.File, error) {
	if file == Standard {
		return os.Stdin, nil
	}
	return os.Open(file)
}

// openRereadable opens a backup that is to be read twice. If it comes from standard
// input or a pipe, it is first copied to a temporary file that has no name.
func openRereadable(file string, progress Progress) (*os.File, error) {
	f, err := openBackup(file)
	if err != nil || file != Standard && sizeOf(f) > 0 {
		return f, err
	}
	defer f.Close()
	spool, err := os.CreateTemp("", "bastion-restore-*")
	if err != nil {
		return nil, fmt.Errorf("%w; set TMPDIR to a directory with room for the backup", err)
	}
	if err = os.Remove(spool.Name()); err == nil {
		_, err = io.Copy(spool, progress.count("receiving", f, 0))
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("copy the backup to %s, which TMPDIR chooses: %w", os.TempDir(), err), spool.Close())
	}
	return spool, nil
}

// sizeOf returns the size of an ordinary file, and otherwise 0.
func sizeOf(f *os.File) int64 {
	if info, err := f.Stat(); err == nil && info.Mode().IsRegular() {
		return info.Size()
	}
	return 0
}

func load(backup io.Reader) (Summary, *state.State, error) {
	st := state.New()
	stream := loader.NewStream(st)
	from, err := read(backup, stream.Add)
	if err := cmp.Or(stream.Finish(), err); err != nil {
		return Summary{}, nil, err
	}
	if err := st.Restored(); err != nil {
		return Summary{}, nil, fmt.Errorf("%w: %w", storage.ErrBadSnapshot, err)
	}
	if err := refuseUnread(st); err != nil {
		return Summary{}, nil, err
	}
	size := st.Size()
	return Summary{
		Cell: from.cell, position: string(from.position), Revision: st.Revision(), Incarnation: st.Incarnation(),
		Nodes: size.Nodes, Bytes: size.Bytes, Room: storage.CapacityFor(int64(st.LeastDiskCap())),
	}, st, nil
}

// An origin is where a backup was taken.
type origin struct {
	cell     string
	position []byte // in the log; its encoding may be that of another release
}

// read visits the records of a backup.
func read(backup io.Reader, visit func(key, value []byte) error) (from origin, err error) {
	in := bufio.NewReaderSize(backup, 1<<20)
	line, err := in.ReadSlice('\n')
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, bufio.ErrBufferFull) {
		return origin{}, err
	}
	if _, err := fmt.Sscanf(string(line), headerFormat, &from.cell, new(uint32)); err != nil || string(line) != header(from.cell) {
		return origin{}, fmt.Errorf("%w: it does not begin as a Bastion backup does", storage.ErrBadSnapshot)
	}
	at, err := storage.ReadSnapshot(in, visit)
	if err != nil {
		return origin{}, err
	}
	if _, err := in.ReadByte(); err == nil {
		return origin{}, fmt.Errorf("%w: it goes on after its end", storage.ErrBadSnapshot)
	} else if !errors.Is(err, io.EOF) {
		return origin{}, err
	}
	from.position = at.Data
	return from, nil
}
