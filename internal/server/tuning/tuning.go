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
)

const (
	// Garbage may pile up to what is made in this long, so that a busy server is seldom collecting.
	garbageTime = 10 * time.Second
	minGarbage  = 16 << 20
	// A collection's cost is in the objects that have pointers. So the log and the files' contents earn no more garbage.
	garbagePerScanned = 2
	// However cheap it is, it has a fixed cost too. So there need be only this many in garbageTime, up to so much garbage for each.
	mostCollections = 3
	heavyGarbage    = 416 << 20
	// The heap shrinks only this slowly. Memory that Go gives back to the
	// system and then wants again has lost its huge pages. But a large heap keeps only so much more than is wanted.
	shrinkTime      = 10 * time.Minute
	maxSlackPercent = 10
	smallSlack      = 64 << 20

	// A proxy's heap is some fifty small objects for each connection. To mark them takes every thread that
	// it has, for tens of milliseconds. So it spends up to an eighth of its memory on collecting so many times less often.
	spareFactor  = 2
	spareDivisor = 8

	// Go notes a stack for the heap's profile once in defaultSampling bytes, which was a twentieth of the cost of allocating.
	defaultSampling = 512 << 10
	sampling        = 4 << 20

	tuneEvery = 250 * time.Millisecond
)

// A Heap is how one kind of server uses memory.
type Heap struct {
	huge        uint64 // so much of it gets huge pages
	percent     int    // of what is live may always be garbage besides
	maxGarbage  uint64 // and up to this much for being busy
	maxSpare    uint64 // or this much, if there is memory to spare
	addsThreads bool   // when it is busy: see threads.go
}

// The heaps of the two kinds of server. Both are too large for Go's usual 100%.
var (
	Replica = Heap{huge: 16 << 30, percent: 25, maxGarbage: 4 << 30, addsThreads: true}
	Proxy   = Heap{huge: 1 << 30, percent: 75, maxGarbage: 64 << 20, maxSpare: 512 << 20}
)

// within returns the heap for a process that has so much memory.
func (h Heap) within(memory int) Heap {
	h.maxSpare = min(h.maxSpare, uint64(memory/spareDivisor))
	if memory != 0 { // huge pages are made ready ahead of the heap, where Go's limit does not count them
		h.huge = min(h.huge, uint64(memory/4*3))
	}
	return h
}

// Start tunes the process until ctx ends, in whatever GOMAXPROCS, GOGC and GOMEMLIMIT
// have left unsaid. Call it once, before the heap has grown.
func Start(ctx context.Context, kind Heap) {
	kind = kind.within(Memory())
	if runtime.MemProfileRate == defaultSampling { // GODEBUG can give another
		runtime.MemProfileRate = sampling
	}
	ReserveHugePages(kind.huge)
	limitGarbage(Memory())
	if os.Getenv("GOMAXPROCS") == "" {
		startThreads(ctx, kind.addsThreads)
	}
	go slowSysmon(ctx)
	if os.Getenv("GOGC") == "" {
		go paceCollector(ctx, kind)
	}
}

func paceCollector(ctx context.Context, kind Heap) {
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/scan/heap:bytes"}}
	metrics.Read(heap)
	sizer := heapSizer{kind: kind, allocated: heap[2].Value.Uint64()} // the reservation of huge pages is no load
	for last, ok := 0, true; ok; ok = clock.Sleep(ctx, tuneEvery) {
		metrics.Read(heap)
		percent := sizer.update(heap[0].Value.Uint64()+heap[1].Value.Uint64(), heap[3].Value.Uint64(), heap[2].Value.Uint64())
		if percent*20 > last*21 || percent*21 < last*20 { // each setting stops the world
			debug.SetGCPercent(percent)
			last = percent
		}
	}
}

// A heapSizer decides how large the heap may grow before each collection. That size is steady:
// when the live heap dips, garbage takes its place, which saves collections and adds nothing to the peak.
type heapSizer struct {
	kind      Heap
	allocated uint64 // since the process began
	lately    uint64 // in about the last garbageTime
	size      uint64

	live, scanned uint64 // as of the last collection
}

// update is called every tuneEvery, with the size of the live heap, that of the objects with pointers, live or not, and the bytes allocated
// so far. It returns the garbage that may gather, as a percentage of the live heap.
func (h *heapSizer) update(live, scannable, allocated uint64) (percent int) {
	if hasCollected := live != h.live; hasCollected {
		h.live = live
		h.scanned = scannable
	}
	live = max(live, minGarbage/4)
	h.lately += allocated - h.allocated - h.lately/uint64(garbageTime/tuneEvery)
	h.allocated = allocated
	earned := max(min(live, garbagePerScanned*h.scanned), min(h.lately/mostCollections, heavyGarbage))
	// A small heap is cheap to collect, and fresh pages for much more garbage would cost more.
	forLoad := min(h.lately, live*3/2, earned, h.kind.maxGarbage)
	spare := min(spareFactor*min(h.lately, h.scanned, live), h.kind.maxSpare)
	wanted := live + max(forLoad, spare, live*uint64(h.kind.percent)/100, minGarbage)
	h.size = max(wanted, h.size-h.size/uint64(shrinkTime/tuneEvery))
	h.size = min(h.size, wanted+max(wanted*maxSlackPercent/100, smallSlack))
	return int(100 * (h.size - live) / live)
}
