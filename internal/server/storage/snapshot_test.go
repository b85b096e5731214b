package storage

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// withView calls use with a View of a new Store that fill has written.
func withView(fill func(*Store) error, use func(*View)) {
	s := openTestStore(vfs.NewMem())
	check(fill(s))
	view := must(s.View())
	use(view)
	check(errors.Join(view.Close(), s.Close()))
}

func holding(records ...Record) func(*Store) error {
	return func(s *Store) error { return s.Save(nil, 1, records) }
}

func snapshotOf(fill func(*Store) error) []byte {
	var stream bytes.Buffer
	withView(fill, func(v *View) { check(v.WriteSnapshot(context.Background(), &stream, 0)) })
	return stream.Bytes()
}

func snapshotAt(index uint64) []byte {
	return snapshotOf(func(s *Store) error { return saveRange(s, 0, index) })
}

// largeRecords fill several chunks.
func largeRecords() []Record {
	rng := rand.New(rand.NewPCG(0, 0))
	records := []Record{{Key: nil, Value: nil}}
	for key := range byte(10) {
		records = append(records, Record{Key: []byte{key}, Value: randomBytes(rng, 200<<10)})
	}
	return records
}

func storeFolders(fs vfs.FS) int {
	return len(slices.DeleteFunc(filesIn(fs, ""), func(name string) bool { return !strings.Contains(name, storePrefix) }))
}

func TestSnapshotCarriesOnePointInTime(t *testing.T) {
	sender, fs := openTestStore(vfs.NewMem()), vfs.NewMem()
	check(errors.Join(saveRange(sender, 0, 20), sender.Sync(), saveRange(sender, 20, 25)))
	view := must(sender.View())
	check(saveRange(sender, 25, 50))
	r, w := io.Pipe()
	sent, saved := make(chan error), make(chan error)
	go func() { sent <- view.WriteSnapshot(t.Context(), w, 0) }() // never closes w: the stream marks its own end
	go func() { saved <- saveRange(sender, 50, 200) }()

	receiver, got := openTestStore(fs), newCollector()
	check(saveRange(receiver, 0, 3))
	stale := must(receiver.View())
	staged := must(receiver.Stage(r, got.visit))
	check(errors.Join(<-sent, <-saved, staged.Install()))
	staged.Discard()
	got.expect(t, staged.Position)
	if staged.Index != 25 || receiver.Durable() != 25 {
		t.Errorf("installed index %d, durable %d, want 25", staged.Index, receiver.Durable())
	}
	if err := stale.Scan(newCollector().visit); !errors.Is(err, ErrClosed) {
		t.Errorf("view of the replaced store: got %v", err)
	}
	copied := must(receiver.View())
	there, here := newCollector(), newCollector()
	if err := errors.Join(copied.Scan(there.visit), view.Scan(here.visit)); err != nil || !reflect.DeepEqual(there, here) {
		t.Errorf("the copy's records differ (%v)", err)
	}
	check(errors.Join(stale.Close(), copied.Close(), view.Close(), sender.Close(), saveRange(receiver, 25, 30), receiver.Close()))
	if n := storeFolders(fs); n != 1 {
		t.Errorf("%d store folders are left", n)
	}
	if index := must(loadStore(t, fs, 0)); index != 30 {
		t.Errorf("restarted at %d, want 30", index)
	}
}

func TestSnapshotOfManyChunks(t *testing.T) {
	want := largeRecords()
	s := openTestStore(vfs.NewMem())
	check(must(s.Stage(bytes.NewReader(snapshotOf(holding(want...))), nil)).Install())
	got := newCollector()
	must(s.Load(got.visit))
	check(s.Close())
	for _, r := range want {
		if value, ok := got.contents[string(r.Key)]; !ok || value != string(r.Value) {
			t.Errorf("record %q did not arrive", r.Key)
		}
	}
}

func TestInstallIsAtomicUnderPowerCuts(t *testing.T) {
	stream, disk := snapshotAt(30), newTestDisk(vfs.NewCrashableMem())
	s := openTestStore(disk)
	check(errors.Join(saveRange(s, 0, 5), s.Sync()))
	var survivors []*vfs.MemFS
	disk.cutPowerAtEverySync(func(left *vfs.MemFS) { survivors = append(survivors, left) })
	check(must(s.Stage(bytes.NewReader(stream), nil)).Install())
	installed := afterPowerCut(disk.mem)
	check(s.Close())
	for _, left := range survivors {
		if index := must(loadStore(t, left, 0)); index != 5 && index != 30 || storeFolders(left) != 1 {
			t.Fatalf("restarted at %d with %d store folders", index, storeFolders(left))
		}
	}
	if index := must(loadStore(t, installed, 0)); index != 30 {
		t.Errorf("restarted at %d after Install returned", index)
	}
}

func TestRebuildIsAtomicUnderPowerCuts(t *testing.T) {
	stream, disk := snapshotAt(30), newTestDisk(vfs.NewCrashableMem())
	export := func(_ func(string) []byte, add func(Record) error) (bool, error) {
		_, err := ReadSnapshot(bytes.NewReader(stream), func(key, value []byte) error {
			return add(Record{Key: bytes.Clone(key), Value: bytes.Clone(value)})
		})
		return false, err
	}
	at := Position{Index: 30, Data: []byte(positionAt(30))}
	s := openTestStore(disk)
	check(errors.Join(saveRange(s, 0, 5), s.Sync()))
	var survivors []*vfs.MemFS
	disk.cutPowerAtEverySync(func(left *vfs.MemFS) { survivors = append(survivors, left) })

	refusal := errors.New("no")
	if err := s.Rebuild(at, export, func(*View) error { return refusal }); !errors.Is(err, refusal) {
		t.Fatalf("a check that failed gave %v", err)
	}
	refused := afterPowerCut(disk.mem)
	check(s.Rebuild(at, export, func(*View) error { return nil }))
	rebuilt := afterPowerCut(disk.mem)
	_ = s.Close() // it has stopped
	if before, after := must(loadStore(t, refused, 0)), must(loadStore(t, rebuilt, 0)); before != 5 || after != 30 {
		t.Errorf("restarted at %d after a Rebuild that failed, and at %d after one that succeeded", before, after)
	}
	for _, left := range survivors {
		if index := must(loadStore(t, left, 0)); index != 5 && index != 30 || storeFolders(left) != 1 {
			t.Fatalf("restarted at %d with %d store folders", index, storeFolders(left))
		}
	}
}

func TestStageAndInstallOnFullDisk(t *testing.T) {
	stream := snapshotAt(8)
	for n := 0; ; n++ {
		disk := newTestDisk(vfs.NewCrashableMem())
		s := openTestStore(disk)
		check(errors.Join(saveRange(s, 0, 2), s.Sync()))
		failed := disk.failAt(n, false)
		staged, err := s.Stage(bytes.NewReader(stream), nil)
		if err == nil {
			err = staged.Install()
		} else if s.Err() != nil {
			t.Fatalf("change %d: a failed Stage stopped the Store: %v", n, s.Err())
		}
		closeErr := s.Close()
		if !failed() {
			check(errors.Join(err, closeErr))
			return
		}
		if err != nil && (!errors.Is(err, syscall.ENOSPC) || errors.Is(err, ErrDamaged)) {
			t.Fatalf("change %d failed: got %v, want only a full disk", n, err)
		}
		if index := must(loadStore(t, afterPowerCut(disk.mem), 0)); index != 8 && (index != 2 || err == nil) {
			t.Fatalf("change %d failed: restarted at %d after Install gave %v", n, index, err)
		}
	}
}

func TestRefusedSnapshotLeavesNothingBehind(t *testing.T) {
	stream, fs := snapshotAt(10), vfs.NewMem()
	s := openTestStore(fs)
	must(s.Stage(bytes.NewReader(stream), nil)).Discard()
	if _, err := s.Stage(bytes.NewReader(stream[:len(stream)-1]), nil); !errors.Is(err, ErrBadSnapshot) {
		t.Errorf("short stream: got %v", err)
	}
	refusal := errors.New("no")
	if _, err := s.Stage(bytes.NewReader(stream), func(_, _ []byte) error { return refusal }); !errors.Is(err, refusal) {
		t.Errorf("failing visit: got %v", err)
	}
	check(s.Close())
	if storeFolders(fs) != 1 || must(loadStore(t, fs, 0)) != 0 {
		t.Errorf("the directory changed: %v", filesIn(fs, ""))
	}
}

func TestSnapshotNoticesEveryFlipAndCut(t *testing.T) {
	stream := snapshotOf(holding(Record{Key: []byte("a"), Value: []byte("one")}, Record{Key: []byte("b")}))
	for bit := range 8 * len(stream) {
		flipped := slices.Clone(stream)
		flipped[bit/8] ^= 1 << (bit % 8)
		for _, bad := range [][]byte{flipped, stream[:bit/8]} {
			if _, err := ReadSnapshot(bytes.NewReader(bad), nil); !errors.Is(err, ErrBadSnapshot) {
				t.Fatalf("bit %d: got %v", bit, err)
			}
		}
	}
}

// forge makes a stream with good checksums around any payloads.
func forge(version uint32, position, records []byte) io.Reader {
	var stream bytes.Buffer
	out := chunkWriter{w: &stream, digest: xxhash.New(), buf: le.AppendUint32([]byte(snapshotMagic), version)}
	for i, payload := range [][]byte{position, records, nil} {
		out.begin([]byte{positionChunk, recordsChunk, endChunk}[i])
		out.buf = append(out.buf, payload...)
		check(out.send(context.Background()))
	}
	return &stream
}

func TestSnapshotOfNewerFormat(t *testing.T) {
	if _, err := ReadSnapshot(forge(snapshotVersion+1, nil, nil), nil); !errors.Is(err, ErrNewerFormat) {
		t.Errorf("got %v", err)
	}
}

func TestSnapshotIsPacedAndCancellable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		withView(holding(largeRecords()...), func(v *View) {
			start := time.Now()
			check(v.WriteSnapshot(t.Context(), io.Discard, 200<<10))
			if took := time.Since(start).Round(time.Second); took != 10*time.Second {
				t.Errorf("ten seconds' worth took %v", took)
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			if err := v.WriteSnapshot(ctx, io.Discard, 200<<10); !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("got %v, want the context's error", err)
			}
		})
	})
}

// The input is tried as a stream and, to get past the checksums, as each kind of payload.
func FuzzSnapshot(f *testing.F) {
	position := Position{Index: 1}.appendTo(nil)
	f.Add(snapshotOf(holding(Record{Key: []byte("a"), Value: []byte("one")})))
	f.Add(position)
	f.Add([]byte("\x01a\x00\x01b\x01x"))
	f.Add([]byte("\x01a\x00\x01a\x00"))
	f.Fuzz(func(t *testing.T, input []byte) {
		for _, r := range []io.Reader{bytes.NewReader(input), forge(snapshotVersion, input, nil), forge(snapshotVersion, position, input)} {
			_, err := ReadSnapshot(r, newCollector().visit)
			if err != nil && !errors.Is(err, ErrBadSnapshot) && !errors.Is(err, ErrNewerFormat) {
				t.Fatal(err)
			}
		}
	})
}
