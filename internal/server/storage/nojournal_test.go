package storage

import (
	"path"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// A journalLessDisk has one folder, and fails a sync of it as ext4 does without a journal:
// later syncs succeed, but write nothing until the folder's block has changed again.
type journalLessDisk struct {
	vfs.FS
	syncsLeft int  // before the one that fails
	isLarge   bool // the folder has several blocks, and the probe's name falls in another
	changed   bool
}

func (d *journalLessDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	d.changed = d.changed || !d.isLarge || path.Base(name) != probeName
	return d.FS.Create(name, category)
}

func (d *journalLessDisk) Rename(from, to string) error {
	d.changed = true
	return d.FS.Rename(from, to)
}

func (d *journalLessDisk) OpenDir(name string) (vfs.File, error) {
	dir, err := d.FS.OpenDir(name)
	return journalLessFolder{dir, d}, err
}

type journalLessFolder struct {
	vfs.File
	disk *journalLessDisk
}

func (f journalLessFolder) Sync() error {
	if !f.disk.changed {
		return nil
	}
	f.disk.changed = false
	if f.disk.syncsLeft--; f.disk.syncsLeft == -1 {
		return syscall.EIO
	}
	return f.File.Sync()
}

// failEachSyncOfNames returns an error if a power cut then loses what the next process has synced.
func failEachSyncOfNames(t *testing.T, isLarge bool) error {
	for n := 0; ; n++ {
		script, mem := newLogScript(7, 3000), newLogDisk().mem
		disk := &journalLessDisk{FS: mem, syncsLeft: n, isLarge: isLarge}
		if script.runProcess(t, begunVersion, disk, 150); disk.syncsLeft >= 0 {
			return nil
		}
		script.runProcess(t, begunVersion, disk, 3)
		got, err := recoverLog(afterPowerCut(mem))
		if err != nil {
			return err
		}
		script.expect(t, got)
	}
}

func TestLogKeepsItsNamesAfterAFailedSyncWithoutAJournal(t *testing.T) {
	if err := failEachSyncOfNames(t, false); err != nil {
		t.Error(err)
	}
}

func TestKnownIssueLargeFolderLosesANameAfterAFailedSyncWithoutAJournal(t *testing.T) {
	knownbug.Expect(t, func() error { return failEachSyncOfNames(t, true) })
}
