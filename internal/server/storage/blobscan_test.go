package storage

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestSearchFindsTheValuesOfABlobFileThatHasLostItsIndex(t *testing.T) {
	for name, test := range map[string]struct {
		damage func(blob []byte) []byte
		lost   int
	}{
		"its footer":         {func(b []byte) []byte { b[len(b)-1]++; return b }, 0},
		"its index":          {func(b []byte) []byte { clear(b[len(b)-100 : len(b)-60]); return b }, 0},
		"its end is cut off": {func(b []byte) []byte { return b[:len(b)-100] }, 0},
		"its start too":      {func(b []byte) []byte { clear(b[:20]); return b[:len(b)-100] }, 1},
	} {
		t.Run(name, func(t *testing.T) {
			disk, rng := vfs.NewMem(), rand.New(rand.NewPCG(1, 2))
			d := openFormatted(Options{FS: disk, FlushSize: 32 << 20})
			s := must(d.OpenStore(0))
			defer func() { check(s.Close()); check(d.Close()) }()
			wanted := map[string]bool{}
			var records []Record
			for i := range 200 { // over two steps of a scan
				value := randomBytes(rng, []int{256 << 10, 300, 300, 5000}[i%4])
				wanted[string(value)] = true
				records = append(records, Record{Key: fmt.Appendf(nil, "%03d", i), Value: value})
			}
			check(s.Save(nil, 1, records))
			check(s.Sync())

			store, kept := s.current().dir, s.root.sub(keptPrefix+"1")
			check(kept.create())
			for _, blob := range must(store.list()) {
				if strings.HasSuffix(blob, blobSuffix) {
					check(kept.write(blob, test.damage(must(store.read(blob)))))
				}
			}
			if s.Search().Pass(t.Context(), nil, func(value []byte) { delete(wanted, string(value)) }) == nil {
				t.Error("it reported no damage")
			}
			if len(wanted) != test.lost {
				t.Errorf("%d values were not found, want %d", len(wanted), test.lost)
			}
		})
	}
}

func FuzzScanOfABlobFile(f *testing.F) {
	f.Add([]byte{1, 1, 0, 255, 255, 255, 255, 3, 12, 0, 0, 0, 4})
	f.Add([]byte{1, 1, 0, 1, 0, 0, 0, 3, 12, 0, 0, 0, 2, 0, 0, 0, 255, 255})
	f.Fuzz(func(t *testing.T, b []byte) {
		if _, size := parseValueBlock(b); size > len(b) {
			t.Errorf("a block of %d bytes was found in %d", size, len(b))
		}
	})
}
