package node

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// proxyListEvery paces news of mere counts, whose cost is the square of the number of proxies.
	proxyListEvery = time.Second
	// absentAfter is when a proxy whose link is open is taken to be hung.
	absentAfter = 3 * pb.AnnounceEvery
)

// noLink is the id of no link.
const noLink = ^master.LinkID(0)

// A proxyLink is one connection from a proxy. Every replica has one from every proxy, master or not.
type proxyLink struct {
	link  master.LinkID
	probe uint64        // the last that it sent
	claim *pb.LinkClaim // nil until the proxy has said that it uses the link

	isStandalone bool // see MarkStandalone

	status  *pb.ProxyStatus // its last announcement; nil for a replica's own proxy
	heardAt clock.Instant

	asksUntil clock.Instant // its reports have the headroom until then
}

// proxyLinks holds a replica's links from proxies, and says when they are next due a report.
type proxyLinks struct {
	links       []*proxyLink // oldest first
	reportAt    clock.Instant
	proxyListAt clock.Instant // the first report from then on lists the proxies
}

func (ps *proxyLinks) add(now clock.Instant, link master.LinkID) {
	ps.links, ps.reportAt, ps.proxyListAt = append(ps.links, &proxyLink{link: link}), now, now
}

func (ps *proxyLinks) remove(link master.LinkID) {
	ps.links = slices.DeleteFunc(ps.links, func(p *proxyLink) bool { return p.link == link })
	ps.proxyListAt = 0
}

// find returns nil if the link has been removed.
func (ps *proxyLinks) find(link master.LinkID) *proxyLink {
	if i := slices.IndexFunc(ps.links, func(p *proxyLink) bool { return p.link == link }); i >= 0 {
		return ps.links[i]
	}
	return nil
}

// takeProbe takes a proxy's request for a report at once.
func (ps *proxyLinks) takeProbe(now clock.Instant, p *proxyLink, probe uint64) {
	p.probe, ps.reportAt, ps.proxyListAt = probe, now, now
	p.asksUntil = now.Add(headroomAfterProbe)
}

// takeClaim returns the older of a proxy's two links, which is to be dropped, and the newer. The older may be
// cut, so that its end would not be noticed for minutes. A claim that it held up can arrive after the newer link's.
func (ps *proxyLinks) takeClaim(p *proxyLink, claim *pb.LinkClaim) (older, newer master.LinkID) {
	i := slices.IndexFunc(ps.links, func(other *proxyLink) bool {
		return other != p && other.claim != nil && other.claim.Proxy == claim.Proxy
	})
	p.claim = claim
	switch {
	case i < 0:
		return noLink, p.link // the older may have closed a moment ago
	case ps.links[i].claim.Number > claim.Number:
		return p.link, ps.links[i].link
	}
	return ps.links[i].link, p.link
}

// takeAnnouncement takes a proxy's announcement, which every replica hears.
func (ps *proxyLinks) takeAnnouncement(now clock.Instant, p *proxyLink, status *pb.ProxyStatus) {
	if status.State != p.status.GetState() || status.Via != p.status.GetVia() {
		ps.proxyListAt = now
	}
	p.status, p.heardAt = status, now
}

// proxyList returns the proxies for the next report, or nil if that need not name them.
func (ps *proxyLinks) proxyList(now clock.Instant) *pb.ProxyList {
	if now < ps.proxyListAt {
		return nil
	}
	ps.proxyListAt = now.Add(proxyListEvery)
	var proxies []*pb.ProxyStatus
	for _, p := range slices.Backward(ps.links) { // of two links from one proxy, the later is the live one
		if p.status != nil && now.Sub(p.heardAt) < absentAfter {
			proxies = append(proxies, p.status)
		}
	}
	// Several may share an address, as behind a balancer.
	order := func(a, b *pb.ProxyStatus) int { return cmp.Or(cmp.Compare(a.Addr, b.Addr), cmp.Compare(a.Run, b.Run)) }
	slices.SortStableFunc(proxies, order)
	return &pb.ProxyList{Proxies: slices.CompactFunc(proxies, func(a, b *pb.ProxyStatus) bool { return order(a, b) == 0 })}
}

// describeTunnels says how many proxies, replicas' own included, cannot reach this replica directly.
func (ps *proxyLinks) describeTunnels() string {
	var via []string
	for _, p := range ps.links {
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
