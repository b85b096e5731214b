package agent

import (
	"container/list"
	"net"
	"net/http"
	"slices"
	"sync"

	"github.com/tallowmere/bastion/internal/net/fair"
)

// One in idleFreePart of each pool is kept free of idle connections. That is more than keepRoom keeps, so they cause no refusal.
const idleFreePart = 4

// An idleCloser closes the connections that have been idle longest, or have yet to bring a request, while a pool is nearly full.
// An agent's callers are all one owner, so a pool that filled would evict those that are at work.
type idleCloser struct {
	spared int // the newest, whose first requests may be on their way
	pools  []*fair.EvictingPool

	mu     sync.Mutex
	oldest list.List // of net.Conn
	places map[net.Conn]*list.Element
}

func newIdleCloser(spared int, pools ...*fair.EvictingPool) *idleCloser {
	return &idleCloser{spared: spared, pools: pools, places: map[net.Conn]*list.Element{}}
}

// note is an http.Server's ConnState. To close one at each call is enough, since a new connection brings several.
func (c *idleCloser) note(nc net.Conn, state http.ConnState) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.forget(nc)
	if c.oldest.Len() > c.spared && slices.ContainsFunc(c.pools, isNearlyFull) {
		idle := c.oldest.Front().Value.(net.Conn)
		c.forget(idle)
		_ = idle.Close() // it fails only if closed already
	}
	if state == http.StateIdle || state == http.StateNew {
		c.places[nc] = c.oldest.PushBack(nc)
	}
}

func (c *idleCloser) forget(nc net.Conn) {
	if place := c.places[nc]; place != nil {
		c.oldest.Remove(place)
		delete(c.places, nc)
	}
}

func isNearlyFull(pool *fair.EvictingPool) bool {
	use := pool.Usage()
	return use.Held > use.Capacity-use.Capacity/idleFreePart
}
