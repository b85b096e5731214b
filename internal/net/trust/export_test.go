package trust

import (
	"context"
	"log/slog"
	"maps"
	"net"
	"runtime"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/net/fair"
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

// FewHandshakes is how many a listener makes in a second for clients that it cannot take.
const FewHandshakes = fewHandshakes

// Crowd takes, for good, every place in which a listener's clients compute.
func Crowd(l net.Listener) {
	for range max(1, runtime.GOMAXPROCS(0)/4) {
		l.(*listener).firstSteps.Enter(context.Background(), fair.Owner{})
		l.(*listener).laterSteps.Enter(context.Background(), fair.Owner{})
	}
}
