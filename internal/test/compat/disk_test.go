package compat

import (
	"archive/zip"
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/cryptotest"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/core/node"
	"github.com/tallowmere/bastion/internal/ops/admin"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/server/storage"
	"github.com/tallowmere/bastion/internal/test/testcell"
	"github.com/tallowmere/bastion/internal/version"
)

// files are in every recorded directory and backup.
var files = map[string]string{"/small": "hello", "/dir/large": strings.Repeat("x", 3000), "/acl/team": "alice"}

// singleReplica returns the configuration of a cell of one replica, with an empty directory.
func singleReplica(t *testing.T, cell string) replica.Config {
	return replica.Config{
		Cell: cell, Name: "r1", Members: []replica.Member{{Name: "r1", Addr: testcell.PortsFor(t).Addr(0)}},
		Dir: t.TempDir(), Logger: slog.New(slog.DiscardHandler),
	}
}

// whileServing runs a replica, and a client of it, for the length of a function.
func whileServing(t *testing.T, cfg replica.Config, use func(context.Context, *bastion.Client)) {
	r, err := replica.Start(cfg)
	if err != nil {
		t.Fatalf("%v\n%s", err, incompatibilityAdvice)
	}
	defer func() { check(t, r.Close()) }()
	ctx, cancel := context.WithTimeout(t.Context(), testcell.Timeout)
	defer cancel()
	c, err := bastion.Dial(ctx, r.Addr())
	if err != nil {
		t.Fatalf("%v; the replica says: %v\n%s", err, r.Ready(), incompatibilityAdvice)
	}
	defer c.Close()
	use(ctx, c)
}

func wantFiles(t *testing.T, cfg replica.Config) {
	whileServing(t, cfg, func(ctx context.Context, c *bastion.Client) {
		for path, want := range files {
			if f, err := c.Fetch(ctx, path); err != nil || f.Data != want {
				t.Errorf("%s holds %.20q, %v\n%s", path, f.Data, err, incompatibilityAdvice)
			}
		}
	})
}

// generateCell returns the zipped directory, and a backup, of a new cell that holds the files.
func generateCell(t *testing.T) (directory, backup []byte) {
	cfg, file := singleReplica(t, "recorded"), filepath.Join(t.TempDir(), "backup")
	check(t, replica.Found(cfg))
	whileServing(t, cfg, func(ctx context.Context, c *bastion.Client) {
		for path, contents := range files {
			_, err := c.Write(ctx, path, []byte(contents), bastion.Parents())
			check(t, err)
		}
		_, err := c.Acquire(ctx, "/small")
		check(t, err)
		_, err = admin.Cell{Addrs: cfg.ListenAddr()}.Backup(ctx, ctx, file)
		check(t, err)
	})
	var packed bytes.Buffer
	w := zip.NewWriter(&packed)
	check(t, errors.Join(w.AddFS(os.DirFS(cfg.Dir)), w.Close()))
	backup, err := os.ReadFile(file)
	check(t, err)
	return packed.Bytes(), backup
}

func TestRecordedDirectoryStarts(t *testing.T) {
	eachCellVersion(t, func(t *testing.T, v uint32) {
		archive, err := zip.OpenReader(cellFixture(t, v, "directory.zip", func() []byte {
			directory, _ := generateCell(t)
			return directory
		}))
		check(t, err)
		defer archive.Close()
		cfg := singleReplica(t, "recorded")
		check(t, os.CopyFS(cfg.Dir, archive))
		if v < node.HistoryVersion { // its log has no date
			r, err := replica.Start(cfg)
			check(t, err)
			cell := &testcell.Cell{Configs: []replica.Config{cfg}}
			vouchForArchive(t, cell)
			_, err = cell.Await(func(s bastion.Status) bool { return s.Master != "" })
			check(t, errors.Join(err, r.Close()))
		}
		wantFiles(t, cfg)
	})
}

func TestRecordedBackupsRestore(t *testing.T) {
	restores := func(t *testing.T, file string) {
		want := version.Cell.Newest
		cfg := singleReplica(t, "restored")
		_, err := admin.Restore(file, admin.Restoration{Incarnation: 1}, cfg, nil)
		check(t, err)
		wantFiles(t, cfg)
		whileServing(t, cfg, func(ctx context.Context, _ *bastion.Client) {
			if status, err := bastion.FetchStatus(ctx, cfg.ListenAddr()); err != nil || status.Version != int(want) {
				t.Errorf("the restored cell is at version %d, not %d; %v", status.Version, want, err)
			}
		})
	}
	for _, name := range []string{"format-1.backup", "format-2.backup"} {
		t.Run(name, func(t *testing.T) { restores(t, filepath.Join("testdata", "unversioned", name)) })
	}
	eachCellVersion(t, func(t *testing.T, v uint32) {
		restores(t, cellFixture(t, v, "cell.backup", func() []byte {
			_, backup := generateCell(t)
			return backup
		}))
	})
}

// It is not enough to read what an older release wrote. Until the version is
// raised there must be a way back, so this one must also write the same bytes.
func TestStorageWritesTheSameBytes(t *testing.T) {
	eachCellVersion(t, func(t *testing.T, v uint32) {
		now := storageHashes(t, v)
		recorded := readLines(t, cellFixture(t, v, "storage.txt", func() []byte { return text(now) }))
		if changed := without(now, recorded) + without(recorded, now); changed != "" {
			t.Errorf("these differ:\n%s%s", changed, incompatibilityAdvice)
		}
	})
}

// storageHashes writes a data directory and a snapshot, always in the same way, and returns a line for each file.
func storageHashes(t *testing.T, v uint32) (lines []string) {
	cryptotest.SetGlobalRandom(t, 1) // for the log's secret
	path := t.TempDir()
	dir, err := storage.OpenDir(path, storage.Identity{Cell: "recorded", Replica: "r1"}, storage.Options{SegmentSize: 4 << 10, InlineMaintenance: true})
	check(t, err)
	check(t, errors.Join(dir.Format(), dir.RaiseVersion(v)))
	writeLog(t, dir)
	lines = append(lines, fmt.Sprintf("snapshot %x", sha256.Sum256(writeStore(t, dir))))
	check(t, dir.Close())

	root := os.DirFS(path)
	check(t, fs.WalkDir(root, ".", func(name string, entry fs.DirEntry, err error) error {
		switch _, format, isMarker := strings.Cut(name, "marker.format-version."); {
		case err != nil || entry.IsDir():
		case isMarker:
			lines = append(lines, "Pebble's format "+filepath.Ext(format)[1:])
		case !strings.HasPrefix(name, "store-"): // Pebble's own files follow from its format
			var data []byte
			data, err = fs.ReadFile(root, name)
			lines = append(lines, fmt.Sprintf("%s %x", name, sha256.Sum256(data)))
		}
		return err
	}))
	return lines
}

// writeLog makes every kind of change to a log, over several segments.
func writeLog(t *testing.T, dir *storage.Dir) {
	log, _, err := dir.OpenLog()
	check(t, err)
	check(t, log.Reset(10, 2))
	for index := uint64(11); index < 40; index++ {
		hard := &raftpb.HardState{Term: new(index / 4), Vote: new(index % 3), Commit: new(index - 1)}
		entry := &raftpb.Entry{Index: new(index), Term: hard.Term, Type: raftpb.EntryType(index % 2).Enum(), Data: bytes.Repeat([]byte{byte(index)}, 300)}
		check(t, errors.Join(log.Append(hard, []*raftpb.Entry{entry}, fmt.Append(nil, index)), log.Sync()))
	}
	check(t, errors.Join(log.Compact(12), log.Sync(), log.Close()))
}

// writeStore saves some records, and returns a snapshot of them.
func writeStore(t *testing.T, dir *storage.Dir) []byte {
	store, err := dir.OpenStore(0)
	check(t, err)
	records := []storage.Record{{Key: []byte("a"), Value: []byte("1")}, {Key: []byte("b"), Value: make([]byte, 300<<10)}, {Key: []byte("c")}}
	check(t, store.Save([]byte("position"), 39, records))
	view, err := store.View()
	check(t, err)
	var snapshot bytes.Buffer
	check(t, errors.Join(view.WriteSnapshot(t.Context(), &snapshot, 0), view.Close(), store.Close()))
	return snapshot.Bytes()
}
