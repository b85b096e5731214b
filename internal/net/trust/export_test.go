package trust

import (
	"log/slog"
	"maps"
	"slices"
	"time"
)

// ReviewAt reviews the open connections as Watch would at that time.
func (c *Credentials) ReviewAt(now time.Time) {
	b, _ := c.current()
	c.open.closeInvalid(b, now, NewRefusalLog(slog.New(slog.DiscardHandler)))
}

// StopReloading makes the credentials a thief's copy, which hears of no revocation.
func (c *Credentials) StopReloading() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.readAt = time.Now().Add(time.Hour)
}

// RevokedNow reads the directory again at once, and returns the serial numbers that are then refused.
func (c *Credentials) RevokedNow() []string {
	c.readAt = time.Time{}
	b, _ := c.current()
	return slices.Sorted(maps.Keys(b.revoked))
}
