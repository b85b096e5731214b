package proxy

// A proxy that stands alone is a caller like any other: it goes on greeting the addresses that it was given,
// and leaves its cell for good if that has been restored at one of them. Once restarted, it joins the restoration.

import (
	"maps"
	"slices"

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

// leaveCell drops the links and the clients, and turns away those that come later.
func (p *Proxy) leaveCell(why error) {
	var conns []*wire.Conn
	p.step(func() {
		if p.replaced == nil {
			p.log.Error("refusing to serve: restart this proxy", "error", why)
			p.replaced = pb.Errorf(pb.Code_OVERLOADED, "this proxy must be restarted: %v", why)
			p.router.Connect(nil)
			conns = slices.Collect(maps.Values(p.clients))
		}
	})
	for _, conn := range conns {
		conn.Hangup()
	}
}
