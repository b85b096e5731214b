package relay

import (
	"slices"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// A list is pruned when it has doubled, and grown by minPruned besides.
const minPruned = 64

// clientLists spare a relay from sorting its connections, or visiting them all, when a master changes.
type clientLists struct {
	all     []*client // in the order in which they came; some have left
	waiting []*client // all that wait for the master, and some that did lately

	pruneAllAt, pruneWaitingAt int

	departed []departure // oldest first
}

// A departure is a connection that has closed, and whose client may still be using its cache.
type departure struct {
	client *client
	until  clock.Instant
}

func (l *clientLists) add(c *client) {
	if len(l.all) >= l.pruneAllAt {
		l.all = slices.DeleteFunc(l.all, func(c *client) bool { return c.hasLeft && c.cache.interests.len() == 0 })
		l.pruneAllAt = 2*len(l.all) + minPruned
	}
	l.all = append(l.all, c)
}

// noteWaiting takes a client that is about to wait for the master.
func (l *clientLists) noteWaiting(c *client) {
	if c.listedAsWaiting {
		return
	}
	if len(l.waiting) >= l.pruneWaitingAt {
		l.waiting = slices.DeleteFunc(l.waiting, func(c *client) bool {
			c.listedAsWaiting = c.waitsForMaster()
			return !c.listedAsWaiting
		})
		l.pruneWaitingAt = 2*len(l.waiting) + minPruned
	}
	c.listedAsWaiting = true
	l.waiting = append(l.waiting, c)
}

// waitsForMaster reports whether the client has anything unanswered, or a place in the uplink's queues.
func (c *client) waitsForMaster() bool {
	isQueued := c.unsent.keepAlive || slices.ContainsFunc(c.unsent.calls[:], func(calls []*call) bool { return len(calls) > 0 })
	isUnanswered := c.unrenewed || c.callBytes > 0
	return !c.hasLeft && (isUnanswered || isQueued)
}

// changersFirst returns the waiting clients. Those with a change come before those who may have waited for hours, as for a lock.
func (l *clientLists) changersFirst() []*client {
	var changers, others []*client
	for _, c := range l.waiting {
		switch {
		case !c.waitsForMaster():
		case c.awaitsChange():
			changers = append(changers, c)
		default:
			others = append(others, c)
		}
	}
	return append(changers, others...)
}

func (c *client) awaitsChange() bool {
	for _, k := range c.calls.all() {
		if k.Change != nil {
			return true
		}
	}
	return false
}

func (l *clientLists) noteLeft(now clock.Instant, c *client) {
	c.hasLeft = true
	if c.cache.interests.len() > 0 {
		l.departed = append(l.departed, departure{c, now.Add(pb.MaxCacheLease)}) // mutant:C10-noteLeft
	}
}

// forgetDeparted drops the interests of those whose cache leases must have ended.
func (l *clientLists) forgetDeparted(now clock.Instant, interests *interestIndex) {
	const mostAtOnce = 256
	for n := 0; n < mostAtOnce && len(l.departed) > 0 && l.departed[0].until <= now; n++ {
		interests.removeAll(l.departed[0].client)
		l.departed[0] = departure{}
		l.departed = l.departed[1:]
	}
}
