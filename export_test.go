package bastion

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/dial"
)

var NextBackoff = nextBackoff

// Expire has the client give its session up, as after an hour of silence. The cell is not told.
func (c *Client) Expire() {
	c.driver.step(func(now clock.Instant) { c.driver.session.Tick(now.Add(time.Hour)) })
	<-c.Done()
}

// Freeze stops the client's goroutines and timers from taking any step until thaw is called.
func (c *Client) Freeze() (thaw func()) {
	c.driver.mu.Lock()
	return c.driver.mu.Unlock
}

// LocksWithContexts returns for how many locks the client still keeps contexts.
func (c *Client) LocksWithContexts() int {
	c.driver.mu.Lock()
	defer c.driver.mu.Unlock()
	return len(c.driver.contexts.byLock)
}

// KnownProxies returns the proxies that a client has been told of.
func (c *Client) KnownProxies() (proxies []string) {
	c.connector.Tell(func(core *dial.Dialer, _ clock.Instant) { proxies = core.Proxies() })
	return proxies
}

// RingAlarm does what the client's alarm would.
func (c *Client) RingAlarm() { c.driver.alarm.Ring() }

// LosePlace puts a mirror at a revision from which no feed can go on.
func (m *Mirror) LosePlace() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.tree.Revision = 1 << 20 // the first master skipped it
}

// WithWallClockSteps stands in for clock.Stepped.
func WithWallClockSteps(stepped func() time.Duration) Option {
	return func(o *options) { o.stepped = stepped }
}
