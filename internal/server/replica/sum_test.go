package replica_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/ops/admin"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/storage"
)

// withSums takes altered records of small files, and returns them with checksums and a sum that suit them.
// The state is then as a bug would leave it: wrong, though only other replicas can tell. Large files' contents are left as they are.
func withSums(t *testing.T, view *storage.View, files []storage.Record) []storage.Record {
	const cellKey = "\x01"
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
	cell.Sum = st.Sum()
	return append([]storage.Record{{Key: []byte(cellKey), Value: pb.Encode(cell)}}, files...)
}

// No record is left to fail its checksum, so only the sum can show the loss.
func TestStoreThatDroppedAFileIsSetAsideAtTheStart(t *testing.T) {
	ctx, cell, c := startWithFile(t)
	must(t, cell.Replicas[2].Close())
	editStore(t, cell.Configs[2], func(*storage.View) []storage.Record {
		return []storage.Record{{Key: []byte("\x04/f"), Delete: true}, {Key: contentsKey, Delete: true}}
	})
	if _, err := admin.Salvage(ctx, cell.Configs[2].Dir, 0, filepath.Join(t.TempDir(), "backup"), nil); !errors.Is(err, state.ErrCorrupt) {
		t.Errorf("a backup of it gave %v", err)
	}
	must(t, cell.Restart(2))
	if cause, err := os.ReadFile(filepath.Join(cell.Configs[2].Dir, "quarantine", "1", "CAUSE")); !strings.Contains(string(cause), "a record is missing") {
		t.Fatalf("set aside for %q, %v", cause, err)
	}
	expectRepair(ctx, t, cell, c)
}
