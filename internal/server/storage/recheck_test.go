package storage

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestCheckFindsRotInEachKindOfFileAndKeepsWhatIsCached(t *testing.T) {
	value := bytes.Repeat([]byte("v"), 4000)
	for _, kind := range []string{blobSuffix, tableSuffix, "MANIFEST-"} {
		fs := vfs.NewMem()
		s := openTestStore(fs)
		check(errors.Join(s.Save(nil, 1, []Record{{Key: []byte("k"), Value: value}}), s.Sync()))
		must(s.Get("k"))
		check(s.CheckFiles(t.Context(), noPause))
		for _, path := range filesIn(fs, storeName(firstStore)) {
			if strings.Contains(path, kind) {
				f := must(fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified))
				must(f.WriteAt([]byte("rot"), 12))
				check(f.Close())
			}
		}
		if err := s.CheckFiles(t.Context(), noPause); !errors.Is(err, ErrDamaged) {
			t.Errorf("with rot in %s the check gave %v", kind, err)
		}
		if got, err := s.current().getDespiteDamage("k"); !bytes.Equal(got, value) {
			t.Errorf("with rot in %s the check lost a cached value: %v", kind, err)
		}
		_ = s.Close() // it has stopped
	}
}

func TestCheckFindsDamageToWhatPebbleReadsOnlyAtAStart(t *testing.T) {
	for _, kind := range []string{"/MANIFEST-", "OPTIONS-", "marker.manifest", "marker.format"} {
		for _, isMissing := range []bool{true, strings.HasPrefix(kind, "marker")} { // or else it is cut short
			fs := vfs.NewMem()
			s := openTestStore(fs)
			check(errors.Join(saveRange(s, 0, 3), s.Sync()))
			for _, path := range filesIn(fs, storeName(firstStore)) {
				if data := readFile(fs, path); strings.Contains(path, kind) && isMissing {
					check(fs.Remove(path))
				} else if strings.Contains(path, kind) {
					writeFile(fs, path, data[:len(data)-1])
				}
			}
			if err := s.CheckFiles(t.Context(), noPause); !errors.Is(err, ErrDamaged) {
				t.Errorf("with damage to %s (missing: %v) the check gave %v", kind, isMissing, err)
			}
			_ = s.Close() // it has stopped
		}
	}
}

func TestManifestThatIsBeingWrittenIsNotTakenForDamaged(t *testing.T) {
	for _, limit := range []int64{1, 1 << 20} { // so it is replaced often, or only grows
		disk := newTestDisk(vfs.NewCrashableMem())
		opts := testOptions(disk)
		opts.tunePebble = func(o *pebble.Options) { o.MaxManifestFileSize = limit }
		d := openFormatted(opts)
		s := must(d.OpenStore(0))
		dir := folder{disk.mem, s.live.dir.path}
		disk.beforeChange(func(op errorfs.Op) error {
			if err := s.live.catalog.check(dir); err != nil {
				t.Errorf("before a change to %s: %v", op.Path, err)
			}
			return nil
		})
		for i := range uint64(30) {
			check(errors.Join(saveRange(s, i, i+1), s.Sync()))
		}
		check(errors.Join(s.Close(), d.Close()))
		// Whatever follows the last sync may be a part of the next record.
		manifest := dir.join(s.live.catalog.manifest.Load().name)
		writeFile(disk.mem, manifest, append(readFile(disk.mem, manifest), "an unfinished record"...))
		check(s.live.catalog.check(dir))
	}
}
