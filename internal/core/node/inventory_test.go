package node_test

import (
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

func TestAProxyThatStopsAsTheMasterFailsIsNotMissed(t *testing.T) {
	for want, states := range map[pb.ListedProxy_State][]string{
		pb.ListedProxy_STOPPED:  {pb.ProxyDraining},
		pb.ListedProxy_EXPECTED: {pb.ProxyDraining, pb.ProxyReady}, // it was started again
	} {
		c := newCell(t)
		m := c.awaitMaster()
		announce := func(state string) {
			for _, r := range c.replicas {
				if !r.paused {
					r.node.FromProxy(c.now, link, &pb.Uplink{Proxy: &pb.ProxyStatus{Addr: "p:1", State: state}})
				}
			}
		}
		c.run(time.Second)
		announce(pb.ProxyReady)
		c.run(time.Second)

		m.paused = true
		for _, state := range states {
			announce(state)
		}
		next := c.awaitMaster()
		c.run(time.Second)
		if listed := next.state.Inventory().GetProxies(); len(listed) != 1 || listed[0].State != want {
			t.Errorf("after %v the list is %v, want the state %v", states, listed, want)
		}
	}
}
