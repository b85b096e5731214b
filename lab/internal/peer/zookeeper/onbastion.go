package zookeeper

import (
	"context"
	"net/netip"
	"time"

	"github.com/tallowmere/bastion/lab/internal/cell"
	"github.com/tallowmere/bastion/lab/internal/peer"
	"github.com/tallowmere/bastion/lab/internal/system"
)

// OnBastion is Bastion's servers, under the driver that tuned ZooKeeper has.
type OnBastion struct{ system.Bastion }

var tunedDriver = System{Tuned: true}

// zooKeeperAddr returns where one of Bastion's servers speaks ZooKeeper's protocol.
func zooKeeperAddr(server cell.Node) string { return peer.Port(server, 2).String() }

// Serve implements cell.Commands.
func (sys OnBastion) Serve(self cell.Node, replicas []cell.Node) []string {
	return append(sys.Bastion.Serve(self, replicas), "--zookeeper", zooKeeperAddr(self))
}

// Proxy implements cell.Commands.
func (sys OnBastion) Proxy(self cell.Node, replicas []cell.Node) []string {
	return append(sys.Bastion.Proxy(self, replicas), "--zookeeper", zooKeeperAddr(self))
}

// Dial implements system.System.
func (OnBastion) Dial(ctx context.Context, addrs []string, dial system.Dialer, terms system.Terms) (system.Session, error) {
	var ports []string
	for _, addr := range addrs {
		server, err := netip.ParseAddrPort(addr)
		if err != nil {
			return nil, err
		}
		ports = append(ports, zooKeeperAddr(cell.Node{Addr: server}))
	}
	return tunedDriver.Dial(ctx, ports, dial, terms)
}

// Timeouts implements system.System.
func (OnBastion) Timeouts(lease time.Duration) system.Timeouts { return tunedDriver.Timeouts(lease) }

// Traits implements system.System. The allowances are for the driver's cache and recipes.
func (OnBastion) Traits() system.Traits {
	return system.Traits{SessionBuffers: maxPacket, Allowances: tunedDriver.Traits().Allowances}
}
