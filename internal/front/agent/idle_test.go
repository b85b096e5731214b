package agent

import (
	"net"
	"net/http"
	"testing"

	"github.com/tallowmere/bastion/internal/net/fair"
	"github.com/tallowmere/bastion/internal/test/expect"
)

type heldConn struct {
	net.Conn
	place    *fair.Allocation
	isClosed bool
}

func (c *heldConn) Close() error {
	c.place.Release()
	c.isClosed = true
	return nil
}

func TestIdleConnectionsGiveWayOldestFirst(t *testing.T) {
	roomy, tight := fair.NewEvictingPool(fair.Fixed(1000)), fair.NewEvictingPool(fair.Fixed(80))
	closer := newIdleCloser(5, roomy, tight)
	var conns []*heldConn
	for i := range 200 {
		c := &heldConn{place: tight.Take(fair.Owner{}, 1, func() { t.Error("the pool filled") })}
		conns = append(conns, c)
		closer.note(c, http.StateNew)
		if i < 10 || i%2 == 0 { // the others bring no request
			closer.note(c, http.StateActive)
		}
		if i >= 10 && i%2 == 0 {
			closer.note(c, http.StateIdle)
		}
	}
	for i, c := range conns {
		expect.Equal(t, c.isClosed, i >= 10 && i < 150)
	}
}
