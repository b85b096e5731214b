package storage

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sys/unix"
)

// These are as in lab/workloads/region.yaml.
var (
	regionState     = benchFiles{"state", 6_100_000, 300, 1}
	regionAddresses = benchFiles{"addresses", 3_000_000, 200, 0.5}
	regionSets      = []benchFiles{{"configs", 100_000, 2 << 10, 1.2}, regionAddresses, regionState, {"bundles", 8000, 100 << 10, 0.8}}
)

const regionChangesPerMs = 52

// BenchmarkRegion runs one replica's storage through the burst of the region workload, with
// no name more popular than another, and then copies it. Use -benchtime 1x. At -scale 1 it takes 15 GB.
func BenchmarkRegion(b *testing.B) {
	r := startBenchReplica(b.TempDir())
	defer r.close()
	db := r.store.current()
	phase := func(name string, work func(b *testing.B)) {
		b.Run(name, func(b *testing.B) {
			written, cpu := r.disk.written.Load(), cpuTime()
			before, _ := db.progress()
			work(b)
			after, _ := db.progress()
			b.ReportMetric((cpuTime() - cpu).Seconds(), "cpu-s")
			b.ReportMetric(float64(after.bytes-before.bytes)/1e6, "saved-MB")
			b.ReportMetric(float64(r.disk.written.Load()-written)/1e6, "wrote-MB")
			b.ReportMetric(float64(db.usage().current)/1e6, "size-MB")
			b.ReportMetric(float64(db.pebble.Metrics().ReadAmp()), "read-amp")
		})
	}
	phase("bulk", func(*testing.B) { r.loadRegion() })
	phase("burst", r.regionBurst)
	phase("get", func(b *testing.B) {
		const gets = 20_000
		for range gets {
			must(r.store.Get("7" + regionPath(regionState, rand.N(int(regionState.count**benchScale)))))
		}
		b.ReportMetric(b.Elapsed().Seconds()*1e6/gets, "µs/get")
	})
	phase("send", func(*testing.B) {
		view := must(r.store.View())
		check(errors.Join(view.WriteSnapshot(context.Background(), io.Discard, 0), view.Close()))
	})
	phase("snapshot", func(*testing.B) {
		view := must(r.store.View())
		in, out := io.Pipe()
		sent := make(chan error)
		go func() { sent <- view.WriteSnapshot(context.Background(), out, 0) }()
		must(r.store.Stage(in, nil)).Discard()
		check(errors.Join(<-sent, view.Close()))
	})
}

func cpuTime() time.Duration {
	var used unix.Rusage
	check(unix.Getrusage(unix.RUSAGE_SELF, &used))
	return time.Duration(used.Utime.Nano() + used.Stime.Nano())
}

func regionPath(set benchFiles, file int) string {
	return fmt.Sprintf("/lab/%s/%d/%d", set.name, file/1000, file)
}

// writeRegionFile adds the records of one write. As in the state, contents of over 256 bytes have their own.
func (r *benchReplica) writeRegionFile(set benchFiles, file int) (size int) {
	const nodeBytes, inlineBytes = 60, 256
	size = min(int(set.median*math.Exp(set.sigma*r.rng.NormFloat64())), len(r.noise))
	path := regionPath(set, file)
	if size <= inlineBytes {
		r.dirty["4"+path] = r.noise[:nodeBytes+size]
		return size
	}
	r.dirty["4"+path] = r.noise[:nodeBytes]
	r.dirty["7"+path] = r.noise[:size]
	return size
}

func (r *benchReplica) loadRegion() {
	pending := 0
	for _, set := range regionSets {
		for file := range int(set.count * *benchScale) {
			if pending += r.writeRegionFile(set, file); pending > 4<<20 {
				r.save()
				pending = 0
			}
		}
	}
	r.save()
}

// regionBurst makes an entry every millisecond, whether or not the disk keeps up.
func (r *benchReplica) regionBurst(b *testing.B) {
	start := time.Now()
	var syncs []time.Duration
	var mostUnflushed uint64
	for tick := range benchSteady.Milliseconds() {
		time.Sleep(time.Until(start.Add(time.Duration(tick) * time.Millisecond)))
		size := 0
		for range regionChangesPerMs {
			size += 100 + r.writeRegionFile(regionState, r.rng.IntN(int(regionState.count**benchScale)))
		}
		r.index++
		check(r.log.Append(nil, []*raftpb.Entry{{Index: &r.index, Data: r.noise[:min(size, len(r.noise))]}}, nil))
		if tick%100 == 0 && len(r.saves) == 0 {
			r.save()
			check(r.log.Compact(r.store.Durable()))
		}
		mostUnflushed = max(mostUnflushed, r.index-r.store.Durable())
		if began := time.Now(); began.Sub(start) < time.Duration(tick+1)*time.Millisecond || tick%20 == 0 {
			check(r.log.Sync())
			syncs = append(syncs, time.Since(began))
		}
	}
	slices.Sort(syncs)
	b.ReportMetric(syncs[len(syncs)/2].Seconds()*1e3, "sync-p50-ms")
	b.ReportMetric(syncs[len(syncs)*99/100].Seconds()*1e3, "sync-p99-ms")
	b.ReportMetric(syncs[len(syncs)-1].Seconds()*1e3, "sync-max-ms")
	b.ReportMetric(float64(mostUnflushed)/1e3, "most-unflushed-s")
}
