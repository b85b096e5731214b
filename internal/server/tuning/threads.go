package tuning

// A server's work is short bursts between system calls. Given more than usualThreads, Go spends more on waking and
// spinning them than they save. But a large master's stages all wake at once after each entry, and whichever then
// finds no thread keeps the others waiting. So a replica's threads follow its load. journal/wakings-again.md has the measurements.

import (
	"context"
	"math"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

const (
	usualThreads = 8
	// threadsPerCore is how many there are for each core's worth of work. Go wakes an idle one for nearly every frame, to find nothing to do.
	threadsPerCore = 2
	// They are added at once, and taken away after so long. Each change stops the world.
	keepThreadsFor = 5 * time.Second
	// countEvery is much longer than a collection, which fills however many there are.
	countEvery = 500 * time.Millisecond
)

var (
	cores   = runtime.GOMAXPROCS(0) // before Start can have set another number
	isPaced atomic.Bool
)

// Cores returns how many the process may use.
func Cores() int { return cores }

// UsualThreads returns how many may run at once while the process is not busy.
func UsualThreads() int {
	if isPaced.Load() {
		return usualThreads
	}
	return runtime.GOMAXPROCS(0)
}

func startThreads(ctx context.Context, followLoad bool) {
	if cores < usualThreads {
		return
	}
	runtime.GOMAXPROCS(usualThreads)
	if followLoad {
		isPaced.Store(true)
		go paceThreads(ctx)
	}
}

func paceThreads(ctx context.Context) {
	count := threadCount{threads: usualThreads, most: cores + 1} // slowSysmon holds one
	for at, used := clock.Now(), CPUTime(); clock.Sleep(ctx, countEvery); {
		lastAt, lastUsed := at, used
		at, used = clock.Now(), CPUTime()
		if before := count.threads; count.update(at, float64(used-lastUsed)/float64(at.Sub(lastAt))) != before {
			runtime.GOMAXPROCS(count.threads)
		}
	}
}

// A threadCount decides how many threads may run at once.
type threadCount struct {
	threads, most int
	neededAt      clock.Instant // when they last were
}

// update takes the cores' worth of work that has just been done, and returns the new number.
func (c *threadCount) update(now clock.Instant, busyCores float64) int {
	steps := int(math.Ceil(busyCores * threadsPerCore / usualThreads))
	wanted := min(max(steps, 1)*usualThreads, c.most)
	if wanted >= c.threads || now.Sub(c.neededAt) >= keepThreadsFor {
		c.threads = wanted
		c.neededAt = now
	}
	return c.threads
}
