package node

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/master"
	"github.com/tallowmere/bastion/internal/pb"
)

// A proxy is one link. Every replica has one from every proxy, master or not.
type proxy struct {
	link  master.LinkID
	probe uint64 // the last that it sent

	status  *pb.ProxyStatus // its last announcement; nil for a replica's own proxy
	heardAt clock.Instant
}

// LinkUp notes a new connection from a proxy.
func (n *Node) LinkUp(now clock.Instant, link master.LinkID) {
	n.proxies, n.reportAt, n.rosterAt = append(n.proxies, &proxy{link: link}), now, now
	if n.master != nil {
		n.master.LinkUp(now, link)
	}
}

// LinkDown notes its end.
func (n *Node) LinkDown(link master.LinkID) {
	n.proxies = slices.DeleteFunc(n.proxies, func(p *proxy) bool { return p.link == link })
	n.rosterAt = 0
	if n.master != nil {
		n.master.LinkDown(link)
	}
}

// FromProxy takes a batch from a proxy.
func (n *Node) FromProxy(now clock.Instant, link master.LinkID, up *pb.Uplink) {
	if up.Probe == 0 && up.Proxy == nil {
		if n.master != nil {
			n.master.Receive(now, link, up)
		}
		return
	}
	for _, p := range n.proxies {
		switch {
		case p.link != link:
		case up.Proxy != nil:
			n.enrol(now, p, up.Proxy)
		default:
			p.probe, n.reportAt, n.rosterAt = up.Probe, now, now
		}
	}
}

// Lagged says how long a batch of KeepAlives waited for its turn.
func (n *Node) Lagged(now clock.Instant, wait time.Duration) {
	if n.master != nil {
		n.master.Lagged(now, wait)
	}
}

// report tells the proxies how this replica is. That is also how a new master
// announces itself (F3).
func (n *Node) report(now clock.Instant) {
	if now < n.reportAt {
		return
	}
	n.reportAt = now.Add(pb.Heartbeat)
	status, replicas, roster := n.Status(now), n.Replicas(), n.roster(now)
	for _, p := range n.proxies {
		n.out.ToProxy(p.link, &pb.Downlink{Report: &pb.Report{Status: status, Replicas: replicas, Probe: p.probe, Roster: roster}})
	}
}

// Status describes this replica.
func (n *Node) Status(now clock.Instant) *pb.ReplicaStatus {
	cs := n.consensus.Status(now)
	status := &pb.ReplicaStatus{
		Name: n.cfg.Consensus.Name, State: string(cs.Role), Applied: cs.Applied, Detail: cs.Detail,
		Sessions: uint64(n.state.SessionCount()), LogBytes: uint64(cs.LogBytes),
	}
	if n.master != nil {
		status.Epoch, status.Spare = n.master.Epoch(), uint32(n.consensus.Spare(now))
	}
	return status
}

// Replicas returns the cell's members, as far as this one knows.
//
// Their addresses are the log's. But if this replica has been started at an
// address other than its own there, the whole cell has been moved, and the
// addresses that it was started with are the newer.
func (n *Node) Replicas() []*pb.Address {
	members := n.consensus.Position().Members()
	if len(members) == 0 {
		return n.cfg.Seeds
	}
	replicas := make([]*pb.Address, len(members))
	for i, m := range members {
		replicas[i] = &pb.Address{Name: m.Name, Addr: m.Addr}
	}
	given := func(name string) string { return pb.FindAddress(n.cfg.Seeds, name).GetAddr() }
	if self := pb.FindAddress(replicas, n.cfg.Consensus.Name); self.GetAddr() != "" && self.Addr != given(self.Name) {
		for _, r := range replicas {
			r.Addr = cmp.Or(given(r.Name), r.Addr)
		}
	}
	return replicas
}
