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

	// Garbage may pile up to what is made in this long, so that a busy server is seldom collecting.
	garbageTime = 10 * time.Second
	// That allowance shrinks only this slowly. Memory that Go gives back to the
	// system and then wants again has lost its huge pages.
	garbageMemory = 10 * time.Minute
	minGarbage    = 64 << 20

	tuneEvery = 250 * time.Millisecond
)

// A Heap is how one kind of server uses memory.
type Heap struct {
	huge       uint64 // so much of it gets huge pages
	percent    int    // of what is live may always be garbage besides
	maxGarbage uint64 // and up to this much for being busy
}

// The heaps of the two kinds of server. A replica's is too large for Go's usual 100%.
var (
	Replica = Heap{huge: 16 << 30, percent: 25, maxGarbage: 1 << 30}
	Proxy   = Heap{huge: 1 << 30, percent: 100, maxGarbage: minGarbage}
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
		go paceCollector(ctx, kind)
	}
}

func paceCollector(ctx context.Context, kind Heap) {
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
		garbage = min(max(wanted, minGarbage, garbage-garbage/uint64(garbageMemory/tuneEvery)), kind.maxGarbage)
		if percent := max(kind.percent, int(100*garbage/live)); percent*4 > last*5 || percent*5 < last*4 { // each setting stops the world
			debug.SetGCPercent(percent)
			last = percent
		}
	}
}
