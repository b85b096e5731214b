package relay

// A client belongs at a proxy of its own zone while any has room. One that names no zone, or whose
// zone has no such proxy, may be anywhere.

import (
	"math/rand/v2"
	"slices"

	"github.com/tallowmere/bastion/internal/pb"
)

// minSurplus is the fewest clients by which a proxy can seem to be everyone's first address. Fewer can wait to be asked.
const minSurplus = 64

// A flow is a kind of client, by where it may be sent. Each has its own pace.
type flow int

const (
	anywhere   flow = iota
	withinZone      // it is in this proxy's
	homeward        // it is in another, which has room
	flows
)

// zonesWithRoom returns those that have a proxy, other than this one, to which clients may be sent.
func (l loads) zonesWithRoom() (zones []string) {
	for _, p := range l.proxyList {
		if l.isTarget(p) && p.Zone != "" && !slices.Contains(zones, p.Zone) {
			zones = append(zones, p.Zone)
		}
	}
	return zones
}

func (l loads) flowOf(zone string, withRoom []string) flow {
	switch {
	case zone == "" || l.self.Addr == "": // a replica sends all its clients on at one pace
		return anywhere
	case zone == l.self.Zone:
		return withinZone
	case slices.Contains(withRoom, zone):
		return homeward
	}
	return anywhere
}

// othersIn is others, but only those of a zone.
func (l loads) othersIn(zone string) []*pb.ProxyStatus {
	return slices.DeleteFunc(l.others(), func(p *pb.ProxyStatus) bool { return zone == "" || p.Zone != zone })
}

// fillWelcome names a few other proxies. It sends a newcomer on at once from a replica, from
// another zone than its own, or from a proxy so crowded that it must be everyone's first address.
func (b *balancer) fillWelcome(w *pb.Welcome, zone string, l loads) {
	if l.self.Hidden {
		return
	}
	w.Addr = l.self.Addr
	w.Zone = l.self.Zone
	rng, others := b.random(l), l.others()
	hasHome := zone != "" && (zone == l.self.Zone || slices.ContainsFunc(others, func(p *pb.ProxyStatus) bool { return p.Zone == zone }))
	if !hasHome {
		zone = l.self.Zone
	}
	// A client needs some proxies of its zone, and some that would outlast that.
	near, far := splitByZone(others, zone)
	sample := slices.Concat(draw(rng, near, max(sampleSize/2, sampleSize-len(far))), draw(rng, far, max(sampleSize/2, sampleSize-len(near))))
	namesZones := slices.ContainsFunc(sample, func(p *pb.ProxyStatus) bool { return p.Zone != "" })
	for _, p := range sample {
		w.Proxies = append(w.Proxies, p.Addr)
		if namesZones {
			w.ProxyZones = append(w.ProxyZones, p.Zone)
		}
	}
	isAway, isReplica := zone != l.self.Zone, l.self.Addr == ""
	switch {
	case len(sample) == 0:
	case isAway && (isReplica || b.maySendHome(l, len(near))), hasHome && !isAway && l.isCrowded(near):
		w.Move = &pb.Move{To: near[0].Addr}
	case !hasHome && (isReplica || l.isCrowded(sample)):
		w.Move = &pb.Move{To: sample[0].Addr}
		if rng.IntN(len(others)) < len(far) { // so that each is as likely as any other
			w.Move.To = far[0].Addr
		}
	}
}

// maySendHome spares the first proxies of a zone that has just returned, which would be sent all its new clients before
// anybody heard that they were full. While it has under half as many as ours, the rest wait to be asked.
func (b *balancer) maySendHome(l loads, proxiesThere int) bool {
	proxiesHere := 1 + len(l.othersIn(l.self.Zone))
	return b.random(l).IntN(proxiesHere) < 2*proxiesThere
}

func (l loads) isCrowded(others []*pb.ProxyStatus) bool {
	return len(others) > 0 && l.ownCount() > minSurplus+2*totalClients(others)/len(others)
}

// splitByZone reorders proxies, and returns those of a zone and the rest.
func splitByZone(proxies []*pb.ProxyStatus, zone string) (in, rest []*pb.ProxyStatus) {
	n := 0
	for i, p := range proxies {
		if p.Zone == zone {
			proxies[i], proxies[n] = proxies[n], p
			n++
		}
	}
	return proxies[:n], proxies[n:]
}

// draw moves up to so many proxies, chosen at random, to the front, and returns them.
func draw(rng *rand.Rand, proxies []*pb.ProxyStatus, most int) []*pb.ProxyStatus {
	most = min(most, len(proxies))
	for i := range most {
		j := i + rng.IntN(len(proxies)-i)
		proxies[i], proxies[j] = proxies[j], proxies[i]
	}
	return proxies[:most]
}
