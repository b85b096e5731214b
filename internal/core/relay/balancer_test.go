package relay

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// A proxyGroup is proxies whose clients do as they are asked, under a list of proxies that is up to two seconds old.
type proxyGroup struct {
	now      clock.Instant
	proxies  []*testProxy
	byAddr   map[string]*testProxy
	last     ClientID
	stubborn bool // the clients ignore every request

	asked     []func()
	asks      int
	mostAsked int // in any one second
}

type testProxy struct {
	*Relay
	group *proxyGroup
	said  *pb.ProxyStatus
}

func newProxyGroup(counts ...int) *proxyGroup {
	f := &proxyGroup{now: 1, byAddr: map[string]*testProxy{}}
	for i, n := range counts {
		p, addr := &testProxy{group: f}, fmt.Sprint("p", i)
		p.Relay = New(p)
		p.Register(Registration{Addr: addr, MaxClients: 1 << 20})
		p.hear(nil)
		f.proxies, f.byAddr[addr] = append(f.proxies, p), p
		p.admit(n)
	}
	return f
}

func (p *testProxy) admit(clients int) { p.admitFrom("", clients) }

func (p *testProxy) admitFrom(zone string, clients int) {
	for range clients {
		p.group.last++
		p.Connect(p.group.last, nil, 0)
		p.SetClientZone(p.group.last, zone)
	}
}

func (p *testProxy) hear(proxyList *pb.ProxyList) {
	p.FromReplica("r1", &pb.Downlink{Report: &pb.Report{Status: &pb.ReplicaStatus{Epoch: 1}, ProxyList: proxyList}})
}

func (p *testProxy) ToReplica(_ string, up *pb.Uplink) { p.said = up.Proxy }

func (p *testProxy) ToClient(id ClientID, frame *pb.ServerFrame, _ bool) {
	if p.group.asks++; !p.group.stubborn {
		p.group.asked = append(p.group.asked, func() {
			p.group.byAddr[frame.Move.To].admitFrom(p.clients.byID[id].zone, 1)
			p.Disconnect(id)
		})
	}
}

func (f *proxyGroup) run(seconds int) {
	for range seconds {
		before, proxyList := f.asks, &pb.ProxyList{}
		for _, p := range f.proxies {
			if p.said != nil {
				proxyList.Proxies = append(proxyList.Proxies, p.said)
			}
		}
		for tick := range 10 {
			if f.now = f.now.Add(time.Second / 10); tick == 5 {
				for _, p := range f.proxies {
					p.hear(proxyList)
				}
			}
			f.tick()
		}
		f.mostAsked = max(f.mostAsked, f.asks-before)
	}
}

func (f *proxyGroup) tick() {
	for _, p := range f.proxies {
		p.Tick(f.now)
	}
	for _, move := range f.asked {
		move()
	}
	f.asked = nil
}

func (f *proxyGroup) counts() (counts []int) {
	for _, p := range f.proxies {
		counts = append(counts, p.clients.len())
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
		f, mean, needed := newProxyGroup(counts...), 0, 0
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
		if f.asks > needed*11/10 || f.mostAsked > balanceRate*11/10 {
			t.Errorf("%s: %d moves where %d would do, and %d in one second", name, f.asks, needed, f.mostAsked)
		}
		if f.run(20); f.asks != settled {
			t.Errorf("%s: clients are still moving", name)
		}
	}
}

func TestNobodyMovesWhileAFleetArrivesEvenly(t *testing.T) {
	f := newProxyGroup(0, 0, 0)
	for range 10 {
		for _, p := range f.proxies {
			p.admit(1000)
			w := &pb.Welcome{}
			if p.FillWelcome(w, ""); w.Move != nil {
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
	f := newProxyGroup(100, 0)
	f.stubborn = true
	if f.run(int(3 * askAgain / time.Second)); f.asks < 100 || f.asks > 300 {
		t.Fatalf("100 clients were asked %d times", f.asks)
	}
}

func TestDrainIsPacedAndFillsTheEmptiest(t *testing.T) {
	f := newProxyGroup(12000, 12000, 11000, 11500)
	f.run(3)
	f.proxies[0].Drain()
	f.run(4)
	if got := f.counts(); got[0] != 0 || slices.Max(got)-slices.Min(got[1:]) > 500 || f.mostAsked > drainRate+balanceRate {
		t.Fatalf("the counts are %v, after as many as %d moves a second", got, f.mostAsked)
	}
}

func TestWelcomeNamesAFewProxiesThatHaveRoom(t *testing.T) {
	f := newProxyGroup(append([]int{1000}, make([]int, 99)...)...)
	f.stubborn = true
	f.proxies[1].Drain()
	f.proxies[2].Register(Registration{Addr: "p2", Hidden: true, MaxClients: 1})
	f.proxies[3].Register(Registration{Addr: "p3"}) // full
	f.run(2)
	named := map[string]bool{}
	for range 1000 {
		w := &pb.Welcome{}
		if f.proxies[0].FillWelcome(w, ""); len(w.Proxies) != sampleSize || w.Move.GetTo() != w.Proxies[0] {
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

// In an outage no proxy is ready. One that asked nobody could not tell its clients that moving is pointless.
func TestAProxyAsksReadyPeersFirstAndThenThoseWithNoMaster(t *testing.T) {
	p := newProxyGroup(0).proxies[0]
	p.hear(&pb.ProxyList{Proxies: []*pb.ProxyStatus{
		{Addr: "p0", State: pb.ProxyNoMaster},
		{Addr: "p1", State: pb.ProxyNoMaster},
		{Addr: "p2", State: pb.ProxyHidden},
		{Addr: "p3", State: pb.ProxyReady},
	}})
	for range 10 {
		if peers := p.Peers(3); !slices.Equal(peers, []string{"p3", "p1"}) {
			t.Fatalf("it asks %v", peers)
		}
	}
}
