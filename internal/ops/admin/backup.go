package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pagecache"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/storage"
)

// A backup file is a line that names the cell, and then a snapshot of its store.
const headerFormat = "bastion backup 1 of %q %08x\n"

func header(cell string) string {
	return fmt.Sprintf(headerFormat, cell, crc32.ChecksumIEEE([]byte(cell)))
}

// Standard is the file name that means standard output for a backup that is
// written, and standard input for one that is read.
const Standard = "-"

// A Summary says what a backup holds.
type Summary struct {
	Cell        string `json:"cell"`
	Incarnation uint64 `json:"incarnation"`
	Revision    uint64 `json:"revision"`
	Nodes       int    `json:"nodes"`
	Bytes       int    `json:"bytes"`
	// Room is how many bytes a disk must have free for a restored replica to have room for new locks.
	Room int64 `json:"room"`
	// LeftOut lists the files that BackupSoundFiles or SalvageSoundFiles could not save.
	LeftOut []LostFile `json:"left_out,omitempty"`

	position string // in the log, as it was marshalled
}

// Lineage returns the ids of the cells that the backup's was restored from, and then its own. It may be empty.
func (s Summary) Lineage() []uint64 { return consensus.Lineage([]byte(s.position)) }

// Backup writes a file that holds every change acknowledged before the call.
// The file appears whole and verified, or not at all, unless it is Standard. Only the wait for the
// first byte is bounded by start; the rest ends with ctx or a stalled stream.
func (c Cell) Backup(ctx, start context.Context, file string) (Summary, error) {
	return c.backup(ctx, start, file, save)
}

// BackupSoundFiles is Backup, but leaves out the files that are unread, and lists them.
func (c Cell) BackupSoundFiles(ctx, start context.Context, file string) (Summary, error) {
	return c.backup(ctx, start, file, func(file, cell string, snapshot io.Reader, progress Progress) (Summary, error) {
		return saveSoundFiles(ctx, file, cell, snapshot, progress)
	})
}

type saveFunc func(file, cell string, snapshot io.Reader, progress Progress) (Summary, error)

func (c Cell) backup(ctx, start context.Context, file string, save saveFunc) (Summary, error) {
	start, cancel := context.WithCancel(start)
	defer cancel()
	defer context.AfterFunc(ctx, cancel)()
	var source call
	var cell bastion.Status
	var from string
	var begun *pb.AdminReply
	tried := map[string]bool{}
	err := c.retry(start, func(status bastion.Status) error {
		master, at, err := c.open(start, status, status.Master, &pb.AdminRequest{Locate: true})
		if err == nil {
			_ = master.Close()
			from = status.Master
			if !master.isDetour { // or else the followers are likely to be out of reach
				from = c.backupSource(start, status, tried)
			}
			cell = status
			tried[from] = true
			source, begun, err = c.open(start, status, from, &pb.AdminRequest{Backup: at.Index})
		}
		return err
	})
	if err != nil {
		return Summary{}, err
	}
	defer source.Close()
	defer context.AfterFunc(ctx, func() { _ = source.Close() })()
	summary, err := receive(save, file, cell.Cell, wire.WithIdleTimeout(source.Conn), c.Progress)
	if err == nil {
		c.reportSaved(ctx, cell, from)
	} else if errors.Is(err, bastion.ErrUnavailable) {
		err = cmp.Or(c.askWhyCutShort(ctx, cell, from, begun.BackupId), err)
	}
	return summary, err
}

// askWhyCutShort returns a replica's own reason for ending a backup, or nil if it gives none.
func (c Cell) askWhyCutShort(ctx context.Context, status bastion.Status, replica string, backupID uint64) error {
	if backupID == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, wire.CallTimeout)
	defer cancel()
	nc, reply, err := c.open(ctx, status, replica, &pb.AdminRequest{BackupFailed: backupID})
	if err != nil {
		return nil //nolint:nilerr // the stream's own error then stands
	}
	_ = nc.Close()
	if reply.Cause == "" {
		return nil
	}
	return pb.Errorf(pb.Code_UNAVAILABLE, "the backup is not whole, because replica %s cut it short: %s", replica, reply.Cause)
}

// reportSaved has a replica count its backup. A failure takes nothing from the backup, and at worst raises an alert.
func (c Cell) reportSaved(ctx context.Context, status bastion.Status, replica string) {
	ctx, cancel := context.WithTimeout(ctx, wire.CallTimeout)
	defer cancel()
	if nc, _, err := c.open(ctx, status, replica, &pb.AdminRequest{BackupSaved: true}); err == nil {
		_ = nc.Close()
	}
}

// receive is save for a snapshot that a replica sends. If that fails or ends early, the cell is at fault, and not the caller's input.
func receive(save saveFunc, file, cell string, source io.Reader, progress Progress) (Summary, error) {
	stream := &watchedReader{Reader: source}
	summary, err := save(file, cell, progress.count("receiving", stream, 0), progress)
	if err != nil && (stream.failed || errors.Is(err, storage.ErrBadSnapshot)) {
		return Summary{}, fmt.Errorf("%w: %w", bastion.ErrUnavailable, err)
	}
	return summary, err
}

// A watchedReader notes whether a read has failed.
type watchedReader struct {
	io.Reader
	failed bool
}

func (r *watchedReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	r.failed = r.failed || err != nil && !errors.Is(err, io.EOF)
	return n, err
}

// backupSource prefers a follower: the master's outgoing bytes are scarce. A follower may be behind
// or in doubt, so once all that answer have been tried it is the master's turn, and then they are tried afresh.
func (c Cell) backupSource(ctx context.Context, status bastion.Status, tried map[string]bool) string {
	ctx, cancel := context.WithTimeout(ctx, followersTurn)
	defer cancel()
	answered := make(chan string, len(status.Replicas))
	var calls sync.WaitGroup
	for _, r := range status.Replicas {
		if r.State != "follower" || tried[r.Name] {
			continue
		}
		calls.Go(func() {
			if found := c.reach(ctx, status, r); found.err == nil {
				_ = found.Close()
				answered <- r.Name
				cancel()
			}
		})
	}
	calls.Wait()
	if len(answered) == 0 {
		clear(tried)
		return status.Master
	}
	return <-answered
}

// followersTurn is how long a backup waits for any follower to answer a greeting.
const followersTurn = 5 * headStart

// save writes a backup of a snapshot, and verifies it.
func save(file, cell string, snapshot io.Reader, progress Progress) (Summary, error) {
	backup := io.MultiReader(strings.NewReader(header(cell)), snapshot)
	if file == Standard {
		summary, _, err := load(io.TeeReader(backup, os.Stdout))
		if err != nil {
			return Summary{}, fmt.Errorf("what was written is not a whole backup; discard it and try again: %w", err)
		}
		return summary, nil
	}
	// Renaming would replace a device, a pipe or a link, and not write to it.
	if info, err := os.Lstat(file); err == nil && !info.Mode().IsRegular() {
		return Summary{}, fmt.Errorf("%s is not an ordinary file; name one, or give %s for standard output", file, Standard)
	}
	return saveFile(file, backup, progress)
}

func saveFile(file string, backup io.Reader, progress Progress) (Summary, error) {
	f, err := os.CreateTemp(filepath.Dir(file), filepath.Base(file)+".*.partial")
	if err != nil {
		return Summary{}, err
	}
	defer os.Remove(f.Name())
	summary, _, err := load(io.TeeReader(backup, pagecache.NewSteadyWriter(f)))
	if err != nil {
		return Summary{}, errors.Join(fmt.Errorf("the backup was not saved whole; try again: %w", err), f.Close())
	}
	if err := errors.Join(f.Sync(), readBack(f, progress), f.Close()); err != nil {
		return Summary{}, err
	}
	if err := os.Rename(f.Name(), file); err != nil {
		return Summary{}, err
	}
	dir, err := os.Open(filepath.Dir(file))
	if err != nil {
		return Summary{}, err
	}
	return summary, errors.Join(dir.Sync(), dir.Close())
}

// readBack checks a synced file's checksums, as the disk has it. Its records were checked as they arrived.
func readBack(f *os.File, progress Progress) error {
	if _, err := pagecache.Evict(f.Fd()); err != nil {
		return err
	}
	size := sizeOf(f)
	_, err := read(progress.count("verifying", io.NewSectionReader(f, 0, size), size), nil)
	return err
}
