package relay

import (
	"maps"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

// A tenant is what a relay keeps of one principal.
type tenant struct {
	clients int
	demand  principalDemand
	waits   lockWaits
}

// tenants has one for each principal that has connections, or has had in about the last second.
type tenants struct {
	byName  map[string]*tenant
	sweepAt clock.Instant
}

// join counts a connection, until the caller takes it from the tenant's clients.
func (all *tenants) join(principal string) *tenant {
	t := all.byName[principal]
	if t == nil {
		t = &tenant{}
		all.byName[principal] = t
	}
	t.clients++
	return t
}

func (all *tenants) forgetIdle(now clock.Instant) {
	if now >= all.sweepAt {
		all.sweepAt = now.Add(time.Second)
		maps.DeleteFunc(all.byName, func(_ string, t *tenant) bool { return t.clients == 0 && now > t.demand.sent.paidAt })
	}
}

// countCall adds a call to its client's and its principal's unanswered ones.
func (c *client) countCall(k *call) {
	switch {
	case k.Await != nil:
		c.awaits++
		c.tenant.waits.add(c, k)
	case isDueAnAnswer(k.Request):
		c.tenant.demand.unanswered++
		c.tenant.demand.unansweredBytes += k.size
	}
}

func (c *client) uncountCall(k *call) {
	switch {
	case k.Await != nil:
		c.awaits--
		c.tenant.waits.remove(k)
	case isDueAnAnswer(k.Request):
		c.tenant.demand.unanswered--
		c.tenant.demand.unansweredBytes -= k.size
	}
}
