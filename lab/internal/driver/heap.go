package driver

// A packed driver decides for itself when to collect. Go would begin as late as it could, and then have every goroutine
// that allocates wait for the collector, which stops a hundred thousand sessions for half a second. It does that near
// GOMEMLIMIT too, so there is none. Go would also give back pages that the next cycle needs.

import (
	"context"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// One of a region's sessions keeps about liveBytes, and at its usual rates makes garbageBytes in 15 s.
	liveBytes, garbageBytes = 24 << 10, 14 << 10
	// Higher rates get more room for garbage, up to what 128 GiB has for a million sessions.
	mostRate  = 2.5
	leastHeap = 512 << 20
	// Sessions that keep more get a heap of leastFactor times what is live.
	leastFactor   = 1.5
	heapLookEvery = 50 * time.Millisecond
)

// A collector collects a process's garbage, with no help from its other goroutines.
type collector struct {
	isRunning atomic.Bool

	mu      sync.Mutex
	ceiling float64 // in bytes
	next    float64 // the size of the heap at which it collects
}

// start turns Go's own collections off, and collects in their place until ctx ends.
func (c *collector) start(ctx context.Context, sessions int, rate float64) {
	c.ceiling = max(float64(sessions)*(liveBytes+garbageBytes*min(max(rate, 1), mostRate)), leastHeap)
	c.next = c.ceiling
	percent, limit := debug.SetGCPercent(-1), debug.SetMemoryLimit(math.MaxInt64)
	go func() {
		for sleep(ctx, heapLookEvery) {
			c.collectIfDue()
		}
		debug.SetGCPercent(percent)
		debug.SetMemoryLimit(limit)
	}()
}

func (c *collector) collectIfDue() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if heapBytes() >= c.next {
		c.collect()
	}
}

func (c *collector) collect() {
	c.isRunning.Store(true)
	runtime.GC()
	c.isRunning.Store(false)
	c.next = max(c.ceiling, leastFactor*readBytes("/gc/heap/live:bytes"))
}

// prepare touches the pages that the run will fill with garbage, since in a virtual machine a fresh gigabyte can take seconds.
// It then fills a share of them, so that drivers that start together do not collect together.
func (c *collector) prepare(share float64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	makeGarbage(c.next - heapBytes())
	c.collect()
	makeGarbage(share * (c.next - heapBytes()))
}

// rawSleep is the function, for a goroutine that has woken others. During a collection no thread is idle, to take them from this one.
func (c *collector) rawSleep(d time.Duration) {
	if c.isRunning.Load() {
		runtime.Gosched()
	}
	rawSleep(d)
}

func heapBytes() float64 { return readBytes("/memory/classes/heap/objects:bytes") }

func readBytes(metric string) float64 {
	sample := []metrics.Sample{{Name: metric}}
	metrics.Read(sample)
	return float64(sample[0].Value.Uint64())
}

// garbage keeps the compiler from leaving out an allocation.
var garbage []byte

func makeGarbage(bytes float64) {
	const piece = 8 << 10 // one of Go's pages, or it would not fit the gaps
	for range int(bytes / piece) {
		garbage = make([]byte, piece)
		for i := 0; i < piece; i += os.Getpagesize() {
			garbage[i] = 1
		}
	}
}
