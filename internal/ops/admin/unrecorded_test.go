package admin

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/server/storage"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// refound uses a fixture with the first state of b30bd03c's own restoration of the backup.
func refound(t *testing.T, cfg replica.Config) {
	saved, err := os.ReadFile(filepath.Join("testdata", "b30bd03c-restored.backup"))
	must(t, err)
	var original pb.PeerPosition
	must(t, replica.FoundWith(cfg, lastUnrecordedVersion, func(add func(state.Record) error) error {
		from, err := read(bytes.NewReader(saved), func(key, value []byte) error {
			return add(state.Record{Key: bytes.Clone(key), Value: bytes.Clone(value)})
		})
		return errors.Join(err, original.UnmarshalVT(from.position))
	}))
	if storedIn(t, cfg.Dir).position.Founding.ConfigHash != original.Founding.ConfigHash {
		t.Fatal("the cell is not founded as b30bd03c founded it")
	}
}

func TestRestoreSupersedesOnlyAnUnrecordedRestorationOfItsBackup(t *testing.T) {
	backup := filepath.Join("testdata", "b30bd03c.backup")
	for name, prepare := range map[string]func(replica.Config){
		"restoration": func(cfg replica.Config) { refound(t, cfg) },
		"rehearsal": func(cfg replica.Config) {
			_, err := Restore(backup, Restoration{Incarnation: 1, AsCopy: true}, cfg, nil)
			must(t, err)
		},
		"stranger": func(cfg replica.Config) {
			other, err := os.ReadFile(filepath.Join("testdata", "ea71ce9.backup"))
			must(t, err)
			_, st, err := loadAs(bytes.NewReader(other), 1)
			must(t, err)
			must(t, found(cfg, st, bytes.NewReader(other)))
		},
	} {
		root := t.TempDir()
		config := func(cell string) replica.Config {
			members := []replica.Member{{Name: "r1", Addr: "127.0.0.1:1"}}
			return replica.Config{Cell: cell, Name: "r1", Members: members, Dir: filepath.Join(root, cell), Logger: slog.New(slog.DiscardHandler)}
		}
		prepare(config("old.1"))
		_, err := Restore(backup, Restoration{Incarnation: 2}, config("old.2"), nil)
		must(t, err)
		earlier, later := storedIn(t, config("old.1").Dir), storedIn(t, config("old.2").Dir)
		if got := slices.Contains(later.position.Ancestors, earlier.id); got != (name == "restoration") {
			t.Errorf("the %s is among the ancestors: %v", name, got)
		}
	}
}

func TestKnownIssueUnrecordedRestorationServesBesideOneThatWasPreparedElsewhere(t *testing.T) {
	t.Parallel()
	ctx := withLongTimeout(t)
	earlier, later := foundersOf(t, "old.1")[0], foundersOf(t, "old.2")[0]
	earlier.Name = "r1" // as in the fixture
	earlier.Members = []replica.Member{{Name: "r1", Addr: earlier.Members[0].Addr}}
	later.Members = later.Members[:1]
	refound(t, earlier)
	_, err := Restore(filepath.Join("testdata", "b30bd03c.backup"), Restoration{Incarnation: 2}, later, nil)
	must(t, err)
	must(t, os.WriteFile(filepath.Join(later.Dir, "FORMER"), []byte(earlier.Members[0].Addr), 0o600)) // as if it had kept the backup's address
	old := startReplica(t, earlier)
	wantServing(ctx, t, startReplica(t, later).Addr()) // after seconds of calls, since it waits out the old leases
	knownbug.Expect(t, func() error {
		client, err := bastion.Dial(ctx, old.Addr())
		if err != nil {
			return nil
		}
		defer client.Close()
		if _, err := client.Write(ctx, "/file", nil); err != nil {
			return nil
		}
		return errors.New("both cells took a write")
	})
}

func storedIn(t *testing.T, dir string) storedCell {
	t.Helper()
	cell, err := readStoredCell(dir, storage.Options{})
	must(t, err)
	return cell
}
