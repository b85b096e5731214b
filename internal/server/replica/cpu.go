package replica

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/node"
	"github.com/tallowmere/bastion/internal/server/tuning"
)

// A cpuMeter measures how hard the process and its loop work. Its fields are totals, as of its last reading.
type cpuMeter struct {
	used time.Duration // by the process
	loop time.Duration // that the loop did not wait for input
	at   clock.Instant
}

// load returns the load since the last call, given the loop's total. It is zero if that is not known.
func (m *cpuMeter) load(now clock.Instant, loop time.Duration) node.Load {
	last := *m
	*m = cpuMeter{used: tuning.CPUTime(), loop: loop, at: now}
	if last.at == 0 {
		return node.Load{}
	}
	return node.Load{Period: now.Sub(last.at), Loop: loop - last.loop, CPU: m.used - last.used, Threads: tuning.UsualThreads()}
}
