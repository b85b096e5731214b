package storage

import (
	"path"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestInterruptedFormatSetsNothingAside(t *testing.T) {
	disk := newTestDisk(vfs.NewCrashableMem())
	d := must(OpenDir(testPath, testID, testOptions(disk)))
	var survivors []*vfs.MemFS
	disk.cutPowerAtEverySync(func(left *vfs.MemFS) { survivors = append(survivors, left) })
	check(d.Format())
	for i, left := range survivors {
		check(openFormatted(testOptions(left)).Close())
		if copies := must(QuarantinedCopies(testPath, testOptions(left))); len(copies) > 0 {
			t.Errorf("cut %d: %v was set aside", i, copies)
		}
	}
}

// The identity has been lost while a temporary copy of it was there, so the directory looks as if its Format were unfinished.
func TestUsedDirectoryIsNotTakenForAnUnfinishedFormat(t *testing.T) {
	disk := filledDisk()
	identity := path.Join(testPath, identityName)
	check(disk.Rename(identity, identity+tempSuffix))
	check(openFormatted(testOptions(disk)).Close())
	for _, name := range []string{logName, storeName(firstStore)} {
		if len(filesIn(disk, path.Join(quarantineName, "1", name))) == 0 {
			t.Errorf("%s was not kept", name)
		}
	}
}
