package node

import (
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
		n.out.ToProxy(p.link, &pb.Downlink{Report: &pb.Report{CellId: n.Cell(), Status: status, Replicas: replicas, Probe: p.probe, Roster: roster}})
	}
}
