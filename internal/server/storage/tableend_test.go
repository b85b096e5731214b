package storage

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/bastion/internal/test/expect"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// keysWithoutEnd writes a table, zeroes its last bytes, and counts the keys that a mendingFS then shows.
func keysWithoutEnd(t *testing.T, keys, indexBytes, lostBytes int) (count int, err error) {
	var table objstorage.MemObj
	w := sstable.NewWriter(&table, sstable.WriterOptions{
		TableFormat: sstable.TableFormatPebblev7, BlockSize: 256, IndexBlockSize: indexBytes, Compression: sstable.NoCompression,
	})
	for i := range keys {
		check(w.Set(fmt.Appendf(nil, "key %06d", i), []byte("value")))
	}
	check(w.Close())
	data, fs := table.Data(), vfs.NewMem()
	clear(data[len(data)-lostBytes:])
	file := expect.That(fs.Create("1"+tableSuffix, vfs.WriteCategoryUnspecified)).OK(t)
	expect.That(file.Write(data)).OK(t)
	check(file.Close())

	readable := expect.That(openReadable(mendingFS{FS: fs, hasGuessed: new(atomic.Bool)}, "1"+tableSuffix)).OK(t)
	r, err := sstable.NewReader(t.Context(), readable, sstable.ReaderOptions{})
	if err != nil {
		return 0, err
	}
	defer func() { check(r.Close()) }()
	iter := expect.That(r.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)).OK(t)
	for kv := iter.First(); kv != nil; kv = iter.Next() {
		count++
	}
	return count, iter.Close()
}

func TestTableWithADamagedEndIsReadWholeOrNotAtAll(t *testing.T) {
	const keys, sector = 1000, 512
	for _, indexBytes := range []int{256, 1 << 20} { // two levels, and one
		for lost := 1; lost < 8*sector; lost += 17 {
			count, err := keysWithoutEnd(t, keys, indexBytes, lost)
			if err == nil && count != keys || err != nil && lost <= sector {
				t.Errorf("with blocks of %d in the index, and %d bytes lost, it has %d keys (%v)", indexBytes, lost, count, err)
			}
		}
	}
}

func TestKnownIssueTableWithADamagedIndexCannotBeRead(t *testing.T) {
	knownbug.Expect(t, func() error {
		_, err := keysWithoutEnd(t, 1000, 1<<20, 1500)
		return err
	})
}
