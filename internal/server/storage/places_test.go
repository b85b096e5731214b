package storage

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A placedStore has values whose versions differ only in their bytes, as if their checksums were the same.
type placedStore struct {
	*Store
	want  map[string][]byte
	index uint64
}

const placedKeys = 400

func placedKey(i int) string { return fmt.Sprintf("c%03d", i) }

func openPlacedStore(fs vfs.FS) *Store {
	opts := testOptions(fs)
	opts.PlacedFrom = "c"
	d := openFormatted(opts)
	defer func() { check(d.Close()) }()
	return must(d.OpenStore(0))
}

func (s *placedStore) write(keys ...int) {
	s.index++
	records := []Record{{Key: []byte("b"), Value: make([]byte, 300)}}
	for _, i := range keys {
		key, size := placedKey(i), minBlobValue+i*i%700
		if i%97 == 0 {
			size = 70_000 // its block has wide offsets
		}
		s.want[key] = bytes.Repeat(fmt.Appendf(nil, "%s at %d;", key, s.index), size)[:size]
		records = append(records, Record{Key: []byte(key), Value: s.want[key]})
	}
	check(s.Save(nil, s.index, records))
}

func (s *placedStore) writeAll() {
	for i := range placedKeys {
		s.write(i)
	}
}

// countPlaced fails the test if a place has anything but the value that is wanted.
func countPlaced(t *testing.T, readPlaced func(string, []byte) bool, want map[string][]byte) (placed int) {
	t.Helper()
	for key, value := range want {
		got := make([]byte, len(value))
		if !readPlaced(key, got) {
			continue
		}
		if placed++; !bytes.Equal(got, value) {
			t.Fatalf("got %.20q, want %.20q", got, value)
		}
	}
	return placed
}

// awaitPlaces searches too, as a caller would, since that has Pebble open the files.
func (s *placedStore) awaitPlaces(t *testing.T) {
	t.Helper()
	check(s.Sync())
	for began := time.Now(); countPlaced(t, s.ReadPlaced, s.want) < len(s.want); time.Sleep(time.Millisecond) {
		for key := range s.want {
			must(s.Get(key))
		}
		if time.Since(began) > time.Minute {
			t.Fatal("some values never got a place")
		}
	}
}

func TestEveryValueGetsAPlace(t *testing.T) {
	fs := vfs.NewMem()
	s := &placedStore{Store: openPlacedStore(fs), want: map[string][]byte{}}
	s.writeAll()
	s.awaitPlaces(t)
	s.writeAll()
	s.awaitPlaces(t)

	s.live.reclaimer.rewriting.Store(true)
	check(s.live.compactAll(t.Context()))
	s.awaitPlaces(t)

	check(s.Close())
	s.Store = openPlacedStore(fs)
	s.awaitPlaces(t)
	if s.ReadPlaced("b", make([]byte, 300)) {
		t.Error("a key before PlacedFrom has a place")
	}
	check(s.Close())
}

func TestAPlaceIsNeverThatOfAnotherVersion(t *testing.T) {
	s := &placedStore{Store: openPlacedStore(vfs.NewMem()), want: map[string][]byte{}}
	s.writeAll()
	s.awaitPlaces(t)
	dice, inViews := rand.New(rand.NewPCG(1, 2)), 0
	for round := range 40 {
		view, viewed := must(s.View()), maps.Clone(s.want)
		s.live.reclaimer.rewriting.Store(round%3 == 0)
		for range 15 {
			s.write(1, dice.IntN(20), dice.IntN(placedKeys), dice.IntN(placedKeys))
			if dice.IntN(3) == 0 {
				s.Flush()
			}
			must(s.Get(placedKey(1)))
			countPlaced(t, s.ReadPlaced, s.want)
			inViews += countPlaced(t, view.ReadPlaced, viewed)
		}
		if round%4 == 0 {
			s.awaitPlaces(t)
			countPlaced(t, view.ReadPlaced, viewed)
		}
		check(view.Close())
	}
	if inViews == 0 {
		t.Error("no View could use a place")
	}
	check(s.Close())
}

// An unopenableFS refuses to open blob files, while it is told to.
type unopenableFS struct {
	vfs.FS
	refuses *atomic.Bool
}

func (fs unopenableFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	if fs.refuses.Load() && strings.HasSuffix(name, blobSuffix) {
		return nil, syscall.EMFILE
	}
	return fs.FS.Open(name, opts...)
}

func TestPlacesAreForgottenIfNewOnesCannotBeFound(t *testing.T) {
	fs := unopenableFS{vfs.NewMem(), new(atomic.Bool)}
	s := &placedStore{Store: openPlacedStore(fs), want: map[string][]byte{}}
	s.write(1, 2)
	s.awaitPlaces(t)
	fs.refuses.Store(true)
	s.write(1)
	check(s.Sync())
	for began := time.Now(); countPlaced(t, s.ReadPlaced, s.want) > 0; time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("a place has outlasted the failure")
		}
	}
	fs.refuses.Store(false)
	s.write(1, 2)
	s.awaitPlaces(t)
	check(s.Close())
}

func TestPlacesInFilesThatHaveGoneAreDropped(t *testing.T) {
	var table placeTable
	const files, each = 100, 5000
	for file := range uint32(files) {
		inUse := fileSet{file + 1: true}
		for i := range each {
			table.set(fmt.Appendf(nil, "%d/%d", file, i), file+1, 0, inUse)
		}
	}
	slots := 0
	for i := range table.shards {
		slots += len(table.shards[i].slots)
	}
	if slots > 3*each {
		t.Errorf("%d places take %d slots", each, slots)
	}
}
