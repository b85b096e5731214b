package proxy

// A proxy that stands alone is a caller like any other: it goes on greeting the addresses that it was given,
// and leaves its cell for good if that has been restored at one of them. Once restarted, it joins the restoration.

import (
	"maps"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/dial"
	"github.com/tallowmere/bastion/internal/dialer"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

// startLookout returns one that must be stopped once the proxy's context has ended.
func (p *Proxy) startLookout(core *dial.Lookout) *dialer.Lookout {
	hello := func() *pb.Hello { return &pb.Hello{} }
	return dialer.StartLookout(p.ctx, core, dialer.Transport{Dial: p.dialer, LookUp: wire.LookUpServers, Hello: hello}, p.leaveCell)
}

// farewellTime is how long clients have to read why their proxy leaves. To hang up at once could reset their connections first.
const farewellTime = time.Second

// leaveCell drops the links and the clients, and turns away those that come later.
// It tells each why, since they have learned the old cell's other addresses, and may have no other way to the restoration.
func (p *Proxy) leaveCell(why error) {
	var conns []*wire.Conn
	p.step(func() {
		if p.replaced == nil {
			p.log.Error("refusing to serve: restart this proxy", "error", why)
			p.replaced = pb.Errorf(pb.Code_OVERLOADED, "this proxy must be restarted: %v", why)
			p.leftCell.Store(p.relay.Cell())
			p.router.Connect(nil)
			conns = slices.Collect(maps.Values(p.clients))
			for _, conn := range conns {
				p.tellIfReplaced(conn)
			}
		}
	})
	clock.Sleep(p.ctx, farewellTime)
	for _, conn := range conns {
		conn.Hangup()
	}
}

// tellIfReplaced is used under p.mu.
func (p *Proxy) tellIfReplaced(conn *wire.Conn) {
	if p.replaced != nil {
		conn.Send(&pb.ServerFrame{Replaced: p.replaced}, true)
	}
}

// LeftCell returns the id of the cell that this proxy has left for its restoration's sake, or zero.
func (p *Proxy) LeftCell() uint64 { return p.leftCell.Load() }
