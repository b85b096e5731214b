// Package tuning fits Go's runtime to a replica or a proxy: its threads, its
// garbage and its pages. Nothing here changes what a server does.
package tuning

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/hugepage"
)

const (
	// A server's work is short bursts between system calls. Given more threads
	// than this, Go spends more on waking and spinning them than they save.
	maxThreads = 8

	// Garbage may pile up to this share of the live heap. Go's default, as much
	// again, is more than a quiet server needs.
	garbagePercent = 25
	// Or to what is made in this long, so that a busy one is seldom collecting.
	garbageTime = 10 * time.Second
	// That allowance shrinks only this slowly. Memory that Go gives back to the
	// system and then wants again has lost its huge pages.
	garbageMemory = 10 * time.Minute
	minGarbage    = 64 << 20

	tuneEvery = 250 * time.Millisecond
)

// A Heap says how much of a server's heap gets huge pages, and the most
// garbage that it may keep for being busy.
type Heap struct{ huge, maxGarbage uint64 }

// The heaps of the two kinds of server.
var (
	Replica = Heap{16 << 30, 1 << 30}
	Proxy   = Heap{1 << 30, minGarbage}
)

// Start tunes the process until ctx ends, in whatever GOMAXPROCS and GOGC have
// left unsaid. Call it once, before the heap has grown.
func Start(ctx context.Context, kind Heap) {
	hugepage.Reserve(kind.huge)
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) > maxThreads {
		runtime.GOMAXPROCS(maxThreads)
	}
	go lullMonitor(ctx)
	if os.Getenv("GOGC") == "" {
		go paceCollector(ctx, kind.maxGarbage)
	}
}

func paceCollector(ctx context.Context, maxGarbage uint64) {
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	var made, lately uint64 // in all, and in about the last garbageTime
	var garbage uint64
	for last, ok := 0, true; ok; ok = clock.Sleep(ctx, tuneEvery) {
		metrics.Read(heap)
		live := max(heap[0].Value.Uint64()+heap[1].Value.Uint64(), minGarbage/4)
		lately += heap[2].Value.Uint64() - made - lately/uint64(garbageTime/tuneEvery)
		made = heap[2].Value.Uint64()
		// A small heap is cheap to collect, and fresh pages for much more garbage would cost more.
		wanted := min(lately, live+live/2)
		garbage = min(max(wanted, minGarbage, garbage-garbage/uint64(garbageMemory/tuneEvery)), maxGarbage)
		if percent := max(garbagePercent, int(100*garbage/live)); percent*4 > last*5 || percent*5 < last*4 { // each setting stops the world
			debug.SetGCPercent(percent)
			last = percent
		}
	}
}
