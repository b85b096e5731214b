package relay

import (
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

// Logins that wait in a queue ping, so a cold start makes every proxy busy.
func TestClientsLeaveAReplicaOrADrainingProxyThoughEveryProxyIsBusy(t *testing.T) {
	busy := []*pb.ProxyStatus{{Addr: "p1", State: pb.ProxyBusy, Clients: 2000}}
	var welcome pb.Welcome
	if new(balancer).fillWelcome(&welcome, "", loads{proxyList: busy}); welcome.Move.GetTo() != "p1" {
		t.Errorf("a replica's welcome is %v", &welcome)
	}
	l := loads{self: Registration{Addr: "p2"}, hasMaster: true, clients: 9000}
	l.proxyList = []*pb.ProxyStatus{busy[0], {Addr: "p2", State: pb.ProxyReady, Clients: 9000}}
	if p := l.plan(anywhere); len(p.targets) != 0 {
		t.Errorf("a proxy that can keep its clients sends them to %v", p.targets)
	}
	l.draining = true
	if p := l.plan(anywhere); len(p.targets) != 1 {
		t.Errorf("a draining proxy sends its clients to %v", p.targets)
	}
}
