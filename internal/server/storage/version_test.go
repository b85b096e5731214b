package storage

import (
	"errors"
	"path"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/bastion/internal/version"
)

// A power cut at any moment leaves the old label or the new, and never one that looks damaged.
func TestRaisedVersionShutsOutProgramsThatLackIt(t *testing.T) {
	disk := filledDisk()
	d := must(OpenDir(testPath, testID, testOptions(disk)))
	var survivors []*vfs.MemFS
	disk.cutPowerAtEverySync(func(left *vfs.MemFS) { survivors = append(survivors, left) })
	next := version.Cell.Newest + 1
	check(errors.Join(d.RaiseVersion(next), d.RaiseVersion(next-1), d.Close()))

	label := readFile(disk, path.Join(testPath, identityName))
	if _, err := OpenDir(testPath, testID, testOptions(disk)); !errors.Is(err, version.ErrUnsupported) || errors.Is(err, ErrDamaged) {
		t.Errorf("the label is %s, and opening gave %v", label, err)
	}
	defer func(real version.Range) { version.Cell = real }(version.Cell)
	version.Cell.Newest = next
	for _, left := range survivors {
		if entries, index, err := start(t, left); entries != 1 || index != 1 || err != nil {
			t.Errorf("restarted with %d entries, index %d, %v", entries, index, err)
		}
	}
}
