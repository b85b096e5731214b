package relay

import (
	"slices"
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

// inZones returns a proxy for each letter, in the zone of that name.
func inZones(zones string) *proxyGroup {
	f := newProxyGroup(make([]int, len(zones))...)
	for i, p := range f.proxies {
		p.self.Zone = zones[i : i+1]
	}
	return f
}

// away counts the clients that name a zone, and are at a proxy of another.
func (f *proxyGroup) away() (clients int) {
	for _, p := range f.proxies {
		for _, id := range p.clients.ids() {
			if zone := p.clients.byID[id].zone; zone != "" && zone != p.self.Zone {
				clients++
			}
		}
	}
	return clients
}

func TestClientsEvenOutOnlyWithinTheirZone(t *testing.T) {
	f := inZones("aabb")
	f.proxies[0].admitFrom("a", 1000)
	f.run(30)
	if got := f.counts(); got[0] > 530 || f.away() > 0 {
		t.Fatalf("the counts are %v", got)
	}
	f.proxies[0].admitFrom("", 500)
	f.proxies[0].admitFrom("lost", 500)
	f.run(90)
	settled := f.asks
	if got := f.counts(); slices.Max(got) > 560 || f.away() != 500 {
		t.Fatalf("with clients that may be anywhere the counts are %v, and %d are away", got, f.away())
	}
	if f.run(30); f.asks != settled {
		t.Errorf("%d more have moved, and the counts are %v", f.asks-settled, f.counts())
	}
}

func TestClientsOfAZoneThatReturnsComeBackWithoutAStorm(t *testing.T) {
	f := inZones("aabbcc")
	for _, p := range f.proxies[2:] {
		p.admitFrom(p.self.Zone, 6000)
		p.admitFrom("a", 3000)
	}
	f.run(25)
	if got := f.counts(); f.away() > 0 || slices.Max(got) > 6400 || f.asks > 13000 || f.mostAsked > balanceRate*11/10 {
		t.Fatalf("%d are away and the counts are %v, after %d moves and %d in one second", f.away(), got, f.asks, f.mostAsked)
	}
}

func TestClientsOfAFullZoneStayAway(t *testing.T) {
	f := inZones("ab")
	f.proxies[0].self.MaxClients = 100
	f.proxies[0].admitFrom("a", 100)
	f.proxies[1].admitFrom("a", 500)
	f.run(20)
	w := &pb.Welcome{}
	if f.proxies[1].FillWelcome(w, "a"); f.asks > 0 || w.Move != nil {
		t.Fatalf("%d were asked to move, and a newcomer was told %v", f.asks, w)
	}
}

func TestWelcomeSendsANewcomerHomeAndNamesProxiesElsewhere(t *testing.T) {
	f := inZones("aaaaaaaabbbbbbbbc")
	f.run(3)
	for zone, want := range map[string][2]int{"a": {0, 0}, "b": {400, 400}, "c": {60, 140}, "": {0, 0}, "lost": {0, 0}} {
		sent := 0
		for range 400 {
			w := &pb.Welcome{}
			f.proxies[0].FillWelcome(w, zone)
			if w.Move != nil && f.byAddr[w.Move.To].self.Zone != zone || len(w.ProxyZones) != sampleSize || w.ProxyZones[0] == w.ProxyZones[3] {
				t.Fatalf("a client of zone %q was told %v", zone, w)
			}
			if w.Move != nil {
				sent++
			}
		}
		if sent < want[0] || sent > want[1] {
			t.Errorf("%d newcomers of 400 were sent on to zone %q", sent, zone)
		}
	}
}

func TestDrainKeepsClientsInTheirZoneIfItCan(t *testing.T) {
	f := inZones("aab")
	f.proxies[0].admitFrom("a", 100)
	f.proxies[1].admitFrom("a", 100)
	for i, want := range [][]int{{0, 200, 0}, {0, 0, 200}} {
		f.run(3)
		f.proxies[i].Drain()
		if f.run(3); !slices.Equal(f.counts(), want) {
			t.Fatalf("the counts are %v, want %v", f.counts(), want)
		}
	}
}

func TestClientsAreNotSentBackToAProxyThatTheyFindSlow(t *testing.T) {
	const away = 200
	f := inZones("ab")
	slow := f.proxies[0]
	slow.admitFrom("a", 2000)
	f.proxies[1].admitFrom("a", away)
	for range 20 {
		slow.busy.busyUntil = f.now.Add(busyFor)
		f.run(1)
	}
	if f.asks != 0 {
		t.Fatalf("%d were sent back", f.asks)
	}
	if f.run(20); f.away() != 0 {
		t.Errorf("%d are still away, though it has recovered", f.away())
	}
}
