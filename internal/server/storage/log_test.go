package storage

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"
)

// A logScript makes random calls on a Log, and keeps what it should hold after each.
type logScript struct {
	rng      *rand.Rand
	maxEntry int
	term     uint64
	// allowed is what recovery may find: the state at the last sync, and each since.
	allowed []Recovered
}

func newLogScript(seed uint64, maxEntry int) *logScript {
	return &logScript{rng: rand.New(rand.NewPCG(seed, 0)), maxEntry: maxEntry, term: 1, allowed: []Recovered{{}}}
}

func (s *logScript) now() Recovered { return s.allowed[len(s.allowed)-1] }

func (s *logScript) sync(l *Log) error {
	err := l.Sync()
	if err == nil {
		s.allowed = []Recovered{s.now()}
	}
	return err
}

func (s *logScript) run(l *Log, steps int) error {
	for range steps {
		if err := s.step(l); err != nil {
			return err
		}
	}
	return s.sync(l)
}

func (s *logScript) step(l *Log) error {
	next := s.now()
	n := len(next.Entries)
	switch roll := s.rng.IntN(100); {
	case roll < 30:
		return s.sync(l)
	case roll < 32:
		s.term++
		next.BaseIndex, next.BaseTerm, next.Entries = next.BaseIndex+s.rng.Uint64N(20), s.term, nil
		s.allowed = append(s.allowed, next)
		return l.Reset(next.BaseIndex, next.BaseTerm)
	case roll < 40 && n > 0:
		i := s.rng.IntN(n)
		next.BaseIndex, next.BaseTerm, next.Entries = next.Entries[i].GetIndex(), next.Entries[i].GetTerm(), next.Entries[i+1:]
		s.allowed = append(s.allowed, next)
		return l.Compact(next.BaseIndex)
	case roll < 48 && n > 0:
		s.term++
		return s.append(l, s.rng.IntN(n))
	}
	return s.append(l, n)
}

// append writes a few entries after the first keep.
func (s *logScript) append(l *Log, keep int) error {
	next := s.now()
	var entries []*raftpb.Entry
	for i := range s.rng.IntN(4) {
		entries = append(entries, &raftpb.Entry{
			Index: new(next.BaseIndex + uint64(keep+i+1)), Term: new(s.term),
			Type: new(raftpb.EntryType(s.rng.IntN(3))), Data: randomBytes(s.rng, s.rng.IntN(s.maxEntry)),
		})
		next.Entries = slices.Concat(next.Entries[:keep], entries)
	}
	var hard *raftpb.HardState
	if s.rng.IntN(4) == 0 {
		hard = &raftpb.HardState{Term: new(s.term), Vote: new(s.rng.Uint64()), Commit: new(next.BaseIndex)}
		next.HardState = hard
	}
	var meta []byte
	if s.rng.IntN(20) == 0 {
		meta = randomBytes(s.rng, s.rng.IntN(3)*8)
		next.Meta = meta
	}
	s.allowed = append(s.allowed, next)
	return l.Append(hard, entries, meta)
}

func sameLog(a, b Recovered) bool {
	x, y := a.HardState, b.HardState
	return x.GetTerm() == y.GetTerm() && x.GetVote() == y.GetVote() && x.GetCommit() == y.GetCommit() &&
		bytes.Equal(a.Meta, b.Meta) && a.BaseIndex == b.BaseIndex && a.BaseTerm == b.BaseTerm &&
		slices.EqualFunc(a.Entries, b.Entries, func(x, y *raftpb.Entry) bool {
			return x.GetIndex() == y.GetIndex() && x.GetTerm() == y.GetTerm() &&
				x.GetType() == y.GetType() && bytes.Equal(x.GetData(), y.GetData())
		})
}

// reopen recovers the Log on fs, checks it, and goes on from what it found.
func (s *logScript) reopen(t *testing.T, opts Options) *Log {
	t.Helper()
	l, got, err := openTestLog(opts)
	if err != nil {
		t.Fatal(err)
	}
	s.expect(t, got)
	s.allowed = []Recovered{*got}
	return l
}

func (s *logScript) expect(t *testing.T, got *Recovered) {
	t.Helper()
	if !slices.ContainsFunc(s.allowed, func(want Recovered) bool { return sameLog(*got, want) }) {
		t.Fatalf("recovered %d entries after %d, which is none of the %d states since the last sync",
			len(got.Entries), got.BaseIndex, len(s.allowed))
	}
}

func openTestLog(opts Options) (*Log, *Recovered, error) {
	return (&Dir{root: folder{opts.FS, testPath}, opts: opts}).OpenLog()
}

func recoverLog(fs vfs.FS) (*Recovered, error) {
	l, got, err := openTestLog(testOptions(fs))
	if err != nil {
		return nil, err
	}
	return got, l.Close()
}

func newLogDisk() *testDisk {
	disk := newTestDisk(vfs.NewCrashableMem())
	check(createLog(folder{disk, testPath}.sub(logName)))
	return disk
}

func appendSynced(l *Log, index uint64, data []byte) {
	check(l.Append(nil, []*raftpb.Entry{{Index: &index, Term: new(uint64(1)), Data: data}}, nil))
	check(l.Sync())
}

// The Log is also reopened from what a cut left, so cuts fall in recovery and on old torn tails.
func TestLogSurvivesPowerCutAtEverySync(t *testing.T) {
	torn := 0
	for seed := range uint64(4) {
		script, mem := newLogScript(seed, 3000), newLogDisk().mem
		for range 6 {
			disk := newTestDisk(mem)
			disk.cutPowerAtEverySync(func(left *vfs.MemFS) {
				got := must(recoverLog(left))
				script.expect(t, got)
				if got.TornTail {
					torn++
				}
			})
			l := script.reopen(t, testOptions(disk))
			check(script.run(l, 50))
			for range 3 {
				check(script.append(l, len(script.now().Entries)))
			}
			check(l.write())
			mem = mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 60, RNG: script.rng})
		}
	}
	if torn == 0 {
		t.Error("no cut tore a frame")
	}
}

// A failure leaves unsynced writes in memory, as a kill does. What the next
// process recovers from them must then outlive a power cut.
func TestLogFailureIsStickyAndLosesNothing(t *testing.T) {
	for n := 0; ; n++ {
		script, disk := newLogScript(7, 3000), newLogDisk()
		l := script.reopen(t, testOptions(disk))
		failed := disk.failAt(n, false)
		err := script.run(l, 120)
		if !failed() {
			return
		}
		if err != nil {
			for _, again := range []error{l.Append(nil, nil, []byte("m")), l.Sync(), l.Reset(1e6, 1), l.Compact(1e6)} {
				if !errors.Is(again, syscall.ENOSPC) {
					t.Fatalf("change %d failed with %v, and a later call gave %v", n, err, again)
				}
			}
		}
		if err := l.Close(); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("change %d failed, but Close gave %v", n, err)
		}
		script.reopen(t, testOptions(disk))
		script.reopen(t, testOptions(afterPowerCut(disk.mem)))
	}
}

func TestLogWithBackgroundRecyclingOnRealDisk(t *testing.T) {
	path, script := t.TempDir(), newLogScript(3, 3000)
	for _, maxEntry := range []int{3000, 2 << 20, 3000, 1} {
		d := must(OpenDir(path, testID, Options{SegmentSize: 16 << 10}))
		if d.Empty() {
			check(d.Format())
		}
		l, got, err := d.OpenLog()
		check(err)
		script.expect(t, got)
		if got.TornTail {
			t.Error("torn tail after a clean close")
		}
		script.maxEntry = maxEntry
		check(script.run(l, 40))
		check(errors.Join(l.Close(), d.Close()))
	}
}

// closedLog returns a disk whose Log spans several segments, some of them reused.
func closedLog(t *testing.T) (*vfs.MemFS, *logScript, logSummary) {
	script, disk := newLogScript(5, 40), newLogDisk()
	opts := testOptions(disk)
	opts.SegmentSize = 256
	l := script.reopen(t, opts)
	check(script.run(l, 150))
	for len(l.summary.segments) < 4 || l.written == 0 {
		check(errors.Join(script.append(l, len(script.now().Entries)), script.sync(l)))
	}
	check(l.Close())
	return disk.mem, script, l.summary
}

func TestLogNoticesEveryFlippedBitThatMatters(t *testing.T) {
	mem, script, _ := closedLog(t)
	noticed := 0
	for _, file := range filesIn(mem, logName) {
		for offset := range readFile(mem, file) {
			fs := afterPowerCut(mem)
			flipBit(fs, file, offset)
			if got, err := recoverLog(fs); errors.Is(err, ErrDamaged) {
				noticed++
			} else {
				script.expect(t, must(got, err))
			}
		}
	}
	if noticed == 0 {
		t.Error("no flip fell in a frame")
	}
}

func TestLogNoticesLostSegments(t *testing.T) {
	mem, _, summary := closedLog(t)
	for i, segment := range summary.segments {
		file := mem.PathJoin(testPath, logName, segment.id.name())
		losses := map[string]func(fs vfs.FS){"removed": func(fs vfs.FS) { check(fs.Remove(file)) }}
		if i < len(summary.segments)-1 {
			losses["emptied"] = func(fs vfs.FS) { writeFile(fs, file, nil) }
			losses["cut short"] = func(fs vfs.FS) { writeFile(fs, file, readFile(fs, file)[:100]) }
		}
		for how, lose := range losses {
			fs := afterPowerCut(mem)
			lose(fs)
			if _, err := recoverLog(fs); !errors.Is(err, ErrDamaged) {
				t.Errorf("%s %s: got %v", file, how, err)
			}
		}
	}
}

func TestLogOfOnlyASpareIsNotANewLog(t *testing.T) {
	fs := newLogDisk().mem
	writeFile(fs, filesIn(fs, logName)[0], make([]byte, 100))
	if _, err := recoverLog(fs); !errors.Is(err, ErrDamaged) {
		t.Errorf("got %v", err)
	}
}

// A spare still holds the frames of its last use, under a later number.
func TestSecretIsNotReadFromASpare(t *testing.T) {
	secret := newLogSecret()
	data := secret.tag(7).appendFrame(nil, 0, 0, &change{})
	for id := range segmentID(1000) {
		if got, ok := currentFrames.readSecret(id, data); ok != (id == 7) || ok && got != secret {
			t.Errorf("read as segment %d: %v", id, ok)
		}
	}
}

func TestLogCutsAndReportsTornTail(t *testing.T) {
	disk := newLogDisk()
	l := newLogScript(0, 0).reopen(t, testOptions(disk))
	appendSynced(l, 1, []byte("kept"))
	whole := int(l.written)
	appendSynced(l, 2, []byte("torn"))
	file := disk.PathJoin(testPath, logName, l.summary.current().id.name())
	expectTorn := func(fs vfs.FS, offset int) {
		if got := must(recoverLog(fs)); len(got.Entries) != 1 || !got.TornTail {
			t.Errorf("broken at %d: %d entries, torn %v", offset, len(got.Entries), got.TornTail)
		}
		if got := must(recoverLog(fs)); len(got.Entries) != 1 || got.TornTail {
			t.Errorf("broken at %d, second start: %d entries, torn %v", offset, len(got.Entries), got.TornTail)
		}
	}
	for offset := whole; offset < int(l.written); offset++ {
		fs := afterPowerCut(disk.mem)
		flipBit(fs, file, offset)
		expectTorn(fs, offset)
		fs = afterPowerCut(disk.mem)
		writeFile(fs, file, readFile(fs, file)[:offset])
		if offset >= whole+lengthAt { // less than a tag leaves no trace
			expectTorn(fs, offset)
		} else if got := must(recoverLog(fs)); len(got.Entries) != 1 {
			t.Errorf("cut at %d: %d entries", offset, len(got.Entries))
		}
	}
}

func TestLogReusesSegmentsAndBoundsSpares(t *testing.T) {
	disk := newLogDisk()
	l := newLogScript(0, 0).reopen(t, testOptions(disk))
	index := uint64(0)
	write := func(n int, retain uint64) {
		for range n {
			index++
			check(l.Compact(index - min(index, retain)))
			appendSynced(l, index, make([]byte, 2000))
		}
	}
	write(200, 200)
	write(50, 20)
	if files := filesIn(disk, logName); len(files) > maxSpares+5 {
		t.Errorf("%d files for 20 entries", len(files))
	}
	disk.beforeChange(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate {
			t.Errorf("created %s under steady load", op.Path)
		}
		return nil
	})
	write(200, 20)
}

func TestLogGivesBackTheRoomThatLargeSyncsTook(t *testing.T) {
	disk := newLogDisk()
	opts := testOptions(disk)
	l := newLogScript(0, 0).reopen(t, opts)
	const entries = 2 * maxSpares
	for index := range uint64(entries) {
		appendSynced(l, index+1, make([]byte, 10*opts.SegmentSize))
	}
	appendSynced(l, entries+1, nil)
	check(l.Compact(entries + 1))
	check(l.Sync())
	size, err := folder{disk, testPath}.size(isReplicaData)
	check(err)
	if size > maxSpares*opts.SegmentSize*3/2 {
		t.Errorf("an empty log with segments of %d bytes takes %d", opts.SegmentSize, size)
	}
}

func TestLogSyncDoesNotWaitForRecycling(t *testing.T) {
	stuck := make(chan struct{})
	opts := testOptions(newLogDisk().mem)
	opts.InlineMaintenance = false
	l := newLogScript(0, 0).reopen(t, opts)
	l.recycler.dir.fs = errorfs.Wrap(opts.FS, errorfs.InjectorFunc(func(errorfs.Op) error { <-stuck; return nil }))
	for index := range uint64(30) {
		appendSynced(l, index+1, make([]byte, 2000))
	}
	close(stuck)
	check(l.Close())
	if got := must(recoverLog(opts.FS)); len(got.Entries) != 30 {
		t.Errorf("recovered %d entries of 30", len(got.Entries))
	}
}

// The input is tried both as a segment and, to get past the checksums, as a frame's payload.
func FuzzSegment(f *testing.F) {
	const id segmentID = 1
	tag := logSecret(0xba57109c).tag(id)
	opening := tag.appendFrame(nil, 0, 0, &change{flags: setsStart, start: logStart{segment: id}})
	c := &change{flags: setsHard | setsMeta, meta: []byte("m"), entries: []*raftpb.Entry{{Index: new(uint64(1)), Data: []byte("x")}}}
	f.Add(c.appendTo(nil))
	f.Add(tag.appendFrame(slices.Clone(opening), int64(len(opening)), 0, c))
	f.Fuzz(func(t *testing.T, input []byte) {
		framed := slices.Concat(opening, make([]byte, frameHeaderLen), input)
		tag.sealFrame(framed[len(opening):], int64(len(opening)), 0)
		for _, segment := range [][]byte{input, framed} {
			fs := newLogDisk().mem
			writeFile(fs, fs.PathJoin(testPath, logName, id.name()), segment)
			salvagedAfter(fs, 0, 0) // it reads what recovery refuses, and must not panic either
			got, err := recoverLog(fs)
			if errors.Is(err, ErrDamaged) {
				continue
			}
			for i, e := range must(got, err).Entries {
				if e.GetIndex() != got.BaseIndex+uint64(i)+1 {
					t.Fatalf("entry %d after base %d has index %d", i, got.BaseIndex, e.GetIndex())
				}
			}
			if !sameLog(*got, *must(recoverLog(fs))) {
				t.Fatal("a second recovery differs from the first")
			}
		}
	})
}

func TestSmallSyncsSeldomLengthenTheFirstSegment(t *testing.T) {
	script, disk := newLogScript(5, 3000), newLogDisk()
	options := func(disk *testDisk) Options {
		opts := testOptions(disk)
		opts.SegmentSize = 16 << 20
		return opts
	}
	l := script.reopen(t, options(disk))
	const syncs = 400
	lengths := map[int64]bool{}
	for range syncs {
		check(script.append(l, len(script.now().Entries)))
		check(l.Sync())
		lengths[must(l.file.Stat()).Size()] = true
	}
	if len(lengths) > syncs/4 {
		t.Errorf("%d of %d syncs lengthened the file", len(lengths), syncs)
	}
	last := l.summary.last
	got := must(recoverLog(disk.mem.CrashClone(vfs.CrashCloneCfg{})))
	if got.TornTail || got.BaseIndex+uint64(len(got.Entries)) != last {
		t.Errorf("after a power cut it has %d entries of %d, and a torn tail: %v", len(got.Entries), last, got.TornTail)
	}
}
