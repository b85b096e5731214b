package replica_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/history"
	"github.com/tallowmere/bastion/internal/server/loader"
	"github.com/tallowmere/bastion/internal/server/storage"
	"github.com/tallowmere/bastion/internal/server/tuning"
)

var (
	followedJob    = flag.String("job", "tallowmere", "whose files and writes BenchmarkFollower has: tallowmere or region")
	followedScale  = flag.Float64("scale", 1, "its share of those files")
	followedSteady = flag.Duration("steady", time.Minute, "for how long it overwrites them, at the job's whole rate")
	keepsHistory   = flag.Bool("history", true, "whether it keeps a history")
	profilePrefix  = flag.String("profiles", "", "the start of the names of its phases' CPU profiles")
)

// A fileSet has log-normal sizes, and is written by a Zipf law.
type fileSet struct {
	name                 string
	count, median, sigma float64
	writes               []writeRate
}

func (s fileSet) path(file int) string {
	return fmt.Sprintf("/lab/%s/d%04d/f%07d", s.name, file/1000, file)
}

type writeRate struct{ perSecond, zipf float64 }

// These are as in lab/workloads, and the region is in its burst.
var jobs = map[string][]fileSet{
	"tallowmere": {
		{"addresses", 200e3, 200, 0.5, []writeRate{{500, 0.6}}},
		{"bundles", 12e3, 100 << 10, 0.8, []writeRate{{5, 0.5}}},
		{"configs", 20e3, 2 << 10, 1.5, []writeRate{{5, 0.5}}},
		{"state", 300e3, 700, 1.2, []writeRate{{3500, 0.99}, {990, 0.7}}},
	},
	"region": {
		{"addresses", 3e6, 200, 0.5, []writeRate{{4000, 0.6}}},
		{"bundles", 8e3, 100 << 10, 0.8, []writeRate{{10, 0.5}}},
		{"configs", 100e3, 2 << 10, 1.2, []writeRate{{10, 0.5}}},
		{"heartbeats", 100e3, 300, 0, []writeRate{{8000, 0}}},
		{"state", 6.1e6, 300, 1, []writeRate{{8000, 0.99}, {30000, 0.7}}},
	},
}

// A follower has all of one that lies beyond its log: the state, the store and the history.
type follower struct {
	b       *testing.B
	state   *state.State
	store   *storage.Store
	history *history.History
	index   uint64

	saves    chan func()
	saved    chan struct{}
	isSaving bool
	saveAt   time.Time // as in a busy node
	untaken  int
}

// loneCell has no peers, and is asked nothing else.
type loneCell struct{ history.Cell }

func (loneCell) ID() uint64                              { return 1 }
func (loneCell) Peers() (_ []*pb.Address, _ *pb.Address) { return nil, nil }

func (f *follower) check(err error) {
	if err != nil {
		f.b.Fatal(err)
	}
}

func startFollower(b *testing.B) *follower {
	f := &follower{b: b, saves: make(chan func(), 1), saved: make(chan struct{}, 1)}
	f.state = state.NewWith(state.ContentsLimits{Inline: state.DefaultContentsLimits.Inline, Recent: 64 << 20, Changes: 64 << 20})
	path := b.TempDir()
	dir, err := storage.OpenDir(path, storage.Identity{Cell: "cell", Replica: "a"}, storage.Options{PlacedFrom: state.FirstContentsKey})
	f.check(err)
	f.check(dir.Format())
	f.store, err = dir.OpenStore(0)
	f.check(err)
	f.history = history.New(history.Config{FS: dir.HistoryFS(), Dir: filepath.Join(path, storage.HistoryName), Logger: slog.Default()}, loneCell{})
	var running sync.WaitGroup
	running.Go(func() { f.history.Run(b.Context()) })
	running.Go(func() {
		defer f.history.EndRecording()
		for save := range f.saves {
			save()
			f.saved <- struct{}{}
		}
	})
	b.Cleanup(func() {
		close(f.saves)
		running.Wait()
		f.check(errors.Join(f.store.Close(), dir.Close()))
	})
	return f
}

func (f *follower) apply(entry []byte) []state.Outcome {
	batch, err := state.DecodeEntry(entry)
	f.check(err)
	f.index++
	if *keepsHistory {
		f.state.NoteEventsOf(f.index)
	}
	outcomes := f.state.Apply(0, batch)
	for _, out := range outcomes {
		if out.Redo || out.Reply.GetError() != nil {
			f.b.Fatal(out.Touches, out.Reply.GetError())
		}
	}
	if len(f.saved) > 0 {
		f.finishSave()
	}
	f.untaken += len(entry)
	if !f.isSaving && (time.Now().After(f.saveAt) || f.untaken >= 16<<20) && f.state.PrepareChanges() {
		f.beginSave()
	}
	return outcomes
}

func (f *follower) finishSave() {
	if f.isSaving {
		<-f.saved
		f.state.Saved()
		f.isSaving = false
	}
}

func (f *follower) beginSave() {
	changes, index := f.state.TakeChanges(), f.index
	f.isSaving = true
	f.untaken = 0
	f.saveAt = time.Now().Add(time.Second)
	f.saves <- func() {
		if *keepsHistory {
			view := func() (history.Store, error) { return f.store.View() }
			f.history.Record(history.Save{Events: changes.Events, StoreIndex: f.store.Index(), Index: index, View: view})
		}
		if err := f.store.Save(nil, index, changes.List()); err != nil {
			panic(err)
		}
	}
}

// An entryMaker stands in for the master.
type entryMaker struct {
	version uint32
	dice    *rand.Rand
	noise   []byte
	tokens  []uint64
	request uint64
	batch   pb.Batch
	bytes   int
}

func (m *entryMaker) add(token uint64, op *pb.Op) {
	m.request++
	c := &pb.Command{Session: token, Request: m.request, Change: &pb.Change{Txn: &pb.Txn{Ops: []*pb.Op{op}}}}
	m.batch.Commands = append(m.batch.Commands, c)
	m.bytes += len(op.Contents)
}

func (m *entryMaker) write(set fileSet, file int) {
	size := min(int(set.median*math.Exp(set.sigma*m.dice.NormFloat64())), len(m.noise))
	m.add(m.tokens[m.dice.IntN(len(m.tokens))], &pb.Op{Kind: pb.Op_WRITE, Path: set.path(file), Parents: true, Contents: m.noise[:size]})
}

// draw scatters the popular files over the set.
func (m *entryMaker) draw(count, zipf float64) int {
	const prime = 1_000_003
	rank := math.Pow(1+m.dice.Float64()*(math.Pow(count, 1-zipf)-1), 1/(1-zipf))
	return int(rank) * prime % int(count)
}

func (m *entryMaker) take() []byte {
	m.batch.Version = m.version
	m.batch.Time = state.StampOf(time.Now())
	entry := pb.Encode(&m.batch)
	m.batch.Commands = m.batch.Commands[:0]
	m.bytes = 0
	return entry
}

func (f *follower) load(m *entryMaker, sets []fileSet) (files int) {
	const writers, entryBytes, mostUnsaved = 9000, 256 << 10, 256
	for i := range uint64(writers) {
		m.batch.Commands = append(m.batch.Commands, &pb.Command{Open: &pb.Open{Nonce: i, Principal: &pb.Principal{Name: "masters", Role: pb.Principal_ADMIN}}})
	}
	for _, out := range f.apply(m.take()) {
		m.tokens = append(m.tokens, out.Opened.Token)
	}
	for _, set := range sets {
		for file := range int(set.count * *followedScale) {
			m.write(set, file)
			files++
			if m.bytes < entryBytes {
				continue
			}
			if f.apply(m.take()); f.index%mostUnsaved == 0 {
				f.finishSave()
			}
		}
	}
	f.apply(m.take())
	return files
}

// overwrite returns how many changes it has applied, and the time that it took to make their entries.
func (f *follower) overwrite(m *entryMaker, sets []fileSet) (changes int, making time.Duration) {
	const gap, perSecond = 2 * time.Millisecond, 500
	start := time.Now()
	for second := range int(followedSteady.Seconds()) {
		runtime.LockOSThread()
		began := clockTime(unix.CLOCK_THREAD_CPUTIME_ID)
		entries := make([][]byte, perSecond)
		for i := range entries {
			for _, set := range sets {
				for _, w := range set.writes {
					for range int(w.perSecond/perSecond + m.dice.Float64()) {
						m.write(set, m.draw(set.count**followedScale, w.zipf))
						changes++
					}
				}
			}
			entries[i] = m.take()
		}
		making += clockTime(unix.CLOCK_THREAD_CPUTIME_ID) - began
		runtime.UnlockOSThread()
		for i, entry := range entries {
			time.Sleep(time.Until(start.Add(time.Duration(second*perSecond+i) * gap)))
			f.apply(entry)
		}
	}
	return changes, making
}

func clockTime(clock int32) time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(clock, &now) // which fails only for a wrong argument
	return time.Duration(now.Nano())
}

// procNumber returns a field of a file in /proc/self.
func procNumber(file, field string) (n float64) {
	text, _ := os.ReadFile("/proc/self/" + file)
	_, rest, _ := strings.Cut(string(text), field+":")
	_, _ = fmt.Sscan(rest, &n)
	return n
}

// phase takes work that returns how many things it has done, and the time that is not to count.
func (f *follower) phase(name string, work func() (int, time.Duration)) {
	f.b.Run(name, func(b *testing.B) {
		if *profilePrefix != "" {
			out, err := os.Create(*profilePrefix + name + ".pprof")
			f.check(errors.Join(err, pprof.StartCPUProfile(out)))
			defer out.Close()
			defer pprof.StopCPUProfile()
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		began, wrote := clockTime(unix.CLOCK_PROCESS_CPUTIME_ID), procNumber("io", "wchar")
		count, uncounted := work()
		cpu := clockTime(unix.CLOCK_PROCESS_CPUTIME_ID) - began - uncounted
		runtime.ReadMemStats(&after)
		b.ReportMetric(cpu.Seconds(), "cpu-s")
		b.ReportMetric(cpu.Seconds()*1e6/float64(count), "cpu-µs/each")
		b.ReportMetric(float64(after.TotalAlloc-before.TotalAlloc)/float64(count), "B/each")
		b.ReportMetric((procNumber("io", "wchar")-wrote)/1e6, "wrote-MB")
		b.ReportMetric(procNumber("status", "VmRSS")/1024, "resident-MiB")
	})
}

// BenchmarkFollower gives all the process's CPU for a job's bulk load, for its overwrites in real time, for reads of the
// store, for a load of that, and for one check. It has no log, consensus or sockets. Run it with -benchtime 1x.
func BenchmarkFollower(b *testing.B) {
	tuning.Start(b.Context(), tuning.Replica)
	f, sets := startFollower(b), jobs[*followedJob]
	m := &entryMaker{version: f.state.VersionToPropose(), dice: rand.New(rand.NewPCG(1, 2)), noise: make([]byte, pb.MaxFile)}
	files := 0
	f.phase("load", func() (int, time.Duration) {
		files = f.load(m, sets)
		return files, 0
	})
	f.phase("overwrite", func() (int, time.Duration) { return f.overwrite(m, sets) })
	f.finishSave()
	f.phase("get", func() (int, time.Duration) {
		const fetches, tries = 3000, 64
		found := 0
		for range fetches {
			var keys []string
			for range tries {
				set := sets[len(sets)-1]
				if path := set.path(m.draw(set.count**followedScale, 0.5)); f.state.Contents.IsSpilled(path) {
					found++
					if file := f.state.Contents.Fetch(path); !file.Try(f.store.ReadPlaced) {
						keys = append(keys, file.Key())
					}
				}
			}
			if len(keys) > 0 {
				_, err := f.store.GetAll(keys)
				f.check(err)
			}
		}
		return found, 0
	})
	for name, get := range map[string]func([]string) ([][]byte, error){"scrub": f.store.GetNeighbours, "scrub-by-filters": f.store.GetAll} {
		f.phase(name, func() (int, time.Duration) {
			const steps = 2000
			for range steps {
				var keys []string
				for _, file := range f.state.Contents.Scrub(256 << 10) {
					keys = append(keys, file.Key())
				}
				_, err := get(keys)
				f.check(err)
			}
			return steps, 0
		})
	}
	f.phase("restart", func() (int, time.Duration) {
		f.check(loader.FromStore(state.New(), f.store))
		return files, 0
	})
	f.phase("files", func() (int, time.Duration) {
		f.check(f.store.CheckFiles(context.Background(), func() {}))
		return files, 0
	})
	f.phase("sum", func() (int, time.Duration) {
		view, err := f.store.View()
		f.check(err)
		_, err = state.CheckRecords(view.Scan)
		f.check(errors.Join(err, view.Close()))
		return files, 0
	})
}
