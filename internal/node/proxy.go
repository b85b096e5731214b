package node

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/master"
	"github.com/tallowmere/bastion/internal/pb"
)

// A proxy is one link. Every replica has one from every proxy, master or not.
type proxy struct {
	link  master.LinkID
	probe uint64        // the last that it sent
	claim *pb.LinkClaim // nil until the proxy has said that it uses the link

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
	n.outbox.forget(link)
	if n.master != nil {
		n.master.LinkDown(link)
	}
}

// FromProxy takes a batch from a proxy.
func (n *Node) FromProxy(now clock.Instant, link master.LinkID, up *pb.Uplink) {
	if !up.IsAboutLink() {
		if n.master != nil && (up.IsBulk() || n.outbox.wait(now) < maxHold) {
			n.master.Receive(now, link, up)
		}
		return
	}
	i := slices.IndexFunc(n.proxies, func(p *proxy) bool { return p.link == link })
	switch {
	case i < 0:
	case up.Ping:
		n.out.ToProxy(link, &pb.Downlink{Pong: true})
	case up.Claim != nil:
		n.takeClaim(n.proxies[i], up.Claim)
	case up.Proxy != nil:
		n.enrol(now, n.proxies[i], up.Proxy)
	default:
		n.proxies[i].probe, n.reportAt, n.rosterAt = up.Probe, now, now
	}
}

// noLink is the id of no link.
const noLink = ^master.LinkID(0)

// FromStandaloneProxy is FromProxy for a link that was made with a proxy's certificate, and not
// with a replica's. Nothing that comes by it is an administrator's (revocation).
func (n *Node) FromStandaloneProxy(now clock.Instant, link master.LinkID, up *pb.Uplink) {
	if n.master != nil {
		n.master.RefuseAdministrators(link, up)
	}
	n.FromProxy(now, link, up)
}

// takeClaim drops the older of a proxy's two links. That one may be cut, so that its end would
// not be noticed for minutes. A claim that it held up can arrive after the newer link's.
func (n *Node) takeClaim(p *proxy, claim *pb.LinkClaim) {
	i := slices.IndexFunc(n.proxies, func(other *proxy) bool { return other != p && other.claim != nil && other.claim.Proxy == claim.Proxy })
	p.claim = claim
	older, newer := noLink, p.link // the older may have closed a moment ago
	switch {
	case i < 0:
	case n.proxies[i].claim.Number > claim.Number:
		older, newer = p.link, n.proxies[i].link
	default:
		older = n.proxies[i].link
	}
	if n.master != nil {
		n.master.ReplaceLink(older, newer)
	}
	n.LinkDown(older)
}

// TunnelTo returns the address of the replica named, if that is the master which this one follows.
func (n *Node) TunnelTo(now clock.Instant, name string) *pb.Address {
	if name == n.cfg.Consensus.Name || name != n.consensus.Status(now).Master {
		return nil
	}
	return pb.FindAddress(n.Replicas(), name)
}

// describeTunnels says how many proxies, replicas' own included, cannot reach this replica directly.
func (n *Node) describeTunnels() string {
	var via []string
	for _, p := range n.proxies {
		if name := p.claim.GetVia(); name != "" {
			via = append(via, name)
		}
	}
	count := len(via)
	if count == 0 {
		return ""
	}
	slices.Sort(via)
	return fmt.Sprintf("proxies that cannot reach it directly: %d, going through %s", count, strings.Join(slices.Compact(via), " and "))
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
	followed := n.consensus.Status(now).Master
	for _, p := range n.proxies {
		report := &pb.Report{CellId: n.Cell(), Status: status, Replicas: replicas, Probe: p.probe, Roster: roster, Master: followed}
		n.out.ToProxy(p.link, &pb.Downlink{Report: report})
	}
}
