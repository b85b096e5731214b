package storage

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sys/unix"
)

var (
	benchScale  = flag.Float64("scale", 0.1, "the benchmarks' share of 2 GB in each replica")
	benchSteady = flag.Duration("steady", 20*time.Second, "how long each steady phase of BenchmarkTallowmere runs")
)

func BenchmarkFirstStart(b *testing.B) {
	for b.Loop() {
		b.StopTimer()
		path := b.TempDir()
		b.StartTimer()
		r := startBenchReplica(path)
		b.StopTimer()
		r.close()
		b.StartTimer()
	}
}

// BenchmarkTallowmere runs five replicas' storage on one disk, through the phases
// of the main workload. Use -benchtime 1x.
func BenchmarkTallowmere(b *testing.B) {
	replicas := make([]*benchReplica, 5)
	for i := range replicas {
		replicas[i] = startBenchReplica(b.TempDir())
		defer replicas[i].close()
	}
	phase := func(name string, work func(*benchReplica)) {
		b.Run(name, func(b *testing.B) {
			var running sync.WaitGroup
			disk := replicas[0].disk
			written := disk.written.Load()
			before, _ := replicas[0].store.current().progress()
			for _, r := range replicas {
				r.syncs = nil
				running.Go(func() { work(r) })
			}
			running.Wait()
			reportSyncs(b, replicas)
			after, _ := replicas[0].store.current().progress()
			b.ReportMetric(float64(after.bytes-before.bytes)/1e6, "saved-MB")
			b.ReportMetric(float64(disk.written.Load()-written)/1e6, "store-wrote-MB")
		})
	}
	phase("bulk", (*benchReplica).bulkLoad)
	phase("steady", func(r *benchReplica) { r.steady(true) })
	phase("log-alone", func(r *benchReplica) { r.steady(false) })

	store := replicas[0].store
	b.Run("load", func(*testing.B) { must(store.Load(func(_, _ []byte) error { return nil })) })
	b.Run("cold-load", func(b *testing.B) {
		evict(store.current().dir)
		b.ResetTimer()
		must(store.Load(func(_, _ []byte) error { return nil }))
	})
	b.Run("snapshot", func(*testing.B) {
		view := must(store.View())
		r, w := io.Pipe()
		sent := make(chan error)
		go func() { sent <- view.WriteSnapshot(context.Background(), w, 0) }()
		must(store.Stage(r, nil)).Discard()
		check(errors.Join(<-sent, view.Close()))
	})
}

// BenchmarkCheckAtStart times what OpenStore does before it trusts a full store. Use -benchtime 1x.
func BenchmarkCheckAtStart(b *testing.B) {
	r := startBenchReplica(b.TempDir())
	r.bulkLoad()
	r.close()
	live := r.store.current()
	o := pebbleOptions(r.store.opts, newFailureLatch(), func() {})
	b.Run("warm", func(*testing.B) { must(checkManifest(live.dir, o)) })
	b.Run("cold", func(b *testing.B) {
		evict(live.dir)
		b.ResetTimer()
		must(checkManifest(live.dir, o))
	})
}

// evict takes a folder's files out of the kernel's cache.
func evict(dir folder) {
	for _, name := range must(dir.fs.List(dir.path)) {
		if file, err := dir.fs.Open(dir.join(name)); err == nil { // a compaction may have removed it
			check(errors.Join(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close()))
		}
	}
}

// reportSyncs gives how long a write waited to be synced, on a replica and on the third fastest.
func reportSyncs(b *testing.B, replicas []*benchReplica) {
	var all, majority []time.Duration
	for i := range replicas[0].syncs {
		var waits []time.Duration
		for _, r := range replicas {
			waits = append(waits, r.syncs[i])
		}
		slices.Sort(waits)
		all, majority = append(all, waits...), append(majority, waits[2])
	}
	report := func(waits []time.Duration, q float64, unit string) {
		if slices.Sort(waits); len(waits) > 0 {
			b.ReportMetric(waits[int(q*float64(len(waits)-1))].Seconds()*1e3, unit)
		}
	}
	report(all, 0.5, "p50-ms")
	report(all, 0.99, "p99-ms")
	report(all, 1, "max-ms")
	report(majority, 0.99, "majority-p99-ms")
}

// A meteredFS counts what the Store writes.
type meteredFS struct {
	vfs.FS
	written atomic.Int64
}

type meteredFile struct {
	vfs.File
	written *atomic.Int64
}

func (fs *meteredFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || strings.HasSuffix(name, blankName) {
		return file, err
	}
	return meteredFile{file, &fs.written}, nil
}

func (f meteredFile) Write(p []byte) (int, error) {
	f.written.Add(int64(len(p)))
	return f.File.Write(p)
}

type benchReplica struct {
	disk  *meteredFS
	dir   *Dir
	log   *Log
	store *Store

	rng   *rand.Rand
	noise []byte
	index uint64
	dirty map[string][]byte
	saves chan func()
	saver sync.WaitGroup
	syncs []time.Duration
}

// A benchFiles is a set of files with log-normal sizes, as in lab/workloads/tallowmere.yaml.
type benchFiles struct {
	name                 string
	count, median, sigma float64
}

var (
	benchState = benchFiles{"state", 300000, 700, 1.2}
	benchSets  = []benchFiles{{"configs", 20000, 2 << 10, 1.5}, {"addresses", 200000, 200, 0.5}, benchState, {"bundles", 12000, 100 << 10, 0.8}}
)

func startBenchReplica(path string) *benchReplica {
	r := &benchReplica{rng: rand.New(rand.NewPCG(1, 1)), dirty: map[string][]byte{}, saves: make(chan func(), 1)}
	r.noise = randomBytes(r.rng, 256<<10)
	r.disk = &meteredFS{FS: vfs.Default}
	r.dir = must(OpenDir(path, testID, Options{FS: r.disk}))
	check(r.dir.Format())
	var err error
	r.log, _, err = r.dir.OpenLog()
	check(err)
	r.store = must(r.dir.OpenStore(0))
	r.saver.Go(func() {
		for save := range r.saves {
			save()
		}
	})
	return r
}

func (r *benchReplica) close() {
	close(r.saves)
	r.saver.Wait()
	check(errors.Join(r.store.Close(), r.log.Close(), r.dir.Close()))
}

func (r *benchReplica) write(set benchFiles, file int) (size int) {
	size = min(int(set.median*math.Exp(set.sigma*r.rng.NormFloat64())), len(r.noise))
	r.index++
	check(r.log.Append(nil, []*raftpb.Entry{{Index: &r.index, Data: r.noise[:size]}}, nil))
	r.dirty[fmt.Sprintf("contents/%s/%d", set.name, file)] = r.noise[:size]
	r.dirty[fmt.Sprintf("node/%s/%d", set.name, file)] = r.noise[:40]
	return size
}

func (r *benchReplica) save() {
	index, dirty := r.index, r.dirty
	r.dirty = map[string][]byte{}
	r.saves <- func() {
		records := make([]Record, 0, len(dirty))
		for _, key := range slices.Sorted(maps.Keys(dirty)) { // as the state gives them
			records = append(records, Record{Key: []byte(key), Value: dirty[key]})
		}
		check(r.store.Save(nil, index, records))
	}
}

func (r *benchReplica) bulkLoad() {
	pending := 0
	for _, set := range benchSets {
		for file := range int(set.count * *benchScale) {
			if pending += r.write(set, file); pending > 4<<20 {
				check(errors.Join(r.log.Compact(r.store.Durable()), r.log.Sync()))
				r.save()
				pending = 0
			}
		}
	}
	r.save()
}

// steady makes five writes every millisecond, whether or not the disk keeps up.
func (r *benchReplica) steady(withStore bool) {
	start := time.Now()
	due := func(tick int) time.Time { return start.Add(time.Duration(tick) * time.Millisecond) }
	for tick, ticks := 0, int(benchSteady.Milliseconds()); tick < ticks; {
		time.Sleep(time.Until(due(tick)))
		for now := time.Now(); tick < ticks && !due(tick).After(now); tick++ {
			for range 5 {
				r.write(benchState, int(math.Pow(benchState.count**benchScale, math.Sqrt(r.rng.Float64()))))
			}
			if withStore && tick%50 == 0 {
				r.save()
			}
		}
		if withStore {
			check(r.log.Compact(r.store.Durable()))
		} else {
			clear(r.dirty)
			check(r.log.Compact(r.index - min(r.index, 20000)))
		}
		check(r.log.Sync())
		for len(r.syncs) < tick {
			r.syncs = append(r.syncs, time.Since(due(len(r.syncs))))
		}
	}
}

// BenchmarkLogAppend times the framing of one entry, which is all that Append does short of the disk.
func BenchmarkLogAppend(b *testing.B) {
	for _, size := range []int{100, 64 << 10} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			l := &Log{summary: logSummary{segments: []segmentSpan{{id: 1}}}}
			c := &change{entries: entriesOf(1, 1, make([]byte, size))}
			for b.Loop() {
				l.buf = l.buf[:0]
				l.buffer(c)
			}
		})
	}
}
