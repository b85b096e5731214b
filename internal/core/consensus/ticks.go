package consensus

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

// A tickClock notices from the gaps between ticks that this process has stalled, so
// that it does not take its own stall for the silence of others.
type tickClock struct {
	usualGap   time.Duration // a longer one between ticks is a stall
	maxElapsed time.Duration // the most that one gap counts for

	last    clock.Instant // the last tick
	alertAt clock.Instant // when we will have had time to read our inbox after a stall
	actAt   clock.Instant // when to act on a deadline that has passed; zero if none has

	pausedAt clock.Instant // the end of the last gap of MinPause or more
}

// tick returns the time since the last tick, up to maxElapsed.
func (c *tickClock) tick(now clock.Instant) time.Duration {
	elapsed := min(now.Sub(c.last), c.maxElapsed)
	if elapsed > c.usualGap {
		c.alertAt = now.Add(elapsed)
	}
	if now.Sub(c.last) >= MinPause {
		c.pausedAt = now
	}
	c.last = now
	return elapsed
}

// overdue reports whether to act on a deadline for hearing from others. After
// a stall of our own their messages may be waiting in the inbox, so we give
// them a moment; but only once, or a starved replica would never act.
func (c *tickClock) overdue(now, deadline clock.Instant) bool {
	if now < deadline {
		c.actAt = 0
		return false
	}
	if c.actAt == 0 {
		c.actAt = max(now, c.alertAt)
	}
	if now < c.actAt {
		return false
	}
	c.actAt = 0
	return true
}
