package master_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/pb"
)

// A new master with a million sessions needs longer to renew them than a client leaves to spare. Here it is held up instead.
func TestBusyNewMasterVoidsNoCache(t *testing.T) {
	keepsItsCache := func(failsOver bool, busyFor time.Duration) bool {
		c := newCell(t)
		c.leases.Cache = int64(pb.DefaultCacheLease)
		c.open("a", administrator)
		c.advance(2 * tick)
		c.clients[0].session.Watch(c.now, "/", func(*session.Answer, error) {})
		c.advance(5 * time.Second)                   // its first renewal is early
		for c.stalled = true; len(c.uplinks) == 0; { // until it asks for a renewal
			c.advance(tick)
		}
		if failsOver {
			c.depose()
			c.elect(nil)
		}
		c.advance(busyFor)
		c.stalled = false
		c.advance(2 * tick)
		return !slices.ContainsFunc(c.sent, func(up *pb.Uplink) bool {
			return slices.ContainsFunc(up.Calls, func(call *pb.Call) bool { return call.Request.Revalidate != nil })
		})
	}
	const busyFor = 500 * time.Millisecond
	if !keepsItsCache(false, busyFor) || !keepsItsCache(true, 0) {
		t.Fatal("a late renewal, or a failover, was enough by itself")
	}
	if !keepsItsCache(true, busyFor) {
		t.Error("nothing has changed, but the client gave the busy master its cache to revalidate")
	}
}

// A stoppedMaster has a client that has cached /f and /same, and is about to be cut off. Its
// clock stands still from then on, so only the proxy can tell when that client's lease has ended.
type stoppedMaster struct {
	*cell
	stoppedAt clock.Instant
}

func newStoppedMaster(t *testing.T) stoppedMaster {
	c := newCell(t)
	c.script("always-wide\nfailover\nopen a w\nw write /f one\nw write /same one\nadvance 5s\na read /f\na read /same")
	return stoppedMaster{c, c.now}
}

// writeAndFailOver has the proxy wait out the client, and lets alter change the acknowledgement. It reports whether the client then has the old value.
func (c stoppedMaster) writeAndFailOver(alter func(*pb.Uplink)) (isStale bool) {
	c.script("a freeze\na cut")
	var revision uint64
	write := txn(&pb.Op{Kind: pb.Op_WRITE, Path: "/f"}).Txn
	c.client("w").session.Change(c.now, write, func(r *pb.Reply, _ error) { revision = r.GetRevision() })
	c.settle()
	c.stalled = true
	c.advance(4100 * time.Millisecond)
	for _, up := range c.uplinks {
		if len(up.WideAcks) > 0 {
			alter(up)
			c.master.Receive(c.stoppedAt, link, up)
		}
	}
	c.uplinks = nil
	now := c.now
	c.now = c.stoppedAt
	c.stalled = false
	c.runMaster()
	c.now = now
	c.settle()
	if revision == 0 {
		c.t.Fatal("the write is still waiting")
	}
	c.script("failover\na heal\na thaw\na reconnect\nadvance 10ms") // the proxy would tell the old connection
	a := c.client("a").session
	if c.now >= a.CacheUntil() {
		c.t.Fatal("the new master has not renewed the client")
	}
	cached := a.Cached(c.now, "/f", false)
	return cached != nil && cached.Version != revision
}

func TestChangeByAMasterWhoseClockHasStoppedEndsTheHorizon(t *testing.T) {
	for proxy, alter := range map[string]func(*pb.Uplink){
		"that reckons":          func(*pb.Uplink) {},
		"of an earlier release": func(up *pb.Uplink) { up.Reckoning = 0 },
	} {
		if newStoppedMaster(t).writeAndFailOver(alter) {
			t.Errorf("behind a proxy %s, the client kept a copy that a write had outwaited", proxy)
		}
	}
}

// The KeepAlives of one turn share a horizon, but the master waits for each proxy from when its own came.
func TestRenewalsInTheShortFormHaveTheEarliestHorizon(t *testing.T) {
	c := newCell(t)
	c.script("open a b\nadvance 1s")
	grantedAt := func(arrivals ...clock.Instant) (at int64) {
		for i, arrival := range arrivals {
			cl := c.clients[i]
			ka := &pb.KeepAlives{Sessions: []uint64{pb.Token(cl.session.Secret(), cl.who)}, Stamps: []int64{int64(arrival)}}
			c.master.Receive(arrival, link, &pb.Uplink{Epoch: c.master.Epoch(), Tracker: 1, Tracked: true, KeepAlives: ka})
		}
		c.master.Flush(func(_ master.LinkID, d *pb.Downlink) {
			at = d.RenewedHorizon.GetGrantedAt()
			if d.TermClock < at {
				t.Errorf("the batch bears %d, and has a horizon from %d", d.TermClock, at)
			}
		})
		return at
	}
	first := grantedAt(c.now)
	if got := grantedAt(c.now+5, c.now+9) - first; got != 5 {
		t.Errorf("KeepAlives that came 5 and 9 ns after the first are dated %d ns after it", got)
	}
}
