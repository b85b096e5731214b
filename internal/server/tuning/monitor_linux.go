package tuning

import (
	"context"
	"runtime"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

// slowSysmon keeps Go's monitor thread to its slowest beat, until ctx ends.
//
// The monitor stops while a process is wholly idle, and the next system call
// starts it again at one look every 20 µs. A replica is idle between any two
// syncs, and so spent a fifth of its CPU on being watched. This goroutine
// dozes, so that Go never sees the process idle.
func slowSysmon(ctx context.Context) {
	for runtime.GOMAXPROCS(0) >= 4 && ctx.Err() == nil {
		clock.Doze(20 * time.Millisecond)
	}
}
