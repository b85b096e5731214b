package replica_test

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/ops/admin"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/server/storage"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

// The first bytes of keys in the store.
const (
	cellKey     = "\x01"
	sessionKind = 2
	nodeKind    = "\x04"
)

// withSums takes altered records of small files, and returns them with checksums and a sum that suit them.
// The state is then as a bug would leave it: wrong, though only other replicas can tell. Large files' contents are left as they are.
func withSums(t *testing.T, view *storage.View, files []storage.Record) []storage.Record {
	if len(files) == 0 || string(files[0].Key) >= state.FirstContentsKey {
		return files
	}
	for i, file := range files {
		node := &pb.NodeRecord{}
		must(t, node.UnmarshalVT(file.Value))
		node.Checksum = xxhash.Sum64(node.Contents)
		files[i].Value = pb.Encode(node)
	}
	st, cell := state.New(), &pb.CellRecord{}
	must(t, view.Scan(func(key, value []byte) error {
		if i := slices.IndexFunc(files, func(r storage.Record) bool { return bytes.Equal(r.Key, key) }); i >= 0 {
			value = files[i].Value
		}
		if string(key) == cellKey {
			return errors.Join(cell.UnmarshalVT(value), st.Restore(key, value))
		}
		return st.Restore(key, value)
	}))
	if st.Version() < state.SumVersion {
		return files // it keeps no sum, and so would not bring one up to date
	}
	_ = st.Restored() // it fails on the old sum
	cell.Sum = st.Sum()
	return append([]storage.Record{{Key: []byte(cellKey), Value: pb.Encode(cell)}}, files...)
}

// No record is left to fail its checksum, so only the sum can show the loss.
func TestStoreThatDroppedAFileIsSetAsideAtTheStart(t *testing.T) {
	ctx, cell, c := startWithFile(t)
	must(t, cell.Replicas[2].Close())
	editStore(t, cell.Configs[2], func(*storage.View) []storage.Record {
		return []storage.Record{{Key: []byte(nodeKind + "/f"), Delete: true}, {Key: contentsKey, Delete: true}}
	})
	salvaged, err := admin.Salvage(ctx, cell.Configs[2].Dir, 0, filepath.Join(t.TempDir(), "backup"), nil)
	if must(t, err); !slices.Contains(salvaged.Warnings, "SUSPECT: In the store a record is missing, altered or out of date.") {
		t.Errorf("a salvage of it warns only of %q", salvaged.Warnings)
	}
	must(t, cell.Restart(2))
	if cause, err := os.ReadFile(filepath.Join(cell.Configs[2].Dir, "quarantine", "1", "CAUSE")); !strings.Contains(string(cause), "a record is missing") {
		t.Fatalf("set aside for %q, %v", cause, err)
	}
	expectRepair(ctx, t, cell, c)
}

func TestStoreThatDroppedASessionIsSetAsideAtTheStart(t *testing.T) {
	ctx, cell, c := start(t, replica.Config{})
	_, err := c.Write(ctx, "/f", []byte(trueContents), bastion.Ephemeral())
	must(t, err)
	awaitStored(ctx, t, cell.Replicas[2])
	must(t, cell.Replicas[2].Close())
	editStore(t, cell.Configs[2], func(view *storage.View) (sessions []storage.Record) {
		must(t, view.Scan(func(key, _ []byte) error {
			if key[0] == sessionKind {
				sessions = append(sessions, storage.Record{Key: slices.Clone(key), Delete: true})
			}
			return nil
		}))
		return sessions
	})
	must(t, cell.Restart(2))
	expectRepair(ctx, t, cell, c)
}

func awaitStored(ctx context.Context, t *testing.T, r *replica.Replica) {
	for stored, err := []byte(nil), error(nil); stored == nil; time.Sleep(10 * time.Millisecond) {
		stored, err = r.Stored(contentsKey)
		must(t, errors.Join(err, ctx.Err()))
	}
}

func TestSnapshotThatLacksAFileIsRefusedAndItsSenderRepaired(t *testing.T) {
	ctx, cell, c := startWith(t, 5, replica.Config{LogBytes: 64 << 10})
	_, err := admin.Cell{Addrs: cell.Addrs()}.HandOver(ctx, "r2")
	must(t, err)
	must(t, cell.Replicas[0].Close())
	_, err = c.Commit(ctx, bastion.OpWrite("/small", []byte("small")), bastion.OpWrite("/f", []byte(trueContents)))
	must(t, err)
	for i := range 100 { // so that the log is cut
		_, err := c.Write(ctx, "/filler", []byte(contents(i)))
		must(t, err)
	}
	master := cell.Replicas[2]
	awaitStored(ctx, t, master)
	awaitCutLogs(ctx, t, master)
	must(t, master.Forge(storage.Record{Key: []byte(nodeKind + "/small"), Delete: true}))
	must(t, cell.Restart(0))
	select {
	case <-master.Done():
	case <-time.After(testcell.Timeout / 2):
		t.Fatal("the master went on with a store that lacks a file")
	}
	if err := master.Err(); !errors.Is(err, storage.ErrDamaged) || !errors.Is(err, state.ErrCorrupt) {
		t.Fatalf("it stopped with %v", err)
	}
	must(t, cell.Restart(2))
	expectRepair(ctx, t, cell, c)
	_, err = admin.Cell{Addrs: cell.Addrs()}.HandOver(ctx, "r0")
	must(t, err)
	if f, err := c.Fetch(ctx, "/small"); f.Data != "small" {
		t.Errorf("the receiver of the snapshot has %q, %v", f.Data, err)
	}
}
