package relay

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// A farm is proxies whose clients do as they are asked, under a roster that is up to two seconds old.
type farm struct {
	now      clock.Instant
	proxies  []*farmed
	byAddr   map[string]*farmed
	last     ClientID
	stubborn bool // the clients ignore every request

	asked     []func()
	asks      int
	mostAsked int // in any one second
}

type farmed struct {
	*Relay
	farm *farm
	said *pb.ProxyStatus
}

func newFarm(counts ...int) *farm {
	f := &farm{now: 1, byAddr: map[string]*farmed{}}
	for i, n := range counts {
		p, addr := &farmed{farm: f}, fmt.Sprint("p", i)
		p.Relay = New(p)
		p.List(Listing{Addr: addr, MaxClients: 1 << 20})
		p.hear(nil)
		f.proxies, f.byAddr[addr] = append(f.proxies, p), p
		p.admit(n)
	}
	return f
}

func (p *farmed) admit(clients int) {
	for range clients {
		p.farm.last++
		p.Connect(p.farm.last, nil, 0)
	}
}

func (p *farmed) hear(roster *pb.Roster) {
	p.FromReplica("r1", &pb.Downlink{Report: &pb.Report{Status: &pb.ReplicaStatus{Epoch: 1}, Roster: roster}})
}

func (p *farmed) ToReplica(_ string, up *pb.Uplink) { p.said = up.Proxy }

func (p *farmed) ToClient(id ClientID, frame *pb.ServerFrame, _ bool) {
	if p.farm.asks++; !p.farm.stubborn {
		p.farm.asked = append(p.farm.asked, func() {
			p.Disconnect(id)
			p.farm.byAddr[frame.Move.To].admit(1)
		})
	}
}

func (f *farm) run(seconds int) {
	for range seconds {
		before, roster := f.asks, &pb.Roster{}
		for _, p := range f.proxies {
			if p.said != nil {
				roster.Proxies = append(roster.Proxies, p.said)
			}
		}
		for tick := range 10 {
			if f.now = f.now.Add(time.Second / 10); tick == 5 {
				for _, p := range f.proxies {
					p.hear(roster)
				}
			}
			f.tick()
		}
		f.mostAsked = max(f.mostAsked, f.asks-before)
	}
}

func (f *farm) tick() {
	for _, p := range f.proxies {
		p.Tick(f.now)
	}
	for _, move := range f.asked {
		move()
	}
	f.asked = nil
}

func (f *farm) counts() (counts []int) {
	for _, p := range f.proxies {
		counts = append(counts, len(p.clients))
	}
	return counts
}

func TestCountsEvenOutWithoutAStorm(t *testing.T) {
	for name, counts := range map[string][]int{
		"a few clients":          {30, 0, 0},
		"all on one":             {18000, 0, 0, 0},
		"one of six comes back":  {15000, 15000, 15000, 15000, 15000, 0},
		"one is added to thirty": append(slices.Repeat([]int{3000}, 30), 0),
	} {
		f, mean, needed := newFarm(counts...), 0, 0
		for _, n := range counts {
			mean += n
		}
		mean /= len(counts)
		for _, n := range counts {
			needed += max(n-mean, 0)
		}
		f.run(30)
		settled, slack := f.asks, max(slackClients, int(slackShare*float64(mean)))+1
		if got := f.counts(); slices.Min(got) < mean-slack || slices.Max(got) > mean+slack {
			t.Errorf("%s: the counts are %v", name, got)
		}
		if f.asks > needed*11/10 || f.mostAsked > spreadRate*11/10 {
			t.Errorf("%s: %d moves where %d would do, and %d in one second", name, f.asks, needed, f.mostAsked)
		}
		if f.run(20); f.asks != settled {
			t.Errorf("%s: clients are still moving", name)
		}
	}
}

func TestNobodyMovesWhileAFleetArrivesEvenly(t *testing.T) {
	f := newFarm(0, 0, 0)
	for range 10 {
		for _, p := range f.proxies {
			p.admit(1000)
			w := &pb.Welcome{}
			if p.Direct(w); w.Move != nil {
				t.Fatalf("a newcomer was sent on, at counts of %v", f.counts())
			}
		}
		f.run(1)
	}
	if f.asks != 0 {
		t.Fatalf("%d clients were asked to move", f.asks)
	}
}

func TestClientsThatStayAreSeldomAsked(t *testing.T) {
	f := newFarm(100, 0)
	f.stubborn = true
	if f.run(int(3 * askAgain / time.Second)); f.asks < 100 || f.asks > 300 {
		t.Fatalf("100 clients were asked %d times", f.asks)
	}
}

func TestDrainIsPacedAndFillsTheEmptiest(t *testing.T) {
	f := newFarm(12000, 12000, 11000, 11500)
	f.run(3)
	f.proxies[0].Drain()
	f.run(4)
	if got := f.counts(); got[0] != 0 || slices.Max(got)-slices.Min(got[1:]) > 500 || f.mostAsked > drainRate+spreadRate {
		t.Fatalf("the counts are %v, after as many as %d moves a second", got, f.mostAsked)
	}
}

func TestWelcomeNamesAFewProxiesThatHaveRoom(t *testing.T) {
	f := newFarm(append([]int{1000}, make([]int, 99)...)...)
	f.stubborn = true
	f.proxies[1].Drain()
	f.proxies[2].List(Listing{Addr: "p2", Hidden: true, MaxClients: 1})
	f.proxies[3].List(Listing{Addr: "p3"}) // full
	f.run(2)
	named := map[string]bool{}
	for range 1000 {
		w := &pb.Welcome{}
		if f.proxies[0].Direct(w); len(w.Proxies) != sampleSize || w.Move.GetTo() != w.Proxies[0] {
			t.Fatalf("the crowded proxy said %v", w)
		}
		for _, addr := range w.Proxies {
			named[addr] = true
		}
	}
	if len(named) != 96 || named["p0"] || named["p1"] || named["p2"] || named["p3"] {
		t.Fatalf("it named %v", named)
	}
}
