package admin

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/replica"
	"github.com/tallowmere/bastion/internal/state"
	"github.com/tallowmere/bastion/internal/storage"
	"github.com/tallowmere/bastion/internal/wire"
)

// A backup file is a line that names the cell, and then a snapshot of its store.
const headerFormat = "bastion backup 1 of %q %08x\n"

func header(cell string) string {
	return fmt.Sprintf(headerFormat, cell, crc32.ChecksumIEEE([]byte(cell)))
}

// A Summary says what a backup holds.
type Summary struct {
	Cell        string `json:"cell"`
	Incarnation uint64 `json:"incarnation"`
	Revision    uint64 `json:"revision"`
	Nodes       int    `json:"nodes"`
	Bytes       int    `json:"bytes"`
}

// Backup writes a file that holds every change acknowledged before the call.
// The file appears whole and verified, or not at all. Only the wait for the
// first byte is bounded by start; the rest ends with ctx or a stalled stream.
func (c Cell) Backup(ctx, start context.Context, file string) (Summary, error) {
	var source net.Conn
	var cell string
	err := c.retry(start, func(status bastion.Status) error {
		at, err := c.ask(start, status, status.Master, &pb.AdminRequest{Locate: true})
		if err == nil {
			cell = status.Cell
			source, _, err = c.open(start, status, backupSource(status), &pb.AdminRequest{Backup: at.Index})
		}
		return err
	})
	if err != nil {
		return Summary{}, err
	}
	defer source.Close()
	defer context.AfterFunc(ctx, func() { _ = source.Close() })()
	return save(file, cell, wire.Impatient(source), c.Progress)
}

// backupSource prefers a follower: the master's outgoing bytes are scarce.
func backupSource(status bastion.Status) string {
	var followers []string
	for _, r := range status.Replicas {
		if r.State == "follower" {
			followers = append(followers, r.Name)
		}
	}
	if len(followers) == 0 {
		return status.Master
	}
	return followers[rand.N(len(followers))]
}

func save(file, cell string, snapshot io.Reader, progress Progress) (Summary, error) {
	f, err := os.CreateTemp(filepath.Dir(file), filepath.Base(file)+".*.partial")
	if err != nil {
		return Summary{}, err
	}
	defer os.Remove(f.Name())
	_, err = io.WriteString(f, header(cell))
	if err == nil {
		_, err = io.Copy(f, progress.count("receiving", snapshot, 0))
	}
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return Summary{}, err
	}
	summary, err := Verify(f.Name(), progress)
	if err != nil {
		return Summary{}, fmt.Errorf("the backup did not arrive whole; try again: %w", err)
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

// Verify reads a backup as a restore would.
func Verify(file string, progress Progress) (Summary, error) {
	summary, _, err := load(file, progress)
	return summary, err
}

// Restore founds one replica of a new cell from a backup. Every founder must be
// given the same file and incarnation.
func Restore(file string, incarnation uint64, cfg replica.Config, progress Progress) (Summary, error) {
	summary, st, err := load(file, progress)
	if err != nil {
		return summary, err
	}
	if cfg.Cell == summary.Cell {
		return summary, fmt.Errorf("give the new cell a name other than %q, so that no replica of the old one can join it", cfg.Cell)
	}
	if err := st.Reincarnate(incarnation); err != nil {
		return summary, err
	}
	progress.say("writing %d nodes to %s", summary.Nodes, cfg.Dir)
	return summary, replica.FoundWith(cfg, func(add func(state.Record) error) error {
		for r := range st.TakeChanges().Records() {
			if err := add(r); err != nil {
				return err
			}
		}
		// Contents were only checked the first time, and need never all be in memory.
		_, err := read(file, "writing", progress, func(key, value []byte) error {
			if !st.NeedsContents(key) {
				return nil
			}
			return add(state.Record{Key: bytes.Clone(key), Value: bytes.Clone(value)})
		})
		return err
	})
}

func load(file string, progress Progress) (Summary, *state.State, error) {
	st := state.New()
	cell, err := read(file, "verifying", progress, st.Restore)
	if err != nil {
		return Summary{}, nil, err
	}
	if err := st.Restored(); err != nil {
		return Summary{}, nil, fmt.Errorf("%s: %w: %w", file, storage.ErrBadSnapshot, err)
	}
	size := st.Size()
	return Summary{Cell: cell, Revision: st.Revision(), Incarnation: state.Incarnation(st.Revision()), Nodes: size.Nodes, Bytes: size.Bytes}, st, nil
}

// read visits the records of a backup, and returns the name of its cell.
func read(file, doing string, progress Progress, visit func(key, value []byte) error) (cell string, err error) {
	f, err := os.Open(file)
	if err != nil {
		return "", err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return "", err
	}
	in := bufio.NewReaderSize(progress.count(doing, f, info.Size()), 1<<20)
	line, _ := in.ReadSlice('\n')
	if _, err := fmt.Sscanf(string(line), headerFormat, &cell, new(uint32)); err != nil || string(line) != header(cell) {
		return "", fmt.Errorf("%s: %w: it does not begin as a Bastion backup does", file, storage.ErrBadSnapshot)
	}
	if _, err := storage.ReadSnapshot(in, visit); err != nil {
		return "", fmt.Errorf("%s: %w", file, err)
	}
	if _, err := in.ReadByte(); !errors.Is(err, io.EOF) {
		return "", fmt.Errorf("%s: %w: it goes on after its end", file, storage.ErrBadSnapshot)
	}
	return cell, nil
}
