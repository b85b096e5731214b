package storage

import (
	"path"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// Every opening of the Store moves on to a new manifest, and a power cut may keep any of the names that are unsynced.
func TestManifestIsDurableBeforeAMarkerNamesIt(t *testing.T) {
	disk := filledDisk()
	markers := 0
	disk.beforeChange(func(op errorfs.Op) error {
		if _, number, ok := strings.Cut(op.Path, ".MANIFEST-"); ok && op.Kind == errorfs.OpCreate {
			markers++
			if _, err := disk.mem.CrashClone(vfs.CrashCloneCfg{}).Stat(path.Join(path.Dir(op.Path), "MANIFEST-"+number)); err != nil {
				t.Errorf("%s could outlive what it names: %v", op.Path, err)
			}
		}
		return nil
	})
	if _, _, err := start(t, disk); err != nil || markers == 0 {
		t.Fatalf("the start made %d markers, and gave %v", markers, err)
	}
}
