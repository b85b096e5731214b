package master_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// The proxy that dies has no cacher of the names.
func TestKnownIssuePopularWriteWaitsForADeadProxy(t *testing.T) {
	writeTakes := func(cachers, moreNames int) time.Duration {
		c := newWatchedCell(t, cachers)
		write := &pb.Txn{Ops: []*pb.Op{{Kind: pb.Op_WRITE, Path: "/f"}}}
		for i := range moreNames {
			path := fmt.Sprint("/", i)
			write.Ops = append(write.Ops, &pb.Op{Kind: pb.Op_WRITE, Path: path})
			for _, cl := range c.clients[1:] {
				cl.session.Watch(c.now, path, func(*session.Answer, error) {})
			}
			c.settle()
		}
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
		began, isWritten := c.now, false
		c.clients[0].session.Change(c.now, write, func(_ *pb.Reply, err error) { isWritten = err == nil })
		for c.advance(2 * tick); !isWritten; c.advance(100 * time.Millisecond) {
			if c.now.Sub(began) > 5*time.Second {
				t.Fatal("the write has outlasted every cache lease")
			}
		}
		return c.now.Sub(began)
	}
	if took := writeTakes(1700, 0); took > time.Second {
		t.Fatalf("with cachers that one turn can list it took %v", took)
	}
	knownbug.Expect(t, func() error {
		if took := writeTakes(600, 55); took > time.Second {
			return fmt.Errorf("the write took %v", took)
		}
		return nil
	})
}
