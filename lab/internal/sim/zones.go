package sim

// In the later seeds of history.go every machine is in a zone. Proxies announce themselves, and send clients to their own zones.

import (
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/core/relay"
)

// ZoneSeeds is the seed after which that is so.
const ZoneSeeds = 175_000_000

// What these seeds must reach.
const (
	SpiltOver Path = "client left its own zone for another"
	CameHome  Path = "client moved to a proxy of its own zone"
)

var zoneNames = []string{"a", "b", "c"}

func (s settings) forZones(d rng) settings {
	s.zoned = true
	s.proxies = pick(d, 2, 3, 4, 6)
	return s
}

func (s settings) zoneOf(machine int) string {
	if !s.zoned {
		return ""
	}
	return zoneNames[machine%len(zoneNames)]
}

// register has a proxy that stands alone announce itself, if it is in a zone.
func (p *proxy) register() {
	if p.zone != "" {
		p.relay.Register(relay.Registration{Addr: p.proxyAddrs()[slices.Index(p.proxies, p)], Zone: p.zone, MaxClients: 2 + p.rand.IntN(10)})
	}
}

// noteZone is told of each proxy that a client begins to use.
func (c *client) noteZone(p *proxy) {
	isHome := c.zone != "" && p.host == nil && p.zone == c.zone
	if isHome && !c.isHome && c.conn != nil {
		c.reach(CameHome)
	} else if c.isHome && p.zone != c.zone {
		c.reach(SpiltOver)
	}
	c.isHome = isHome
}

// cutPowerInZone strikes the zone of the first voter. It returns that zone's voters, but only a minority, and the
// others. Its proxies and clients come back at about the time that those do.
func (f *mistakes) cutPowerInZone(voters []*replica) (lost, rest []*replica) {
	w, zone := f.world, voters[0].zone
	for _, r := range voters {
		if r.zone == zone && len(lost) < (len(voters)-1)/2 {
			lost = append(lost, r)
		} else {
			rest = append(rest, r)
		}
	}
	away := min(w.settings.suspendAfter, 2*time.Second) + f.upTo(2*time.Second)
	for _, p := range w.proxies {
		if p.zone == zone && p.host == nil && p.up {
			p.crash(true)
			f.follow(away+f.upTo(500*ms), p.start)
		}
	}
	for _, c := range w.clients {
		if c.zone == zone && c.up {
			c.halt(true)
			f.follow(away, c.startSuccessor)
		}
	}
	return lost, rest
}
