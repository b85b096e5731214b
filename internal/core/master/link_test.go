package master_test

import (
	"testing"

	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/pb"
)

// A write must not wait for its cacher's next KeepAlive, which is seconds away.
func TestInvalidationsFollowAProxyToItsNewLink(t *testing.T) {
	const next, other = link + 1, link + 2
	for _, writeFirst := range []bool{true, false} {
		c := newCell(t)
		c.script("open a w\nw write /f 1\na read /f\na freeze")
		c.master.LinkUp(c.now, next)
		c.master.LinkUp(c.now, other)
		if writeFirst {
			c.script("w write /f 2")
		}
		c.master.ReplaceLink(link, next)
		if !writeFirst {
			w := c.client("w")
			write := &pb.Request{Id: 100, Change: &pb.Change{Txn: &pb.Txn{Ops: []*pb.Op{{Kind: pb.Op_WRITE, Path: "/f"}}}}}
			c.master.Receive(c.now, other, &pb.Uplink{Epoch: c.master.Epoch(), Calls: []*pb.Call{{Session: pb.Token(w.session.Secret(), w.who), Request: write}}})
		}
		var told []master.LinkID
		c.master.Flush(func(to master.LinkID, d *pb.Downlink) {
			if len(d.Fanouts) > 0 {
				told = append(told, to)
			}
		})
		if len(told) != 1 || told[0] != next {
			t.Errorf("with the write first %v, the invalidation went by links %v", writeFirst, told)
		}
	}
}

func TestInvalidationsAreRepeatedThoughTheOldLinkClosedFirst(t *testing.T) {
	c := newCell(t)
	c.master.LinkUp(c.now, link+1)
	c.script("open a w\nw write /f 1\na read /f\na freeze\nw write /f 2")
	c.master.LinkDown(link)
	c.master.ReplaceLink(link, link+1)
	told := false
	c.master.Flush(func(_ master.LinkID, d *pb.Downlink) { told = told || len(d.Fanouts) > 0 })
	if !told {
		t.Error("the invalidation was not sent again")
	}
}
