package replica_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/ops/admin"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/server/storage"
	"github.com/tallowmere/bastion/internal/test/knownbug"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

// A soleCell is a cell of one, whose disk can be made to fail reads.
type soleCell struct {
	*testcell.Cell
	t      *testing.T
	ctx    context.Context
	client *bastion.Client
	dir    string
	files  map[string]string // what each should have

	isBad atomic.Pointer[func(path string) bool]
}

// A diskForASmallCache says that it is small, so the store's cache is about 25 MiB.
type diskForASmallCache struct{ vfs.FS }

func (diskForASmallCache) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 400 << 20, AvailBytes: 400 << 20}, nil
}

// startSole returns a cell that has /small in its node, and so many files of a size in its store alone.
func startSole(t *testing.T, files, size int) *soleCell {
	s := &soleCell{t: t, files: map[string]string{"/small": smallContents}}
	disk := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isBad := s.isBad.Load(); isBad != nil && op.Kind == errorfs.OpFileReadAt && (*isBad)(op.Path) {
			return &os.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
		}
		return nil
	}))
	s.ctx, s.Cell, s.client = startWith(t, 1, replica.OnDisk(replica.Config{ContentsBytes: 1}, diskForASmallCache{disk}))
	s.dir = s.Configs[0].Dir
	for i := range files {
		s.files[fmt.Sprint("/f", i)] = strings.Repeat(fmt.Sprintf("<%03d>", i), size/5)
	}
	for path, data := range s.files {
		_, err := s.client.Write(s.ctx, path, []byte(data))
		must(t, err)
	}
	_, err := s.backup() // which waits for the store
	must(t, errors.Join(err, s.Replicas[0].Close()))
	s.start()
	return s
}

func (s *soleCell) backup() (admin.Summary, error) {
	return admin.Cell{Addrs: s.Addrs()}.Backup(s.ctx, s.ctx, filepath.Join(s.t.TempDir(), "backup"))
}

func (s *soleCell) await(what string, isDone func() bool) {
	s.t.Helper()
	for !isDone() {
		if s.ctx.Err() != nil {
			s.t.Fatalf("waited in vain until %s", what)
		}
		time.Sleep(10 * time.Millisecond)
	}
}

func (s *soleCell) start() {
	s.t.Helper()
	must(s.t, s.Restart(0))
	if _, err := os.Stat(filepath.Join(s.dir, "quarantine")); err == nil {
		s.t.Fatal("the cell's only data has been set aside")
	}
	r := s.Replicas[0]
	s.await("it serves", func() bool { return r.Err() != nil || r.Ready() == nil && r.CheckState() == nil })
	s.await("the client is back", func() bool {
		_, err := s.client.Fetch(s.ctx, "/small")
		return !errors.Is(err, bastion.ErrJeopardy)
	})
}

func (s *soleCell) startAgain() {
	s.t.Helper()
	awaitStop(s.ctx, s.t, s.Replicas[0], replica.ErrStartAgain)
	s.start()
}

// kill leaves the disk as a process does that is killed now.
func (s *soleCell) kill() {
	left := filepath.Join(s.t.TempDir(), "data")
	list := func() string { return fmt.Sprint(s.glob("*"), s.glob("*/*")) }
	s.await("the files stand still", func() bool {
		before := list()
		must(s.t, os.RemoveAll(left))
		return os.CopyFS(left, os.DirFS(s.dir)) == nil && list() == before
	})
	_ = s.Replicas[0].Abort() // whatever it does is undone
	must(s.t, errors.Join(os.RemoveAll(s.dir), os.Rename(left, s.dir)))
}

func (s *soleCell) glob(pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(s.dir, pattern))
	must(s.t, err)
	return paths
}

// replace alters some text, in place, in the files of the stores.
func (s *soleCell) replace(text, instead string) {
	isFound := false
	for _, path := range slices.Concat(s.glob("*/*.sst"), s.glob("*/*.blob")) {
		data, _ := os.ReadFile(path) // it may have been compacted away
		if at := bytes.Index(data, []byte(text)); at >= 0 {
			f, err := os.OpenFile(path, os.O_WRONLY, 0)
			must(s.t, err)
			_, err = f.WriteAt([]byte(instead), int64(at))
			must(s.t, errors.Join(err, f.Close()))
			isFound = true
		}
	}
	if !isFound {
		s.t.Fatalf("no file has %q", text)
	}
}

// rotWhileStopped damages the contents of some files, and starts the cell again.
func (s *soleCell) rotWhileStopped(numbers ...int) {
	must(s.t, s.Replicas[0].Close())
	for _, i := range numbers {
		s.replace(fmt.Sprintf("<%03d>", i), fmt.Sprintf("!%03d>", i))
	}
	s.start()
}

// unread returns the files that give ErrDamaged. All the others must be right.
func (s *soleCell) unread() (paths []string) {
	s.t.Helper()
	for path, want := range s.files {
		f, err := s.client.Fetch(s.ctx, path)
		if errors.Is(err, bastion.ErrDamaged) {
			paths = append(paths, path)
		} else if err != nil || f.Data != want {
			s.t.Fatalf("%s has %.20q, %v", path, f.Data, err)
		}
	}
	slices.Sort(paths)
	return paths
}

func (s *soleCell) expectUnread(want ...string) {
	s.t.Helper()
	if got := s.unread(); !slices.Equal(got, want) {
		s.t.Fatalf("%q are unread, want %q", got, want)
	}
}

func (s *soleCell) awaitWhole() {
	s.t.Helper()
	s.await("the old store has gone", func() bool { return len(s.glob("unread-*")) == 0 })
	s.expectUnread()
	s.kill()
	s.start()
	s.expectUnread()
}

func isOldBlob(path string) bool {
	folder := filepath.Base(filepath.Dir(path))
	return filepath.Ext(path) == ".blob" && (folder == "store-1" || folder == "unread-1")
}

func TestCellOfOneKeepsWhatItCannotReadUntilItCan(t *testing.T) {
	s := startSole(t, 160, 250_000) // more than the cache holds
	_, err := s.client.Write(s.ctx, "/alive", nil, bastion.Ephemeral())
	must(t, err)
	s.files["/alive"] = ""
	s.isBad.Store(new(isOldBlob))
	s.Replicas[0].Damage()
	s.startAgain()
	unread := s.unread()
	if len(unread) == 0 {
		t.Fatal("no read has failed")
	}

	s.kill()
	s.start()
	s.expectUnread(unread...)
	s.Replicas[0].Damage() // a second rebuild loses nothing, and keeps no second store
	s.startAgain()
	s.expectUnread(unread...)
	if kept := s.glob("unread-*"); len(kept) != 1 {
		t.Errorf("it keeps %q", kept)
	}

	s.isBad.Store(nil)
	s.awaitWhole()
}

func TestCellOfOneServesItsOtherFilesAndNamesTheUnread(t *testing.T) {
	s := startSole(t, 4, 100_000) // each in a block of its own
	s.rotWhileStopped(1, 2)
	s.expectUnread("/f1", "/f2")
	for range 2 { // the second might come from a cache
		if _, err := s.client.Read(s.ctx, "/f1"); !errors.Is(err, bastion.ErrDamaged) || !strings.Contains(err.Error(), "/f1") {
			t.Errorf("a read gave %v", err)
		}
	}
	if stat, err := s.client.Stat(s.ctx, "/f1"); err != nil || stat.Size != 100_000 {
		t.Errorf("its stat is %+v, %v", stat, err)
	}
	if _, err := s.client.ReadTree(s.ctx, "/"); !errors.Is(err, bastion.ErrDamaged) {
		t.Errorf("a read of the tree gave %v", err)
	}
	if detail, count := s.Replicas[0].Detail(), s.Replicas[0].Metrics().UnreadFiles; !strings.Contains(detail, `["/f1" "/f2"]`) || count != 2 {
		t.Errorf("its metrics have %d, and its status says %q", count, detail)
	}
	must(t, s.Replicas[0].CheckStore())
	if _, err := (admin.Cell{Addrs: s.Addrs()}).AddMember(s.ctx, "r9", testcell.PortsFor(t).Addr(0)); !strings.Contains(fmt.Sprint(err), `"/f1"`) {
		t.Errorf("to add a member gave %v", err)
	}

	s.files["/f1"] = trueContents
	_, err := s.client.Write(s.ctx, "/f1", []byte(trueContents))
	must(t, err)
	s.kill()
	s.start()
	s.expectUnread("/f2")
	s.replace("!001>", "<001>") // too late: the file has other contents now
	s.replace("!002>", "<002>")
	s.awaitWhole()
}

func TestDeletionAbandonsAnUnreadFile(t *testing.T) {
	s := startSole(t, 2, 100_000)
	s.rotWhileStopped(1)
	_, err := s.client.Delete(s.ctx, "/f1")
	must(t, err)
	delete(s.files, "/f1")
	s.awaitWhole()
	_, err = s.backup()
	must(t, err)
}

func TestContentsInADamagedTableAreFoundAgain(t *testing.T) {
	s := startSole(t, 200, 400) // too small for a blob file
	s.rotWhileStopped(150)
	if unread := s.unread(); !slices.Contains(unread, "/f150") || len(unread) > 50 {
		t.Fatalf("%q are unread", unread)
	}
	s.replace("!150>", "<150>")
	s.awaitWhole()
}

func TestRunningCellOfOneOutlivesContentsThatAreWrongOrMissing(t *testing.T) {
	for name, forged := range map[string]storage.Record{"wrong": {Value: []byte("other contents")}, "missing": {Delete: true}} {
		t.Run(name, func(t *testing.T) {
			s := startSole(t, 2, 100_000)
			must(t, s.Replicas[0].Forge(dropSmall)) // so that only memory has it
			forged.Key = append(slices.Clone(contentsKey), '1')
			must(t, s.Replicas[0].Forge(forged))
			s.startAgain()
			s.awaitWhole() // since an older file still has them
		})
	}
}

func TestNoBackupPassesForWholeWithoutTheUnreadFiles(t *testing.T) {
	s := startSole(t, 2, 100_000)
	operator, file := admin.Cell{Addrs: s.Addrs()}, filepath.Join(t.TempDir(), "backup")
	whole, err := operator.Backup(s.ctx, s.ctx, file)
	must(t, err)
	s.rotWhileStopped(1)
	expect := func(what string, got admin.Summary, err error, lost ...admin.LostFile) {
		t.Helper()
		must(t, err)
		if saved, err := admin.Verify(file, nil); err != nil || !slices.Equal(got.LeftOut, lost) || saved.Nodes != whole.Nodes-len(lost) {
			t.Errorf("%s left out %v, and has %d nodes of %d: %v", what, got.LeftOut, saved.Nodes, whole.Nodes, err)
		}
	}
	expectRefusal := func(what string, err error) {
		t.Helper()
		if !errors.Is(err, bastion.ErrDamaged) || !strings.Contains(err.Error(), `"/f1"`) {
			t.Errorf("%s gave %v", what, err)
		}
	}
	_, err = operator.Backup(s.ctx, s.ctx, file)
	expectRefusal("a backup", err)
	expect("the older backup", whole, nil)
	partial, err := operator.BackupSoundFiles(s.ctx, s.ctx, file)
	expect("a backup", partial, err, admin.LostFile{Path: "/f1"})

	must(t, s.Replicas[0].Close())
	_, err = admin.Salvage(s.ctx, s.dir, 0, file, nil)
	expectRefusal("a salvage", err)
	salvaged, err := admin.SalvageSoundFiles(s.ctx, s.dir, file, nil)
	expect("a salvage", salvaged.Summary, err, admin.LostFile{Path: "/f1"})

	s.replace("!001>", "<001>")
	salvaged, err = admin.Salvage(s.ctx, s.dir, 0, file, nil)
	expect("once the fault had passed, a salvage", salvaged.Summary, err)
	salvaged, err = admin.SalvageSoundFiles(s.ctx, s.dir, file, nil)
	expect("once the fault had passed, a salvage of sound files", salvaged.Summary, err)
	s.start()
}

func TestCellOfOneThatIsKilledBeforeItsRebuildRepairsItselfAtItsStart(t *testing.T) {
	zero := func(path string) error { return os.WriteFile(path, make([]byte, 100), 0o600) }
	cut := func(path string) error { return os.Truncate(path, 70) }
	for name, damage := range map[string]struct {
		files  string
		to     func(path string) error
		unread []string
	}{
		"rotten manifest":  {"store-*/MANIFEST-*", zero, nil},
		"short manifest":   {"store-*/MANIFEST-*", cut, nil},
		"missing manifest": {"store-*/MANIFEST-*", os.Remove, nil},
		"missing markers":  {"store-*/marker.*", os.Remove, nil},
		"rotten options":   {"store-*/OPTIONS-*", zero, nil},
		"rotten label":     {"STORE", zero, nil},
		"rotten blobs":     {"store-*/*.blob", zero, []string{"/f0", "/f1"}},
		"missing blobs":    {"store-*/*.blob", os.Remove, []string{"/f0", "/f1"}},
	} {
		t.Run(name, func(t *testing.T) {
			s := startSole(t, 2, 100_000)
			_, err := s.client.Write(s.ctx, "/last", nil, bastion.Ephemeral())
			must(t, err)
			s.files["/last"] = ""
			s.kill()
			if len(s.glob(damage.files)) == 0 {
				t.Fatal("there is nothing to damage")
			}
			for _, path := range s.glob(damage.files) {
				must(t, damage.to(path))
			}
			s.start()
			s.expectUnread(damage.unread...)
		})
	}
}

func TestCellOfOneThatCannotReadAtItsStartKeepsItsDataInPlace(t *testing.T) {
	s := startSole(t, 2, 100_000)
	must(t, s.Replicas[0].Close())
	s.isBad.Store(new(func(path string) bool { return filepath.Ext(path) == ".sst" }))
	if err := s.Restart(0); !strings.Contains(fmt.Sprint(err), "its data stays as it is") {
		t.Errorf("the start gave %v", err)
	}
	s.isBad.Store(nil)
	s.start()
	s.expectUnread()
}

func TestKnownIssueCellOfOneThatStartsWithoutItsLabelNeedsASalvage(t *testing.T) {
	s := startSole(t, 1, 1000)
	must(t, s.client.Close())
	s.kill()
	must(t, errors.Join(os.WriteFile(filepath.Join(s.dir, "BASTION"), []byte("rot"), 0o600), s.Restart(0)))
	knownbug.Expect(t, func() error {
		if len(s.glob("quarantine")) > 0 {
			return errors.New("the cell's only data has been set aside")
		}
		return nil
	})
	salvaged, err := admin.Salvage(s.ctx, filepath.Join(s.dir, "quarantine", "1"), 0, filepath.Join(t.TempDir(), "backup"), nil)
	if err != nil || salvaged.Nodes != len(s.files)+1 {
		t.Errorf("a salvage has %d nodes: %v", salvaged.Nodes, err)
	}
}

func TestReplicaWithUnreadFilesIsRepairedOnceThereAreOtherVoters(t *testing.T) {
	ctx, cell, c := startWithFile(t)
	must(t, cell.Replicas[2].Close())
	editStore(t, cell.Configs[2], func(*storage.View) []storage.Record { return []storage.Record{{Key: contentsKey}} })
	must(t, cell.Restart(2))
	awaitStop(ctx, t, cell.Replicas[2], storage.ErrDamaged)
	must(t, cell.Restart(2))
	expectRepair(ctx, t, cell, c)
}

func TestCellOfOneThatStartsWithAWrongByteInABlockOfNodesLosesNothing(t *testing.T) {
	s := startSole(t, 1, 1000)
	must(t, s.Replicas[0].Close())
	s.replace(smallContents, "!")
	s.start()
	for path, want := range s.files {
		if f, err := s.client.Fetch(s.ctx, path); err != nil || f.Data != want {
			t.Errorf("%s has %.20q: %v", path, f.Data, err)
		}
	}
}

func TestKnownIssueCellOfOneThatStartsWithADamagedBlockOfNodesLosesThem(t *testing.T) {
	s := startSole(t, 1, 1000)
	must(t, errors.Join(s.client.Close(), s.Replicas[0].Close()))
	s.replace(smallContents, "!!!!!!!!")
	must(t, s.Restart(0))
	knownbug.Expect(t, func() error {
		if len(s.glob("quarantine")) > 0 {
			return errors.New("the cell's only data has been set aside")
		}
		return nil
	})
}
