package wire

import (
	"net"

	"github.com/tallowmere/bastion/internal/net/trust"
	"github.com/tallowmere/bastion/internal/prefetch"
)

// findParts notes what a read or a write passes through on its way to the kernel.
func (c *Conn) findParts() {
	for nc := c.nc; ; {
		c.parts.Add(nc)
		if secured, ok := nc.(*trust.Conn); ok {
			c.parts.Add(secured.Conn)
		}
		wrapper, ok := nc.(interface{ NetConn() net.Conn })
		if !ok {
			break
		}
		nc = wrapper.NetConn()
	}
	if c.socket != nil {
		c.socket.belongTo(c)
	}
}

// PrefetchWith names objects that each frame needs, to be prefetched with the Conn's own. Call it before the Conn is used.
func (c *Conn) PrefetchWith(pointers ...any) { c.parts.Add(pointers...) }

// Prefetch asks for the memory that a frame needs. The Conn may be nil.
func (c *Conn) Prefetch() {
	if c != nil {
		prefetch.Object(c)
		c.parts.Fetch()
	}
}
