package replica

import (
	"net"
	"testing"

	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

// A renewal must not overtake an invalidation (C5).
func TestBatchesKeepTheirOrderWhoeverWritesThem(t *testing.T) {
	const batches = 3000
	near, far := net.Pipe()
	conn, proxy := wire.NewConn(near, wire.ServerLimits), wire.NewConn(far, wire.ServerLimits)
	defer conn.Close()
	defer proxy.Close()
	r := &Replica{toProxies: newLinkWriters(), links: map[master.LinkID]*wire.Conn{1: conn}}
	defer r.aside.Close()
	for i := range uint64(batches) {
		effects{r}.ToProxy(1, &pb.Downlink{Revision: i})
		r.flushLinks(i%3 == 0, i%3 == 1)
	}
	for i := range uint64(batches) {
		d := &pb.Downlink{}
		if err := proxy.Receive(d); err != nil || d.Revision != i {
			t.Fatalf("batch %d came in the place of %d: %v", d.Revision, i, err)
		}
	}
}
