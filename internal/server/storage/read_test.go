package storage

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestGetFindsTheLatestSave(t *testing.T) {
	s := openTestStore(vfs.NewMem())
	check(errors.Join(saveRange(s, 0, 20), s.Sync(), saveRange(s, 20, 25)))
	for i := range 60 {
		key := fmt.Sprintf("%x", i)
		if got := must(s.Get(key)); string(got) != contentsAt(25)[key] {
			t.Errorf("key %s has %d bytes, want %d", key, len(got), len(contentsAt(25)[key]))
		}
	}
	check(s.Close())
	if _, err := s.Get("0"); !errors.Is(err, ErrClosed) {
		t.Errorf("Get after Close: got %v", err)
	}
}

func TestGetAllKeepsTheOrderOfItsKeys(t *testing.T) {
	s := openTestStore(vfs.NewMem())
	want := map[string][]byte{}
	for index := range uint64(6) {
		var records []Record
		for i := int(index); i < 300; i += 1 + int(index) {
			key := fmt.Sprint(i)
			want[key] = bytes.Repeat([]byte{byte(i), byte(index)}, 1+i*i%9000)
			records = append(records, Record{Key: []byte(key), Value: want[key]})
		}
		check(s.Save(nil, index+1, records))
		if index < 5 {
			check(s.Sync())
		}
		var keys []string
		for i := range 700 {
			keys = append(keys, fmt.Sprint(i*37%350))
		}
		for i, got := range append(must(s.GetAll(keys)), must(s.GetNeighbours(keys))...) {
			if i %= len(keys); !bytes.Equal(got, want[keys[i]]) {
				t.Fatalf("after save %d, key %s has %d bytes, and not those that were saved", index+1, keys[i], len(got))
			}
		}
	}
	check(s.Close())
}

// Pebble counts against its cache the memtables that Views keep, and the batches that are too large for one.
func TestViewsLeaveRoomForBlocks(t *testing.T) {
	for _, size := range []int{1, 7 << 20} {
		opts := testOptions(vfs.NewMem())
		opts.FlushSize = 8 << 20
		s := must(openFormatted(opts).OpenStore(0))
		var views []*View
		for index := range uint64(10) {
			check(s.Save(nil, index+1, []Record{{Key: fmt.Append(nil, index), Value: []byte("v")}, {Key: []byte("z"), Value: make([]byte, size)}}))
			views = append(views, must(s.View()))
			check(s.Sync())
		}
		if must(s.Get("0")); s.live.blocks.cache.Size() == 0 {
			t.Errorf("after saves of %d bytes the cache has kept no block", size)
		}
		for _, v := range views {
			check(v.Close())
		}
		if s.live.measure(); s.live.blocks.added > 4*12<<20 {
			t.Errorf("after saves of %d bytes the cache is left with %d more", size, s.live.blocks.added)
		}
		check(s.Close())
	}
}

func TestGetRacesInstalls(t *testing.T) {
	record := Record{Key: []byte("k"), Value: make([]byte, 1000)}
	stream, s := snapshotOf(holding(record)), openTestStore(vfs.NewMem())
	check(holding(record)(s))
	done := make(chan struct{})
	var getters sync.WaitGroup
	getters.Go(func() {
		for {
			select {
			case <-done:
				return
			default:
			}
			if got, err := s.Get("k"); err != nil || !bytes.Equal(got, record.Value) {
				t.Errorf("got %d bytes, %v", len(got), err)
				return
			}
		}
	})
	for range 20 {
		check(must(s.Stage(bytes.NewReader(stream), nil)).Install())
	}
	close(done)
	getters.Wait()
	check(s.Close())
}

// stripedStore has enough records after "m" for every goroutine to get several stripes, and some before.
func stripedStore(fs vfs.FS) {
	var records []Record
	for i := range stripedRecords {
		records = append(records, Record{Key: fmt.Appendf(nil, "%c%05d", "amz"[min(i/100, 2)], i), Value: make([]byte, 600)})
	}
	s := openTestStore(fs)
	check(errors.Join(s.Save([]byte("here"), 1, records), s.Close()))
}

const stripedRecords = 8199

func TestRangesHaveEachRecordOnceAndNoneHasMost(t *testing.T) {
	fs := vfs.NewMem()
	stripedStore(fs)
	s := openTestStore(fs)
	var keys []string
	for _, r := range must(s.Ranges(Range{From: "m"}, 16)) {
		before := len(keys)
		check(s.ScanRange(r, func(key, _ []byte) error {
			keys = append(keys, string(key))
			return nil
		}))
		if n := len(keys) - before; n > stripedRecords/4 {
			t.Errorf("%q has %d records", r, n)
		}
	}
	check(s.Close())
	if len(keys) != stripedRecords-100 || !slices.IsSorted(keys) || len(slices.Compact(keys)) != len(keys) {
		t.Errorf("%d records of %d were visited, or some twice", len(keys), stripedRecords-100)
	}
}

func TestDamagedValueIsFoundByEveryKindOfRead(t *testing.T) {
	for how, read := range map[string]func(*Store) error{
		"ScanRange": func(s *Store) error { return s.ScanRange(Range{}, newCollector().visit) },
		"GetNeighbours": func(s *Store) error {
			var keys []string
			for i := 200; i < stripedRecords; i++ {
				keys = append(keys, fmt.Sprintf("z%05d", i))
			}
			_, err := s.GetNeighbours(keys)
			return err
		},
		"Get": func(s *Store) (err error) {
			for i := 200; i < stripedRecords && err == nil; i++ {
				_, err = s.Get(fmt.Sprintf("z%05d", i))
			}
			return err
		},
	} {
		fs := vfs.NewMem()
		stripedStore(fs)
		for _, file := range filesIn(fs, storeName(1)) {
			if strings.HasSuffix(file, blobSuffix) {
				flipBit(fs, file, len(readFile(fs, file))/2)
			}
		}
		s := openTestStore(fs)
		if err := read(s); !errors.Is(err, ErrDamaged) || !errors.Is(s.Close(), ErrDamaged) {
			t.Errorf("%s: got %v", how, err)
		}
	}
}

// storeOfTwoTables has the keys a0 to a29 in one table, and b0 to b29 in another.
// It is the disk as it first held both, since a compaction may soon merge them.
func storeOfTwoTables() *vfs.MemFS {
	disk := newTestDisk(vfs.NewCrashableMem())
	s := openTestStore(disk)
	var images []*vfs.MemFS
	disk.cutPowerAtEverySync(func(image *vfs.MemFS) { images = append(images, image) })
	for table, prefix := range []string{"a", "b"} {
		var records []Record
		for i := range 30 {
			records = append(records, Record{Key: fmt.Append(nil, prefix, i), Value: []byte("v")})
		}
		check(errors.Join(s.Save(nil, uint64(table+1), records), s.Sync()))
	}
	check(s.Close())
	return images[slices.IndexFunc(images, func(image *vfs.MemFS) bool {
		s := openTestStore(afterPowerCut(image))
		defer func() { check(s.Close()) }()
		return s.Durable() == 2
	})]
}

// A scan reads no filter. Damage there once let a replica start, only to stop at its first Get.
func TestAStoreThatLoadsCanBeReadByKey(t *testing.T) {
	mem := storeOfTwoTables()
	tables := slices.DeleteFunc(filesIn(mem, storeName(1)), func(file string) bool { return !strings.HasSuffix(file, ".sst") })
	if len(tables) != 2 {
		t.Fatalf("the store was to have two tables, but has %v", tables)
	}
	for _, file := range tables {
		for at := 0; at < len(readFile(mem, file)); at += 16 {
			fs := afterPowerCut(mem)
			flipBit(fs, file, at)
			s, err := must(OpenDir(testPath, testID, testOptions(fs))).OpenStore(0)
			if err != nil {
				continue
			}
			_, loadErr := s.Load(func(_, _ []byte) error { return nil })
			_, firstErr := s.Get("a1")
			_, secondErr := s.Get("b1")
			err = cmp.Or(firstErr, secondErr)
			if _ = s.Close(); loadErr == nil && err != nil {
				t.Fatalf("with byte %d of %s flipped the store loaded, and then: %v", at, file, err)
			}
		}
	}
}
