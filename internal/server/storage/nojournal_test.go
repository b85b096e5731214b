package storage

import (
	"errors"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// A journalLessDisk fails one sync of a folder as ext4 does without a journal. Later syncs of that folder succeed, but
// write nothing until its block has changed again. A large folder has many blocks, and no change falls in that one.
type journalLessDisk struct {
	vfs.FS
	isLarge bool // as the Log's and the Store's folders can be

	mu        sync.Mutex
	syncsLeft int    // before the one that fails
	failed    string // the path of the folder whose block is lost
}

func (d *journalLessDisk) hasFailed() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.syncsLeft < 0
}

// change notes that a name has been made, or has gone. If it was the failed folder's own, that is now called moved.
func (d *journalLessDisk) change(name, moved string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	isLarge := d.isLarge && strings.HasPrefix(d.failed, testPath+"/")
	if name == d.failed {
		d.failed = moved
	} else if path.Dir(name) == d.failed && !isLarge {
		d.failed = ""
	}
}

func (d *journalLessDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	d.change(name, name)
	return d.FS.Create(name, category)
}

func (d *journalLessDisk) Rename(from, to string) error {
	d.change(from, to)
	return d.FS.Rename(from, to)
}

func (d *journalLessDisk) swap(path, otherPath string) error {
	return swapByRenames(d, path, otherPath)
}

func (d *journalLessDisk) RemoveAll(name string) error {
	d.change(name, "")
	return d.FS.RemoveAll(name)
}

func (d *journalLessDisk) Remove(name string) error {
	d.change(name, "")
	return d.FS.Remove(name)
}

func (d *journalLessDisk) OpenDir(name string) (vfs.File, error) {
	dir, err := d.FS.OpenDir(name)
	return journalLessFolder{dir, name, d}, err
}

type journalLessFolder struct {
	vfs.File
	path string
	disk *journalLessDisk
}

func (f journalLessFolder) Sync() error {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	if f.disk.failed == f.path {
		return nil
	}
	if f.disk.syncsLeft--; f.disk.syncsLeft == -1 {
		f.disk.failed = f.path
		return syscall.EIO
	}
	return f.File.Sync()
}

func TestLogKeepsItsNamesAfterAFailedSyncWithoutAJournal(t *testing.T) {
	for _, isLarge := range []bool{false, true} {
		for n := 0; ; n++ {
			script, mem := newLogScript(7, 3000), newLogDisk().mem
			disk := &journalLessDisk{FS: mem, syncsLeft: n, isLarge: isLarge}
			if script.runProcess(t, begunVersion, disk, 150); !disk.hasFailed() {
				break
			}
			script.runProcess(t, begunVersion, disk, 3)
			got, err := recoverLog(afterPowerCut(mem))
			if err != nil {
				t.Fatalf("after sync %d failed (large: %v): %v", n, isLarge, err)
			}
			script.expect(t, got)
		}
	}
}

func TestStoreKeepsItsNamesAfterAFailedSyncWithoutAJournal(t *testing.T) {
	runProcess := func(fs vfs.FS, upTo uint64) error {
		d, err := OpenDir(testPath, testID, testOptions(fs))
		if err != nil {
			return err
		}
		defer d.Close()
		s, err := d.OpenStore(0)
		if err != nil {
			return err
		}
		return errors.Join(saveRange(s, s.Durable(), upTo), s.Close())
	}
	for n := 0; ; n++ {
		mem := vfs.NewCrashableMem()
		check(openFormatted(testOptions(mem)).Close())
		disk := &journalLessDisk{FS: mem, syncsLeft: n, isLarge: true}
		if _ = runProcess(disk, 3); !disk.hasFailed() {
			break
		}
		check(runProcess(disk, 6))
		if index, err := loadStore(t, afterPowerCut(mem), 6); index != 6 {
			t.Fatalf("after sync %d failed it restarted at %d: %v", n, index, err)
		}
	}
}

func TestFolderWhoseCreationFailedIsMadeAgain(t *testing.T) {
	mem := vfs.NewCrashableMem()
	check(folder{mem, "/srv"}.create())
	dir := folder{&journalLessDisk{FS: mem}, testPath}
	if dir.create() == nil {
		t.Fatal("no sync has failed")
	}
	check(dir.create())
	must(afterPowerCut(mem).Stat(testPath))
}

func TestPowerCutWhileFoldersAreRenewedLosesNothing(t *testing.T) {
	disk := newTestDisk(vfs.NewCrashableMem())
	open := func(fs vfs.FS, change func(*Log, *Store)) (meta string, index uint64) {
		d := openFormatted(testOptions(fs))
		log, recovered, err := d.OpenLog()
		if err != nil {
			t.Fatal(err)
		}
		s, err := d.OpenStore(0)
		if err != nil {
			t.Fatal(errors.Join(err, log.Close()))
		}
		change(log, s)
		check(errors.Join(log.Close(), s.Close(), d.Close()))
		return string(recovered.Meta), s.Durable()
	}
	open(disk, func(log *Log, s *Store) { check(errors.Join(log.Append(nil, nil, []byte("meta")), saveRange(s, 0, 3))) })
	var survivors []*vfs.MemFS
	disk.cutPowerAtEverySync(func(left *vfs.MemFS) { survivors = append(survivors, left) })
	open(disk, func(*Log, *Store) {})

	for i, left := range survivors {
		// An earlier release looks nowhere else, and would set the data aside.
		if names := must(left.List(testPath)); !slices.Contains(names, logName) || !slices.Contains(names, storeName(firstStore)) {
			t.Errorf("after power cut %d the log or the store is not under its name, in %q", i, names)
		}
		salvage := must(OpenSalvage(testPath, testOptions(left)))
		if salvage.Store.Index != 3 || slices.ContainsFunc(salvage.Warnings, func(w string) bool { return strings.Contains(w, "whole") }) {
			t.Errorf("after power cut %d a salvage has index %d, and warns %q", i, salvage.Store.Index, salvage.Warnings)
		}
		check(salvage.Close())
		meta, index := open(left, func(*Log, *Store) {})
		names := must(left.List(testPath))
		if meta != "meta" || index != 3 || slices.ContainsFunc(names, func(name string) bool { return name != withoutRenewal(name) }) {
			t.Errorf("after power cut %d it has %q and index %d, in %q", i, meta, index, names)
		}
	}
}

// Without a journal, the sync of a folder writes a name but not its file's inode.
func TestEveryMarkerIsSyncedItself(t *testing.T) {
	disk, synced := newTestDisk(vfs.NewCrashableMem()), map[string]bool{}
	disk.beforeChange(func(op errorfs.Op) error {
		synced[op.Path] = synced[op.Path] || isSync(op)
		return nil
	})
	check(openTestStore(disk).Close())
	markers := slices.DeleteFunc(filesIn(disk, storeName(firstStore)), func(name string) bool { return !strings.Contains(name, "marker.") })
	if len(markers) == 0 || slices.ContainsFunc(markers, func(name string) bool { return !synced[name] }) {
		t.Errorf("not all of %q were synced", markers)
	}
}
