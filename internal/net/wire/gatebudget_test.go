package wire

import (
	"testing"

	"github.com/tallowmere/bastion/internal/budget"
	"github.com/tallowmere/bastion/internal/net/fair"
)

func TestThePortsBudgetsGiveWayToClientsConnections(t *testing.T) {
	b := budget.Proxy(1 << 30)
	g := NewGateWithin(b)
	g.Clients.Connections = fair.NewEvictingPool(b.Clients) // whatever the limit on descriptors
	for range 256 {
		g.Clients.Memory.Take(fair.Owner{}, 1<<20, func() {})
	}
	if held := g.Clients.Memory.Held(); held != b.ClientBuffers() {
		t.Fatalf("with no clients the buffers hold %d bytes", held)
	}
	g.Clients.Connections.Take(fair.Owner{}, b.Clients(), func() {})
	g.Clients.Memory.Take(fair.Owner{Group: "new"}, 0, func() { t.Error("an idle connection was evicted") })
	want := b.Beside(b.Clients())
	if held := g.Clients.Memory.Held(); held != want.ClientBuffers() {
		t.Errorf("the buffers hold %d bytes, want %d", held, want.ClientBuffers())
	}
	places, bytes := g.Strangers.Connections.Usage().Capacity, g.Strangers.Memory.Usage().Capacity
	if places > want.Strangers() || bytes > want.StrangerBuffers() {
		t.Errorf("strangers may have %d places and %d bytes", places, bytes)
	}
}
