package storage

import (
	"bytes"
	"errors"
	"fmt"
	"path"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"
)

// A frameLocation is where one frame of a Log lies.
type frameLocation struct {
	file     string
	from, to int
}

// writeFrames returns a disk whose closed Log has one frame for each list of entries.
func writeFrames(segmentSize int64, frames ...[]*raftpb.Entry) (*vfs.MemFS, []frameLocation) {
	disk := newLogDisk()
	opts := testOptions(disk)
	opts.SegmentSize = segmentSize
	l, _, err := openTestLog(opts)
	check(err)
	var places []frameLocation
	for _, entries := range frames {
		at := frameLocation{file: path.Join(testPath, logName, l.summary.current().id.name()), from: int(l.size())}
		check(l.Append(nil, entries, nil))
		at.to = int(l.size())
		places = append(places, at)
		check(l.Sync())
	}
	check(l.Close())
	return disk.mem, places
}

// salvagedAfter describes the entries that salvage finds after one, as index/term.
func salvagedAfter(fs vfs.FS, index, term uint64) string {
	var pieces logFragments
	check(pieces.read(folder{fs, testPath}.sub(logName)))
	var found []string
	for _, e := range pieces.after(index, term) {
		found = append(found, fmt.Sprintf("%d/%d", e.GetIndex(), e.GetTerm()))
	}
	return fmt.Sprint(found)
}

// The Store is at entry 3. Damage costs the entries from the damaged one on, and only if the Store lacks that one.
func TestSalvageLosesOnlyWhatFollowsDamageThatMatters(t *testing.T) {
	var frames [][]*raftpb.Entry
	for index := range uint64(7) {
		frames = append(frames, entriesOf(index+1, 1, make([]byte, 30)))
	}
	all := []string{"4/1", "5/1", "6/1", "7/1"}
	mem, places := writeFrames(200, frames...)
	for _, file := range filesIn(mem, logName) {
		for offset := range readFile(mem, file) {
			want := all
			hit := slices.IndexFunc(places, func(p frameLocation) bool { return p.file == file && p.from <= offset && offset < p.to })
			if hit >= 3 {
				want = all[:hit-3]
			}
			fs := afterPowerCut(mem)
			flipBit(fs, file, offset)
			if got := salvagedAfter(fs, 3, 1); got != fmt.Sprint(want) {
				t.Fatalf("%s damaged at %d: found %s, want %s", file, offset, got, want)
			}
		}
	}
}

func TestSalvageNeverJoinsTwoHistories(t *testing.T) {
	for _, segmentSize := range []int64{1, 16 << 10} {
		mem, places := writeFrames(segmentSize,
			entriesOf(1, 1, nil, nil, nil),
			entriesOf(2, 2, nil, nil), // overwrites the first master's last two
			entriesOf(4, 2, nil),
		)
		expect := func(fs vfs.FS, index, term uint64, want string) {
			t.Helper()
			if got := salvagedAfter(fs, index, term); got != want {
				t.Errorf("segments of %d: after %d/%d found %s, want %s", segmentSize, index, term, got, want)
			}
		}
		expect(mem, 1, 1, "[2/2 3/2 4/2]")
		flipped, removed := afterPowerCut(mem), afterPowerCut(mem)
		flipBit(flipped, places[1].file, places[1].to-1)
		expect(flipped, 1, 1, "[2/1 3/1]")
		expect(flipped, 2, 2, "[]")
		expect(flipped, 3, 2, "[4/2]")
		expect(flipped, 3, 1, "[]")
		if places[1].file != places[0].file {
			check(removed.Remove(places[1].file))
			expect(removed, 1, 1, "[2/1 3/1]")
		}
	}
}

func TestSalvageAgreesWithRecoveryOnASoundLog(t *testing.T) {
	for seed := range uint64(20) {
		script, disk := newLogScript(seed, 3000), newLogDisk()
		check(script.run(script.reopen(t, testOptions(disk)), 150))
		var pieces logFragments
		check(pieces.read(folder{disk, testPath}.sub(logName)))
		got := script.now()
		got.Entries = pieces.after(got.BaseIndex, got.BaseTerm)
		script.expect(t, &got)
	}
}

func TestSalvageLearnsTheSecretFromASpare(t *testing.T) {
	disk := newLogDisk()
	l := newLogScript(0, 0).reopen(t, testOptions(disk))
	check(l.Reset(1, 1))
	appendSynced(l, 2, nil)
	flipBit(disk, path.Join(testPath, logName, l.summary.current().id.name()), 0)
	if got := salvagedAfter(disk, 1, 1); got != "[2/1]" {
		t.Errorf("found %s in %v", got, filesIn(disk, logName))
	}
}

func TestSalvageNeedsOnlyTheStoreAndChangesNothing(t *testing.T) {
	for _, lost := range []string{"", identityName, liveStoreName, logName} {
		disk := filledDisk()
		if lost != "" {
			check(disk.RemoveAll(path.Join(testPath, lost)))
		}
		disk.beforeChange(func(op errorfs.Op) error {
			t.Errorf("changed %s", op.Path)
			return nil
		})
		s := must(OpenSalvage(testPath, testOptions(disk)))
		if s.Store.Index != 1 || (len(s.Warnings) > 0) != (lost != "") {
			t.Errorf("without %q: the store is at %d, with warnings %q", lost, s.Store.Index, s.Warnings)
		}
		check(s.Close())
	}
}

func TestSalvageRefusesAnOlderFormat(t *testing.T) {
	root := folder{filledDisk(), testPath}
	check(errors.Join(root.writeTempLabel(identityName, identityLabel{Format: 2}), root.commitLabel(identityName)))
	if _, err := OpenSalvage(testPath, testOptions(root.fs)); !errors.Is(err, ErrOlderFormat) {
		t.Errorf("got %v", err)
	}
}

func TestSalvagedSnapshotHasTheStoreWithItsChanges(t *testing.T) {
	set := func(key, value string) Record { return Record{Key: []byte(key), Value: []byte(value)} }
	remove := func(key string) Record { return Record{Key: []byte(key), Delete: true} }
	fs := vfs.NewMem()
	d := openFormatted(testOptions(fs))
	store := must(d.OpenStore(0))
	check(errors.Join(store.Save(nil, 1, []Record{set("b", "old"), set("d", "old"), set("f", "old")}), store.Close(), d.Close()))

	s := must(OpenSalvage(testPath, testOptions(fs)))
	var snapshot bytes.Buffer
	changes := []Record{set("a", "new"), set("b", "new"), remove("c"), remove("d"), set("g", "new"), remove("h")}
	check(errors.Join(WriteSnapshotOf(t.Context(), &snapshot, Position{Index: 9}, s.Store.Scan, changes), s.Close()))
	var got []string
	at := must(ReadSnapshot(&snapshot, func(key, value []byte) error {
		got = append(got, fmt.Sprintf("%s=%s", key, value))
		return nil
	}))
	if fmt.Sprint(got) != "[a=new b=new f=old g=new]" || at.Index != 9 {
		t.Errorf("got %v at %d", got, at.Index)
	}
}

// A badBlockFS refuses to read one block of one file, as a failing disk does.
type badBlockFS struct {
	vfs.FS
	file  string
	block int64
}

func (fs badBlockFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, opts...)
	if err != nil || name != fs.file {
		return file, err
	}
	return &badBlockFile{File: file, from: fs.block * 4096, to: (fs.block + 1) * 4096}, nil
}

type badBlockFile struct {
	vfs.File
	from, to, offset int64
}

func (f *badBlockFile) Read(p []byte) (int, error) {
	n, err := f.ReadAt(p, f.offset)
	f.offset += int64(n)
	return n, err
}

func (f *badBlockFile) ReadAt(p []byte, offset int64) (int, error) {
	if offset >= f.to || offset+int64(len(p)) <= f.from {
		return f.File.ReadAt(p, offset)
	}
	n, _ := f.File.ReadAt(p[:max(f.from-offset, 0)], offset)
	return n, syscall.EIO
}

func TestSalvageReadsPastABlockThatTheDiskRefuses(t *testing.T) {
	var frames [][]*raftpb.Entry
	for index := range uint64(7) {
		frames = append(frames, entriesOf(index+1, 1, make([]byte, 5000)))
	}
	mem, places := writeFrames(1<<20, frames...)
	for block := range int64(3) { // these hold nothing after entry 3
		if got := salvagedAfter(badBlockFS{mem, places[0].file, block}, 3, 1); got != "[4/1 5/1 6/1 7/1]" {
			t.Errorf("without block %d: found %s", block, got)
		}
	}
}

func TestSalvageDoesWithoutLabelsThatTheDiskRefuses(t *testing.T) {
	for _, label := range []string{identityName, liveStoreName} {
		s, err := OpenSalvage(testPath, testOptions(badBlockFS{filledDisk(), path.Join(testPath, label), 0}))
		if err != nil {
			t.Errorf("without %s: %v", label, err)
			continue
		}
		if s.Store.Index != 1 || len(s.Warnings) != 1 {
			t.Errorf("without %s: the store is at %d, with warnings %q", label, s.Store.Index, s.Warnings)
		}
		check(s.Close())
	}
}
