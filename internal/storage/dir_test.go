package storage

import (
	"errors"
	"os"
	"path"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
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
	check(errors.Join(newer.draftLabel(identityName, identityLabel{formatVersion + 1, testID}), newer.commitLabel(identityName)))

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
		if note := readFile(fs, path.Join(testPath, quarantineName, "CAUSE")); string(note) != cause.Error()+"\n" {
			t.Errorf("loss %d: the note says %q", i, note)
		}
		if kept := filesIn(fs, quarantineName); len(kept) < 4 || len(kept) > 5 {
			t.Errorf("loss %d: quarantine holds %v", i, kept)
		}
	}
}

func TestEarlierFormatIsReadAndRaised(t *testing.T) {
	disk := filledDisk()
	root := folder{disk, testPath}
	check(errors.Join(root.draftLabel(identityName, identityLabel{1, testID}), root.commitLabel(identityName)))
	var survivors []*vfs.MemFS
	disk.cutPowerAtEverySync(func(left *vfs.MemFS) { survivors = append(survivors, left) })
	startsRaised := func(fs vfs.FS) {
		entries, index, err := start(t, fs)
		var label identityLabel
		check(folder{fs, testPath}.readLabel(identityName, &label))
		if entries != 1 || index != 1 || err != nil || label.Format == 1 {
			t.Errorf("started with %d entries, index %d, %v, and left format %d", entries, index, err, label.Format)
		}
	}
	startsRaised(disk)
	for _, left := range survivors {
		startsRaised(left)
	}
}

// Quarantine ends by formatting, so this cuts the power at every step of both.
func TestQuarantineIsAllOrNothing(t *testing.T) {
	disk := filledDisk()
	d := must(OpenDir(testPath, testID, testOptions(disk)))
	var survivors []*vfs.MemFS
	disk.cutPowerAtEverySync(func(left *vfs.MemFS) { survivors = append(survivors, left) })
	check(d.Quarantine(ErrDamaged))
	for _, left := range survivors {
		if entries, index, err := start(t, left); uint64(entries) != index || err != nil {
			t.Fatalf("restarted with %d entries, index %d, %v", entries, index, err)
		}
	}
}
