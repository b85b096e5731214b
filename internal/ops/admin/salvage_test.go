package admin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/server/storage"
	"github.com/tallowmere/bastion/internal/test/testcell"
	"github.com/tallowmere/bastion/internal/version"
)

// A crashed replica is the directory of a cell of one, whose last changes are only in its log.
type crashed struct {
	cfg     replica.Config
	files   map[string]string
	session uint64 // the token of one that is still open
	epoch   uint64
}

func large(word string) string { return strings.Repeat(word, 100) }

func write(ctx context.Context, t *testing.T, c *bastion.Client, path, data string) {
	t.Helper()
	_, err := c.Write(ctx, path, []byte(data))
	must(t, err)
}

func crash(ctx context.Context, t *testing.T) crashed {
	cell, err := testcell.Start(1, replica.Config{})
	must(t, err)
	defer func() { must(t, cell.Close()) }()
	c, err := bastion.Dial(ctx, cell.Addrs())
	must(t, err)
	defer func() { must(t, c.Close()) }()
	for _, path := range []string{"/kept", "/changed", "/removed"} {
		write(ctx, t, c, path, large("old "+path))
	}
	_, err = c.Acquire(ctx, "/kept")
	must(t, err)

	// A backup waits until the store has everything, and a stop makes the store durable.
	backup := filepath.Join(t.TempDir(), "backup")
	_, err = Cell{Addrs: cell.Addrs()}.Backup(ctx, ctx, backup)
	must(t, errors.Join(err, cell.Replicas[0].Close()))
	result := crashed{cfg: cell.Configs[0], session: onlySession(t, backup)}
	live := result.cfg.Dir
	result.cfg.Dir = filepath.Join(t.TempDir(), "data")
	must(t, os.CopyFS(result.cfg.Dir, os.DirFS(live)))

	must(t, cell.Restart(0))
	write(ctx, t, c, "/changed", large("second"))
	_, err = c.Delete(ctx, "/removed")
	must(t, err)
	write(ctx, t, c, "/added", large("third"))
	write(ctx, t, c, "/small", "fourth")
	status, err := cell.AwaitHealthy()
	must(t, errors.Join(err, cell.Replicas[0].Close()))
	log := filepath.Join(result.cfg.Dir, "raft-log")
	must(t, errors.Join(os.RemoveAll(log), os.CopyFS(log, os.DirFS(filepath.Join(live, "raft-log"))), cell.Restart(0)))
	result.epoch = status.Epoch
	result.files = map[string]string{"/kept": large("old /kept"), "/changed": large("second"), "/added": large("third"), "/small": "fourth"}
	return result
}

func onlySession(t *testing.T, backup string) uint64 {
	data, err := os.ReadFile(backup)
	must(t, err)
	_, st, err := load(bytes.NewReader(data))
	must(t, err)
	return st.Sessions.Slots()[0].Token
}

// damageLog spoils the log entry that holds some text.
func (c crashed) damageLog(t *testing.T, text string) {
	segments, err := filepath.Glob(filepath.Join(c.cfg.Dir, "raft-log", "*.log"))
	must(t, err)
	for _, segment := range segments {
		data, err := os.ReadFile(segment)
		must(t, err)
		must(t, os.WriteFile(segment, bytes.Replace(data, []byte(text), bytes.ToUpper([]byte(text)), 1), 0o600))
	}
}

// describeTree returns the contents and time of change of everything in a directory.
func describeTree(t *testing.T, dir string) map[string]string {
	tree := map[string]string{}
	must(t, filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil {
			data, _ := os.ReadFile(path) // a directory has none
			tree[path] = fmt.Sprint(info.ModTime(), string(data))
		}
		return err
	}))
	return tree
}

// salvageAndRestore also checks that the directory is left exactly as it was.
func salvageAndRestore(ctx context.Context, t *testing.T, dir string, upTo uint64) (Salvaged, *bastion.Client) {
	t.Helper()
	before, backup := describeTree(t, dir), filepath.Join(t.TempDir(), "backup")
	result, err := Salvage(ctx, dir, upTo, backup, nil)
	must(t, err)
	if !maps.Equal(before, describeTree(t, dir)) {
		t.Error("the directory was changed")
	}
	c, _ := startRestored(ctx, t, backup)
	return result, c
}

func TestSalvageAppliesTheLogToTheStore(t *testing.T) {
	t.Parallel()
	ctx := withLongTimeout(t)
	disk := crash(ctx, t)
	result, c := salvageAndRestore(ctx, t, disk.cfg.Dir, 0)
	expectFiles(ctx, t, c, disk.files)
	expectAbsent(ctx, t, c, "/removed")
	if result.Index != result.LogIndex || result.CommittedIndex >= result.Index || result.Term != disk.epoch || result.Replica != "r0" || len(result.Warnings) > 0 {
		t.Errorf("it reports %+v", result)
	}
}

// If the cell has no other replica, or they all share the fault, this is the only way to the rest of its files.
func TestSalvageOfAStoreThatDoesNotAddUp(t *testing.T) {
	t.Parallel()
	ctx := withLongTimeout(t)
	disk := crash(ctx, t)
	dir, err := storage.OpenDir(disk.cfg.Dir, storage.Identity{Cell: disk.cfg.Cell, Replica: disk.cfg.Name}, storage.Options{})
	must(t, err)
	store, err := dir.OpenStore(0)
	must(t, err)
	view, err := store.View()
	must(t, err)
	dropped := []storage.Record{{Key: []byte("\x05/kept"), Delete: true}, {Key: []byte("\x05/kept\x00\x00\x00\x00\x00\x00\x00\x00\x01"), Delete: true}} // its lock
	must(t, errors.Join(view.Close(), store.Save(view.Data, view.Index, dropped), store.Close(), dir.Close()))

	result, c := salvageAndRestore(ctx, t, disk.cfg.Dir, 0)
	expectFiles(ctx, t, c, disk.files)
	expectAbsent(ctx, t, c, "/removed")
	if len(result.Warnings) != 1 || !strings.HasPrefix(result.Warnings[0], "SUSPECT") {
		t.Errorf("it warns of %q", result.Warnings)
	}
}

func TestSalvageReadsPastDamageThatTheStoreCovers(t *testing.T) {
	t.Parallel()
	ctx := withLongTimeout(t)
	disk := crash(ctx, t)
	disk.damageLog(t, "old /kept")
	result, c := salvageAndRestore(ctx, t, disk.cfg.Dir, 0)
	expectFiles(ctx, t, c, disk.files)
	if result.Index != result.LogIndex || len(result.Warnings) != 1 {
		t.Errorf("it reports %+v", result)
	}
}

func TestSalvageReportsThatTheEndOfTheLogIsLost(t *testing.T) {
	for what, lose := range map[string]func(path string) error{
		"nothing": func(string) error { return nil },
		"removed": os.Remove,
		"emptied": func(path string) error { return os.Truncate(path, 0) },
	} {
		t.Run(what, func(t *testing.T) {
			c := crash(t.Context(), t)
			for path, contents := range describeTree(t, filepath.Join(c.cfg.Dir, "raft-log")) {
				if strings.Contains(contents, "fourth") {
					must(t, lose(path))
				}
			}
			result, err := Salvage(t.Context(), c.cfg.Dir, 0, filepath.Join(t.TempDir(), "backup"), nil)
			if must(t, err); strings.Contains(fmt.Sprint(result.Warnings), "MISSING") != (what != "nothing") {
				t.Errorf("the warnings are %q", result.Warnings)
			}
		})
	}
}

func TestSalvageOfACopyThatWasSetAside(t *testing.T) {
	t.Parallel()
	ctx := withLongTimeout(t)
	disk := crash(ctx, t)
	disk.damageLog(t, "third")
	disk.cfg.Listen = testcell.PortsFor(t).Addr(0)
	r, err := replica.Start(disk.cfg)
	must(t, err)
	must(t, r.Close())

	aside := filepath.Join(disk.cfg.Dir, "quarantine", "1")
	if _, err := Salvage(ctx, disk.cfg.Dir, 0, filepath.Join(t.TempDir(), "backup"), nil); err == nil || !strings.Contains(err.Error(), aside) {
		t.Errorf("the emptied directory gave %v", err)
	}
	result, c := salvageAndRestore(ctx, t, aside, 0)
	expectFiles(ctx, t, c, map[string]string{"/changed": large("second")})
	for _, path := range []string{"/removed", "/added", "/small"} {
		expectAbsent(ctx, t, c, path)
	}
	if result.Index >= result.LogIndex || !strings.Contains(fmt.Sprint(result.Warnings), "set aside") {
		t.Errorf("it reports %+v", result)
	}
}

// The log held entries that a later master overwrote, and the damage has hit the overwriting.
// The backup then reaches a higher index than the log does, and yet lacks the log's end.
func TestSalvageReportsALaterTermBeyondTheDamage(t *testing.T) {
	t.Parallel()
	ctx := withLongTimeout(t)
	disk := crash(ctx, t)
	dir, err := storage.OpenDir(disk.cfg.Dir, storage.Identity{Cell: disk.cfg.Cell, Replica: disk.cfg.Name}, storage.Options{})
	must(t, err)
	log, held, err := dir.OpenLog()
	must(t, err)
	last := held.Entries[len(held.Entries)-1]
	add := func(ahead, term uint64, data string) {
		entry := &raftpb.Entry{Index: new(last.GetIndex() + ahead), Term: &term, Data: []byte(data)}
		must(t, errors.Join(log.Append(nil, []*raftpb.Entry{entry}, nil), log.Sync()))
	}
	for ahead := range uint64(3) {
		add(ahead+1, last.GetTerm(), "")
	}
	add(1, last.GetTerm()+1, "overwriting")
	add(2, last.GetTerm()+1, "")
	must(t, errors.Join(log.Close(), dir.Close()))
	disk.damageLog(t, "overwriting")

	result, err := Salvage(ctx, disk.cfg.Dir, 0, filepath.Join(t.TempDir(), "backup"), nil)
	must(t, err)
	if !strings.Contains(fmt.Sprint(result.Warnings), "MISSING") {
		t.Errorf("it reports %+v", result)
	}
}

func TestSalvageStopsShortOfAnEntryThatCannotBeApplied(t *testing.T) {
	t.Parallel()
	for cause, entry := range map[string]func(crashed) []byte{
		"does not decode": func(crashed) []byte { return []byte{0xff} },
		"that a majority confirmed": func(crashed) []byte {
			return pb.Encode(&pb.Batch{Version: version.Cell.Newest, Confirmed: &pb.StateSum{Index: 1 << 20, Sum: 1}})
		},
		"panic": func(disk crashed) []byte { // a session's command that asks for nothing
			return pb.Encode(&pb.Batch{Version: version.Cell.Newest, Epoch: disk.epoch, Commands: []*pb.Command{{Session: disk.session}}})
		},
	} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			ctx := withLongTimeout(t)
			disk, backup := crash(ctx, t), filepath.Join(t.TempDir(), "backup")
			index, err := testcell.AppendEntry([]string{disk.cfg.Dir}, entry(disk))
			must(t, err)
			_, err = Salvage(ctx, disk.cfg.Dir, 0, backup, nil)
			if bad, ok := errors.AsType[*EntryError](err); !ok || bad.Index != index || !strings.Contains(err.Error(), cause) {
				t.Fatalf("entry %d gave %v", index, err)
			}
			if _, err := Salvage(ctx, disk.cfg.Dir, 2, backup, nil); err == nil || !strings.Contains(err.Error(), "cannot go back") {
				t.Errorf("an index before the store's gave %v", err)
			}
			if _, err := os.Stat(backup); err == nil {
				t.Error("a failure left a backup")
			}
			result, c := salvageAndRestore(ctx, t, disk.cfg.Dir, index-1)
			expectFiles(ctx, t, c, disk.files)
			if result.Index != index-1 || result.LogIndex != index {
				t.Errorf("it reports %+v", result)
			}
		})
	}
}

func TestSalvageKeepsNoContradictedEntryWithoutAWarning(t *testing.T) {
	t.Parallel()
	ctx := withLongTimeout(t)
	disk, backup := crash(ctx, t), filepath.Join(t.TempDir(), "backup")
	appendEntry := func(confirmed *pb.StateSum) uint64 {
		index, err := testcell.AppendEntry([]string{disk.cfg.Dir}, pb.Encode(&pb.Batch{Version: version.Cell.Newest, Confirmed: confirmed}))
		must(t, err)
		return index
	}
	wrong := appendEntry(nil)
	appendEntry(&pb.StateSum{Index: appendEntry(nil), Sum: 1})
	isSuspect := func(upTo uint64) bool {
		result, err := Salvage(ctx, disk.cfg.Dir, upTo, backup, nil)
		must(t, err)
		return strings.Contains(fmt.Sprint(result.Warnings), "SUSPECT")
	}
	if !isSuspect(wrong) || !isSuspect(wrong+1) {
		t.Error("an entry that may have gone wrong is kept with no warning")
	}
	_, err := Salvage(ctx, disk.cfg.Dir, 0, backup, nil)
	bad, ok := errors.AsType[*EntryError](err)
	if !ok || bad.UpTo >= wrong {
		t.Fatalf("entry %d is in doubt, and the salvage gave %#v", wrong, err)
	}
	if isSuspect(bad.UpTo) {
		t.Errorf("entry %d was confirmed, and yet is suspect", bad.UpTo)
	}
}

func TestSalvageOfDataThatWasBeingSetAside(t *testing.T) {
	t.Parallel()
	ctx := withLongTimeout(t)
	disk, backup := crash(ctx, t), filepath.Join(t.TempDir(), "backup")
	must(t, os.WriteFile(filepath.Join(disk.cfg.Dir, "DISPUTED"), []byte("an audit"), 0o600))
	whole, err := Salvage(ctx, disk.cfg.Dir, 0, backup, nil)
	must(t, err)
	incoming := filepath.Join(disk.cfg.Dir, "quarantine", "incoming")
	entries, err := os.ReadDir(disk.cfg.Dir)
	must(t, errors.Join(err, os.MkdirAll(incoming, 0o700)))
	for _, moved := range entries { // in the order of a replica's own moves
		must(t, os.Rename(filepath.Join(disk.cfg.Dir, moved.Name()), filepath.Join(incoming, moved.Name())))
		for _, dir := range []string{disk.cfg.Dir, incoming} {
			got, err := Salvage(ctx, dir, 0, backup, nil)
			got.SetAside = whole.SetAside
			if err != nil || !reflect.DeepEqual(got, whole) {
				t.Errorf("after the move of %s, %s gave %+v (%v), and not %+v", moved.Name(), dir, got, err, whole)
			}
		}
	}
}

func TestSalvageOfARestoreThatNeverFormedKeepsItsAncestors(t *testing.T) {
	t.Parallel()
	ports := testcell.PortsFor(t)
	cfg := replica.Config{Cell: "restored", Name: "a", Dir: t.TempDir(), Ancestors: []uint64{7, 8}}
	cfg.Members = []replica.Member{{Name: "a", Addr: ports.Addr(0)}, {Name: "b", Addr: ports.Addr(1)}, {Name: "c", Addr: ports.Addr(2)}}
	_, err := Restore(filepath.Join("testdata", "ea71ce9.backup"), Restoration{Incarnation: 9}, cfg, nil)
	must(t, err)
	salvaged, err := Salvage(withLongTimeout(t), cfg.Dir, 0, filepath.Join(t.TempDir(), "backup"), nil)
	must(t, err)
	if got := salvaged.Lineage(); !slices.Equal(got, cfg.Ancestors) {
		t.Errorf("its lineage is %v, want %v", got, cfg.Ancestors)
	}
}
