package history

import (
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

func processorTime() time.Duration {
	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used)
	return time.Duration(used.Utime.Nano() + used.Stime.Nano())
}

// BenchmarkAFullHistory gives the processor's time for each overwrite of a job's files, once the
// history is full and must trim as fast as it grows. It leaves out reads of the store. Run it with -benchtime=1000000x.
func BenchmarkAFullHistory(b *testing.B) {
	b.Run("tallowmere", func(b *testing.B) { fillHistory(b, 300_000, 1, 700, false) })
	b.Run("region", func(b *testing.B) { fillHistory(b, 3_000_000, 100_000, 250, false) })
	b.Run("loaded", func(b *testing.B) { fillHistory(b, 3_000_000, 100_000, 250, true) }) // 300000x pushes out the creations
}

// fillHistory writes to files, of which so many are about equally popular. After a load it is full of their creations.
func fillHistory(b *testing.B, files uint64, popular, medianSize float64, isAfterLoad bool) {
	const limit, each = 256 << 20, 500
	m := &member{name: "a", cfg: Config{FS: vfs.Default, Dir: b.TempDir(), Bytes: limit, Logger: slog.New(slog.DiscardHandler)}}
	m.rig = &rig{members: []*member{m}}
	m.start()
	defer m.stop()
	dice := rand.New(rand.NewPCG(1, 2))
	skewed := rand.NewZipf(dice, 1.01, popular, files)
	paths := make([]string, files+1)
	for i := range paths {
		paths[i] = fmt.Sprintf("/work/state/d%04d/f%06d", dice.Uint64N(files/1000+3000), i)
	}
	contents := make([]byte, pb.MaxFile)
	var checksums []uint64
	for digest := xxhash.New(); len(checksums) <= len(contents); _, _ = digest.Write([]byte{0}) {
		checksums = append(checksums, digest.Sum64())
	}
	revision, index := uint64(1<<46), uint64(1)
	record := func(events int, areCreations bool) {
		for ; events > 0; events -= each {
			s := Save{Events: state.Events{Revision: revision}, StoreIndex: index, Index: index + 1}
			index++
			for i := range uint64(each) {
				revision++
				size := min(int(medianSize*math.Exp(1.2*dice.NormFloat64())), len(contents))
				old := &pb.PastNode{Instance: revision, Generation: revision, AclGeneration: revision, Size: uint32(size), Checksum: checksums[size], Writer: "masters", HasContents: true, Contents: contents[:size]}
				e := &pb.HistoryEvent{Revision: revision, Number: pb.FirstNumberIn(index) + i, Principal: "masters", Session: revision, Path: paths[skewed.Uint64()], Old: old}
				if areCreations {
					const loaders = 16
					file := uint64(events)/loaders + i/loaders + i%loaders*files
					e.Path, e.Old = fmt.Sprintf("/work/state/d%04d/f%06d", file/1000, file), nil
				}
				s.List = append(s.List, e)
			}
			s.LastRevision = revision
			m.Record(s)
			for len(m.queue.chunks) > 2 {
				time.Sleep(time.Millisecond)
			}
		}
	}
	if isAfterLoad {
		record(int(files), true)
	} else {
		record(3*limit/int(2*medianSize+100), false)
	}
	began := processorTime()
	b.ResetTimer()
	record(b.N, false)
	b.ReportMetric(float64(processorTime()-began)/float64(b.N), "cpu-ns/event")
}
