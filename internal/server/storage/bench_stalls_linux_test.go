package storage

import (
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pagecache"
)

func openRealLog(path string) (*Dir, *Log) {
	d := must(OpenDir(path, testID, Options{}))
	if d.Empty() {
		check(d.Format())
		check(d.RaiseVersion(begunVersion))
	}
	l, _, err := d.OpenLog()
	check(err)
	return d, l
}

// reportStalls times work b.N times beside a Log that syncs every millisecond, and reports the slowest sync of the median and of the worst time.
func reportStalls(b *testing.B, prepare, work func()) {
	d, l := openRealLog(b.TempDir())
	var slowest []time.Duration
	for range b.N {
		b.StopTimer()
		prepare()
		b.StartTimer()
		began, done := clock.Now(), make(chan struct{})
		go func() { work(); close(done) }()
		for isDone := false; !isDone; {
			appendSynced(l, l.summary.last+1, make([]byte, 1000))
			select {
			case <-done:
				isDone = true
			case <-time.After(time.Millisecond):
			}
		}
		slowest = append(slowest, d.SlowestSyncSince(began).Took)
	}
	slices.Sort(slowest)
	b.ReportMetric(slowest[b.N/2].Seconds()*1e3, "median-stall-ms")
	b.ReportMetric(slowest[b.N-1].Seconds()*1e3, "worst-stall-ms")
	check(inOrder(l.Close, d.Close))
}

// BenchmarkRemoval has five replicas on one disk remove a large table each, or many segments, at the same moment. Use -benchtime 5x.
func BenchmarkRemoval(b *testing.B) {
	const replicas, each = 5, 128 << 20
	for _, size := range []int{each, 16 << 20} {
		for _, inSteps := range []bool{false, true} {
			fs := vfs.Default
			if inSteps {
				fs = withGradualRemoval(fs, &fullDisk{})
			}
			b.Run(fmt.Sprintf("MiB=%d/inSteps=%v", size>>20, inSteps), func(b *testing.B) {
				root := folder{fs, b.TempDir()}
				eachFile := func(do func(dir folder, name string)) {
					var running sync.WaitGroup
					for replica := range replicas {
						running.Go(func() {
							for file := range each / size {
								do(root, fmt.Sprint(replica, "-", file))
							}
						})
					}
					running.Wait()
				}
				data := make([]byte, size)
				write := func(dir folder, name string) { check(dir.write(name, data)) }
				remove := func(dir folder, name string) {
					check(inOrder(func() error { return fs.Remove(dir.join(name)) }, dir.sync))
				}
				reportStalls(b, func() { eachFile(write) }, func() { eachFile(remove) })
			})
		}
	}
}

// BenchmarkRestart opens a Log of 200 MiB that has nine spares, on the disk of another. Use -benchtime 5x.
func BenchmarkRestart(b *testing.B) {
	const spareMiB, keptMiB = 150, 200
	path := b.TempDir()
	d, l := openRealLog(path)
	data := make([]byte, 1<<20)
	for index := range uint64(spareMiB + keptMiB) {
		appendSynced(l, index+1, data)
	}
	check(l.Compact(spareMiB))
	check(inOrder(l.Close, d.Close))
	reportStalls(b, func() {}, func() {
		d, l := openRealLog(path)
		check(inOrder(l.Close, d.Close))
	})
}

// BenchmarkBackup writes and syncs a file of 512 MiB on a Log's disk. Use -benchtime 3x.
func BenchmarkBackup(b *testing.B) {
	for _, isSteady := range []bool{false, true} {
		b.Run(fmt.Sprint("steady=", isSteady), func(b *testing.B) {
			dir, chunk := b.TempDir(), make([]byte, chunkTarget)
			reportStalls(b, func() {}, func() {
				file := must(os.CreateTemp(dir, "backup"))
				w := io.Writer(file)
				if isSteady {
					w = pagecache.NewSteadyWriter(file)
				}
				for range 512 << 20 / len(chunk) {
					must(w.Write(chunk))
				}
				check(inOrder(file.Sync, file.Close))
			})
		})
	}
}
