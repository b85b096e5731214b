package replica

import (
	"runtime"
	"syscall"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

// A cpuMeter tells a process that is slow for its own work from one that is kept from running.
type cpuMeter struct {
	used time.Duration // by the process in all, when it was last read
	at   clock.Instant
}

// busyPeriod returns the time since the last call if the process has kept half of its
// threads running in it, and otherwise zero.
func (m *cpuMeter) busyPeriod(now clock.Instant) time.Duration {
	var usage syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &usage) != nil {
		return 0
	}
	last := *m
	*m = cpuMeter{used: time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), at: now}
	period := now.Sub(last.at)
	if last.at == 0 || 2*(m.used-last.used) <= period*time.Duration(runtime.GOMAXPROCS(0)) {
		return 0
	}
	return period
}
