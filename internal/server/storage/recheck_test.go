package storage

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestCheckFindsRotInEachKindOfFileAndKeepsWhatIsCached(t *testing.T) {
	value := bytes.Repeat([]byte("v"), 4000)
	for _, kind := range []string{blobSuffix, tableSuffix, "MANIFEST-"} {
		fs := vfs.NewMem()
		s := openTestStore(fs)
		check(errors.Join(s.Save(nil, 1, []Record{{Key: []byte("k"), Value: value}}), s.Sync()))
		must(s.Get("k"))
		view := must(s.View())
		check(view.CheckFiles(t.Context()))
		for _, path := range filesIn(fs, storeName(firstStore)) {
			if strings.Contains(path, kind) {
				f := must(fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified))
				must(f.WriteAt([]byte("rot"), 12))
				check(f.Close())
			}
		}
		if err := view.CheckFiles(t.Context()); !errors.Is(err, ErrDamaged) {
			t.Errorf("with rot in %s the check gave %v", kind, err)
		}
		if got, err := s.current().salvage("k"); !bytes.Equal(got, value) {
			t.Errorf("with rot in %s the check lost a cached value: %v", kind, err)
		}
		check(view.Close())
		_ = s.Close() // it has stopped
	}
}

func TestManifestThatIsBeingWrittenIsNotTakenForDamaged(t *testing.T) {
	for slack := range 16 { // so the first block ends in each way that it can
		var file bytes.Buffer
		w := record.NewWriter(&file)
		for _, size := range []int{32<<10 - slack, 0, 70_000, 10} {
			must(w.WriteRecord(bytes.Repeat([]byte("e"), size)))
		}
		check(w.Close())
		for size := file.Len(); size > 0; size -= 61 {
			if hasBadChunk(file.Bytes()[:size]) {
				t.Fatalf("with a slack of %d, the first %d bytes are taken for damaged", slack, size)
			}
		}
	}
}
