package master_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/master"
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
