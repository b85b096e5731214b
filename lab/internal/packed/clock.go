package packed

import (
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/lab/internal/history"
)

// Sessions count their leases by the history's clock. Unlike clock.Now it takes no system call, and a deferred hit has a time by both.
var origin = history.Now() - 1

func readClock() clock.Instant { return instantOf(history.Now()) }

func instantOf(t history.Time) clock.Instant { return clock.Instant(t - origin) }

func timeOf(i clock.Instant) history.Time { return origin + history.Time(i) }
