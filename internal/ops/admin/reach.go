package admin

// The address that a replica publishes may lead nowhere from here, as when
// the operator has a tunnel or a container's port. Then one that was given may lead to it.
// If --pin forbids the master's address, a follower that was given carries the call.

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/address"
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

// headStart is how long the published address has to itself.
const headStart = 200 * time.Millisecond

var errPinned = errors.New("--pin forbids an address that --cell does not have")

// A call is one attempt to reach a replica.
type call struct {
	net.Conn
	isDetour bool // it was not made at the published address
	err      error
}

// reach connects to a replica, as an administrator.
func (c Cell) reach(ctx context.Context, status bastion.Status, replica bastion.ReplicaStatus) (found call) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	routes := c.routes(status, replica)
	if c.forbids(replica.Addr) {
		found.err = errPinned
	}
	calls := make(chan call)
	for _, r := range routes {
		go func() {
			isDetour := r.addr != replica.Addr
			if isDetour {
				clock.Sleep(ctx, headStart)
			}
			nc, err := r.caller.Call(ctx, &pb.Address{Name: replica.Name, Addr: r.addr}, pb.Hello_ADMIN)
			calls <- call{nc, isDetour, err}
		}()
	}
	for range routes {
		switch next := <-calls; {
		case found.Conn != nil && next.err == nil:
			_ = next.Close()
		case next.err == nil:
			found = next
			cancel()
		case found.Conn != nil || errors.Is(found.err, bastion.ErrPermission):
		case !next.isDetour || c.Pinned && errors.Is(next.err, bastion.ErrPermission): // a detour may just lead to another server
			found = next
		}
	}
	if isTransient(found.err) {
		found.err = fmt.Errorf("cannot reach replica %s at %s, where it is published, or at an address of --cell: %w", replica.Name, replica.Addr, found.err)
	}
	return found
}

// A route is one way that may lead to a replica.
type route struct {
	caller wire.Caller
	addr   string
}

func (c Cell) routes(status bastion.Status, to bastion.ReplicaStatus) (routes []route) {
	direct := wire.Caller{Dial: c.dialer(), Cell: status.Cell, CellID: pb.ParseCellID(status.CellID)}
	for _, addr := range c.detours(status) {
		routes = append(routes, route{direct, addr})
	}
	if !c.forbids(to.Addr) {
		return append(routes, route{direct, to.Addr})
	}
	if to.Name != status.Master {
		return routes
	}
	for _, via := range c.carriers(status) {
		carried := direct
		carried.Dial = c.Credentials.ServerDialer(direct.Tunnel(via, to.Name))
		routes = append(routes, route{carried, to.Addr})
	}
	return routes
}

// carriers returns the given addresses at which a follower may be. A detour may lead to any, so it comes under each name.
func (c Cell) carriers(status bastion.Status) (carriers []*pb.Address) {
	for _, r := range status.Replicas {
		for _, addr := range append(c.detours(status), r.Addr) {
			if r.Name != status.Master && !c.forbids(addr) {
				carriers = append(carriers, &pb.Address{Name: r.Name, Addr: addr})
			}
		}
	}
	return carriers
}

func (c Cell) forbids(addr string) bool { return c.Pinned && !slices.Contains(c.given(), addr) }

// detours returns the given addresses that the cell does not know as those of its servers.
func (c Cell) detours(status bastion.Status) []string {
	if c.takesNoDetour {
		return nil
	}
	return slices.DeleteFunc(c.given(), func(addr string) bool {
		return slices.ContainsFunc(status.Replicas, func(r bastion.ReplicaStatus) bool { return r.Addr == addr }) ||
			slices.ContainsFunc(status.Proxies, func(p bastion.ProxyStatus) bool { return p.Addr == addr })
	})
}

func (c Cell) given() []string {
	cell, _ := address.ParseCell(c.Addrs) // FetchStatus reports any error
	return cell.Addrs
}

func (c Cell) placement() bastion.Placement {
	if c.Pinned {
		return bastion.Pinned
	}
	return bastion.Spread
}
