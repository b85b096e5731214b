package trust

import (
	"log/slog"
	"time"
)

// ReviewAt reviews the open connections as Watch would at that time.
func (c *Credentials) ReviewAt(now time.Time) {
	b, _ := c.current()
	c.open.closeInvalid(b, now, NewRefusalLog(slog.New(slog.DiscardHandler)))
}
