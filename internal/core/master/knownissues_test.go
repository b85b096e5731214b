package master_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// The proxy that dies has no cacher of the name.
func TestKnownIssuePopularWriteWaitsForADeadProxy(t *testing.T) {
	writeTakes := func(cachers int) time.Duration {
		c := newWatchedCell(t, cachers)
		c.write("/f")
		c.advance(3 * time.Second)
		c.script("failover")
		const dead, proxies = master.LinkID(100), 80
		for i := range master.LinkID(proxies) {
			c.master.LinkUp(c.now, dead+i)
		}
		keepAlive := &pb.KeepAlives{Sessions: []uint64{pb.Token(c.clients[0].session.Secret(), administrator)}, Stamps: []int64{1}}
		c.master.Receive(c.now, dead, &pb.Uplink{Epoch: c.master.Epoch(), Tracker: 9, Tracked: true, KeepAlives: keepAlive})
		c.advance(100 * time.Millisecond)
		c.master.LinkDown(dead)
		began := c.now
		for revision := c.write("/f"); *revision == 0; c.advance(100 * time.Millisecond) {
			if c.now.Sub(began) > 5*time.Second {
				t.Fatal("the write has outlasted every cache lease")
			}
		}
		return c.now.Sub(began)
	}
	if took := writeTakes(300); took > time.Second {
		t.Fatalf("with few cachers it took %v", took)
	}
	knownbug.Expect(t, func() error {
		if took := writeTakes(1700); took > time.Second {
			return fmt.Errorf("the write took %v", took)
		}
		return nil
	})
}

// A new master with a million sessions needs longer to renew them than a client leaves to spare. Here it is held up instead.
func TestKnownIssueBusyNewMasterVoidsCaches(t *testing.T) {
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
	knownbug.Expect(t, func() error {
		if !keepsItsCache(true, busyFor) {
			return errors.New("nothing has changed, but the client gave the busy master its cache to revalidate")
		}
		return nil
	})
}
