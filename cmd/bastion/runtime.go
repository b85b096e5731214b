package main

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/tallowmere/bastion/internal/hugepage"
	"github.com/tallowmere/bastion/internal/wire"
)

const (
	// A server's work is short bursts between system calls. Given more threads
	// than this, Go spends more on waking and spinning them than they save.
	maxThreads = 8

	// Garbage may pile up to this share of the live heap. Go's default, as much
	// again, is too dear for a heap of files, which costs little to scan.
	garbagePercent = 25
	minGarbage     = 64 << 20
)

// tuneRuntime fits Go's runtime to a server until ctx ends, in whatever
// GOMAXPROCS and GOGC have left unsaid.
func tuneRuntime(ctx context.Context) {
	go hugepage.Keep(ctx)
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) > maxThreads {
		runtime.GOMAXPROCS(maxThreads)
	}
	if os.Getenv("GOGC") != "" {
		return
	}
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}}
	for last := 0; ; {
		metrics.Read(heap)
		live := max(heap[0].Value.Uint64()+heap[1].Value.Uint64(), minGarbage/4)
		if percent := max(garbagePercent, int(100*minGarbage/live)); percent != last {
			debug.SetGCPercent(percent)
			last = percent
		}
		if !wire.Sleep(ctx, 250*time.Millisecond) {
			return
		}
	}
}
