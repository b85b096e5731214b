package storage

import (
	"errors"
	"os"
	"path"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestOpenDirRefuses(t *testing.T) {
	ours := t.TempDir()
	d := must(OpenDir(ours, testID, Options{}))
	check(d.Format())
	if _, err := OpenDir(ours, testID, Options{}); !errors.Is(err, ErrInUse) {
		t.Errorf("directory in use: got %v", err)
	}
	if d.Format() == nil {
		t.Error("formatted a directory twice")
	}
	check(d.Close())

	strangers := t.TempDir()
	check(os.WriteFile(filepath.Join(strangers, "thesis.tex"), nil, 0o600))
	newer := folder{vfs.Default, t.TempDir()}
	check(errors.Join(newer.writeTempLabel(identityName, identityLabel{Format: formatVersion + 1, Identity: testID}), newer.commitLabel(identityName)))

	for _, c := range []struct {
		path     string
		id       Identity
		want     error
		mentions string
	}{
		{ours, Identity{"other", "r1"}, ErrForeign, `cell "test"`},
		{ours, Identity{"test", "r2"}, ErrForeign, `replica "r1"`},
		{strangers, testID, ErrForeign, "thesis.tex"},
		{newer.path, testID, ErrNewerFormat, "upgrade"},
	} {
		if _, err := OpenDir(c.path, c.id, Options{}); !errors.Is(err, c.want) || !strings.Contains(err.Error(), c.mentions) {
			t.Errorf("got %v, want %v with mention of %s", err, c.want, c.mentions)
		}
	}
	if left := must(os.ReadDir(strangers)); len(left) != 1 {
		t.Errorf("left %v in a stranger's directory", left)
	}
	check(must(OpenDir(ours, testID, Options{})).Close())
}

func TestFreshMountPointIsEmpty(t *testing.T) {
	fs := vfs.NewMem()
	check(fs.MkdirAll(path.Join(testPath, "lost+found"), 0o700))
	d := must(OpenDir(testPath, testID, testOptions(fs)))
	if _, _, err := d.OpenLog(); !d.Empty() || err == nil {
		t.Errorf("empty %v, OpenLog gave %v", d.Empty(), err)
	}
}

// filledDisk holds one entry in the Log and one Save in the Store.
func filledDisk() *testDisk {
	disk := newTestDisk(vfs.NewCrashableMem())
	d := openFormatted(testOptions(disk))
	l, _, err := d.OpenLog()
	check(err)
	appendSynced(l, 1, nil)
	s := must(d.OpenStore(0))
	check(errors.Join(saveRange(s, 0, 1), s.Close(), l.Close(), d.Close()))
	return disk
}

// start opens everything on fs, and returns how far the Log and the Store reach.
func start(t *testing.T, fs vfs.FS) (entries int, index uint64, err error) {
	d := openFormatted(testOptions(fs))
	l, got, err := d.OpenLog()
	if check(d.Close()); err != nil {
		return 0, 0, err
	}
	check(l.Close())
	index, err = loadStore(t, fs, got.BaseIndex)
	return len(got.Entries), index, err
}

func TestQuarantineStartsAfreshAfterAnyLoss(t *testing.T) {
	fs := filledDisk()
	losses := []func(){func() { flipBit(fs, path.Join(testPath, identityName), 20) }}
	for _, name := range []string{identityName, logName, liveStoreName, storeName(1)} {
		losses = append(losses, func() { check(fs.RemoveAll(path.Join(testPath, name))) })
	}
	for i, lose := range losses {
		lose()
		_, _, cause := start(t, fs)
		if !errors.Is(cause, ErrDamaged) {
			t.Fatalf("loss %d: got %v", i, cause)
		}
		d := must(OpenDir(testPath, testID, testOptions(fs)))
		check(errors.Join(d.Quarantine(cause), d.Close()))
		if entries, index, err := start(t, fs); entries != 0 || index != 0 || err != nil {
			t.Errorf("loss %d: restarted with %d entries, index %d, %v", i, entries, index, err)
		}
		aside := path.Join(quarantineName, strconv.Itoa(i+1))
		if note := readFile(fs, path.Join(testPath, aside, causeName)); string(note) != cause.Error()+"\n" {
			t.Errorf("loss %d: the note says %q", i, note)
		}
		if kept := filesIn(fs, aside); len(kept) < 4 || len(kept) > 5 {
			t.Errorf("loss %d: quarantine holds %v", i, kept)
		}
	}
}

func TestOlderFormatIsRefusedUntouched(t *testing.T) {
	disk := filledDisk()
	root := folder{disk, testPath}
	check(errors.Join(root.writeTempLabel(identityName, identityLabel{Format: 2, Identity: testID}), root.commitLabel(identityName)))
	disk.beforeChange(func(op errorfs.Op) error {
		t.Errorf("changed %s", op.Path)
		return nil
	})
	if _, err := OpenDir(testPath, testID, testOptions(disk)); !errors.Is(err, ErrOlderFormat) || !strings.Contains(err.Error(), "backup") {
		t.Errorf("got %v", err)
	}
}

func TestStartSurvivesPowerCutAtEverySync(t *testing.T) {
	disk := filledDisk()
	var survivors []*vfs.MemFS
	disk.cutPowerAtEverySync(func(left *vfs.MemFS) { survivors = append(survivors, left) })
	startsWhole := func(fs vfs.FS) {
		if entries, index, err := start(t, fs); entries != 1 || index != 1 || err != nil {
			t.Errorf("started with %d entries, index %d, %v", entries, index, err)
		}
	}
	startsWhole(disk)
	for _, left := range survivors {
		startsWhole(left)
	}
}

// Quarantine ends by formatting, so this cuts the power at every step of both.
func TestQuarantineIsAllOrNothing(t *testing.T) {
	disk := filledDisk()
	d := must(OpenDir(testPath, testID, testOptions(disk)))
	var survivors []*vfs.MemFS
	disk.cutPowerAtEverySync(func(left *vfs.MemFS) { survivors = append(survivors, left) })
	check(d.Quarantine(ErrDamaged))
	for i, left := range survivors {
		entries, index, err := start(t, left)
		if uint64(entries) != index || err != nil {
			t.Fatalf("cut %d: restarted with %d entries, index %d, %v", i, entries, index, err)
		}
		if entries == 0 && wholeCopies(left) == 0 {
			t.Fatalf("cut %d: the data is neither in use nor set aside", i)
		}
	}
}

func TestQuarantineKeepsEveryCopy(t *testing.T) {
	disk := filledDisk()
	d := must(OpenDir(testPath, testID, testOptions(disk)))
	var room int64
	for i := range 12 {
		check(d.Quarantine(ErrDamaged))
		before := room
		room = must(d.QuarantineBytes())
		if copies := filesIn(disk, quarantineName); len(copies) != i+1 || room <= before {
			t.Fatalf("after %d times the quarantine holds %v, in %d bytes", i+1, copies, room)
		}
	}
	if wholeCopies(disk) != 1 {
		t.Error("the first copy has not been kept whole")
	}
}

func TestQuarantineOnAFullDiskLosesNothing(t *testing.T) {
	for n := 0; ; n++ {
		disk := filledDisk()
		d := must(OpenDir(testPath, testID, testOptions(disk)))
		failed := disk.failAt(n, true)
		_ = d.Quarantine(ErrDamaged) // what it leaves is checked below
		if !failed() {
			return
		}
		disk.beforeChange(nil)
		check(d.Close())
		if entries, _, err := start(t, disk); err != nil || entries+wholeCopies(disk) != 1 {
			t.Fatalf("change %d failed: restarted with %d entries and %d copies, %v", n, entries, wholeCopies(disk), err)
		}
	}
}

// wholeCopies counts the copies in the quarantine folder that hold all that filledDisk wrote.
func wholeCopies(fs vfs.FS) (copies int) {
	quarantine := folder{fs, testPath}.sub(quarantineName)
	for _, name := range must(quarantine.list()) {
		d := &Dir{root: quarantine.sub(name), opts: testOptions(fs).withDefaults()}
		l, got, err := d.OpenLog()
		if err != nil {
			continue
		}
		if s, err := d.OpenStore(1); err == nil {
			copies += len(got.Entries)
			check(s.Close())
		}
		check(l.Close())
	}
	return copies
}
