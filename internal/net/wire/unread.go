package wire

// A client that has much to say waits for its turn to be read, and its KeepAlives wait with it (L5).
// So those with short leases do not queue behind the rest, and the owner is told of any that waits for long.

import (
	"math/bits"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/tallowmere/bastion/internal/net/fair"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	unreadAfter = pb.MaxEchoGap / 3
	unreadEvery = 2 * unreadAfter
)

// OnUnread has f called, on any goroutine, every second or so while a Poller is behind in reading the connection. Call it before Adopt.
func (c *Conn) OnUnread(f func()) { c.onUnread = f }

// TurnWait returns how long the connection waited for the turn in which a Poller is now reading it. Only the function that takes its frames may ask.
func (c *Conn) TurnWait() time.Duration { return c.turnWait }

// SetLeases says how long the client's session can go unread. Clients that can bear about the same wait share a lane.
func (c *Conn) SetLeases(leases *pb.Leases) {
	magnitude := func(d int64) int { return bits.Len64(uint64(time.Duration(d) / time.Second)) }
	c.lane.Store(int32(magnitude(leases.GetSession())<<8 | magnitude(leases.GetGrace())))
}

// laneOwner returns whose time it takes to read the connection. Each lane is a member of its own.
func (c *Conn) laneOwner() fair.Owner {
	owner := c.meter.owner
	owner.Member += "/" + strconv.Itoa(int(c.lane.Load()))
	return owner
}

// fallBehind notes that the connection must wait to be read, until caughtUp is called.
func (c *Conn) fallBehind() (caughtUp func()) {
	if c.onUnread == nil {
		return func() {}
	}
	var isOver atomic.Bool
	var report func()
	report = func() {
		if !isOver.Load() {
			c.onUnread()
			time.AfterFunc(unreadEvery, report)
		}
	}
	first := time.AfterFunc(unreadAfter, report)
	return func() {
		isOver.Store(true)
		first.Stop()
	}
}
