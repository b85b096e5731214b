//go:build !linux

package clock

// NowAgainst is Now. Only on Linux is there a cheaper way to compare that with a deadline.
func NowAgainst(Instant) Instant { return Now() }
