package driver

// A packed driver decides for itself when to collect. Go would begin as late as it could, and then have every goroutine that
// allocates help to finish in time, which stops a hundred thousand sessions at once. It would also give pages back that the next cycle needs.

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"
)

const (
	// The heap grows to heapFactor times what was live at the start. Caches grow too, so it always has room for leastFactor times what is live now.
	heapFactor, leastFactor = 2.3, 1.5
	leastGarbage            = 512 << 20
	// limitShare of GOMEMLIMIT is below the point at which Go would collect by itself.
	limitShare    = 0.75
	heapLookEvery = 50 * time.Millisecond
)

// A collector collects a process's garbage, with no help from its other goroutines.
type collector struct {
	ceiling   float64 // in bytes
	next      float64 // the size of the heap at which it collects
	isRunning atomic.Bool
	percent   int // GOGC, for afterwards
}

// prepare follows a collection, and turns Go's own off. It touches the pages that the run will fill with garbage, since in a virtual
// machine a fresh gigabyte can take seconds. The first cycle is shorter by a share, so that drivers that start together do not collect together.
func (c *collector) prepare(share float64) {
	c.percent = debug.SetGCPercent(-1)
	live := readBytes("/gc/heap/live:bytes")
	c.ceiling = min(max(heapFactor*live, live+leastGarbage), limitShare*float64(debug.SetMemoryLimit(-1)))
	makeGarbage((c.ceiling - heapBytes()) * 1.1) // some more is made while it collects
	runtime.GC()
	c.next = c.ceiling - share*(c.ceiling-live)
}

// run collects until ctx ends, and then leaves that to Go again. It does nothing unless it has been prepared.
func (c *collector) run(ctx context.Context) {
	if c.ceiling == 0 {
		return
	}
	defer debug.SetGCPercent(c.percent)
	for sleep(ctx, heapLookEvery) {
		if heapBytes() < c.next {
			continue
		}
		c.isRunning.Store(true)
		runtime.GC()
		c.isRunning.Store(false)
		c.next = max(c.ceiling, leastFactor*readBytes("/gc/heap/live:bytes"))
	}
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
	const piece = 1 << 20
	for range int(bytes / piece) {
		garbage = make([]byte, piece)
		for i := 0; i < piece; i += os.Getpagesize() {
			garbage[i] = 1
		}
	}
}
