package admin

// A status lists only the proxies that the master hears. One that is cut off from the cell must be upgraded too.

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/core/node"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

// greetTimeout is short, since most former proxies are gone for good.
const greetTimeout = 2 * time.Second

// cutOffProxies returns the addresses at which a replica once heard a proxy that still runs, but has no master.
func (c Cell) cutOffProxies(ctx context.Context, status bastion.Status) (cutOff []string) {
	var replicas, former []string
	for _, r := range status.Replicas {
		replicas = append(replicas, r.Addr)
	}
	for _, w := range c.greet(ctx, status, replicas) {
		former = append(former, w.GetFormerProxies()...)
	}
	slices.Sort(former)
	former = slices.Compact(former)
	for i, w := range c.greet(ctx, status, former) {
		if w.GetNoMaster() && w.Replica == "" {
			cutOff = append(cutOff, former[i])
		}
	}
	return cutOff
}

// moveUpCutOffProxies puts them before the last replica, in a roll of every replica. Only the replicas'
// memories have them, so a roll that stopped at one after that would succeed without it when repeated.
func (roll *Roll) moveUpCutOffProxies(status bastion.Status) {
	if status.Version < node.HistoryVersion {
		return // a new proxy might not serve until the master had been upgraded
	}
	last := 0
	for _, r := range status.Replicas {
		turn := slices.Index(roll.Servers, Server{RoleReplica, r.Name, r.Addr})
		if turn < 0 {
			return
		}
		last = max(last, turn)
	}
	var cutOff, rest []Server
	for _, s := range roll.Servers[last:] {
		if seen, isKnown := roll.processes[s.Name]; s.Role == RoleProxy && isKnown && seen == (process{}) {
			cutOff = append(cutOff, s)
		} else {
			rest = append(rest, s)
		}
	}
	roll.Servers = slices.Concat(roll.Servers[:last], cutOff, rest)
}

// greet returns the answer at each address, or nil if that is not from a server of the cell.
func (c Cell) greet(ctx context.Context, status bastion.Status, addrs []string) []*pb.Welcome {
	ctx, cancel := context.WithTimeout(ctx, greetTimeout)
	defer cancel()
	id := pb.ParseCellID(status.CellID)
	answers := make([]*pb.Welcome, len(addrs))
	var greeting sync.WaitGroup
	for i, addr := range addrs {
		if c.forbids(addr) {
			continue
		}
		greeting.Go(func() {
			// In TLS a proxy refuses an administrator, but still says whose it is.
			nc, w, err := wire.Dial(ctx, c.dialer(), addr, &pb.Hello{CellId: id, WantsAllProxies: true})
			if err == nil {
				_ = nc.Close() // nothing more is wanted of it
			}
			if w.GetCellId() == id {
				answers[i] = w
			}
		})
	}
	greeting.Wait()
	return answers
}
