package relay

// Clients are spread by the proxies, which know every count, and not by
// themselves, who would each have to be told every count. A proxy with more than
// its share asks a few clients to move, and names the place. A client moves only
// once it has reached that place, so a wrong or stale address costs it nothing.
//
// Every proxy works from the same list of them, and so all agree on a pace for the
// whole cell without a word to one another. That list is a second or two old,
// and they close only a quarter of the gap each second, lest they overshoot.

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	balanceEvery = 100 * time.Millisecond

	// Counts are even enough when none is further from the mean than both of these.
	slackClients = 2
	slackShare   = 0.05

	balanceGain  = 0.25 // of the surplus, each second
	balanceRate  = 1000 // clients a second at most, in the whole cell
	homewardRate = 50   // clients a second from one proxy, if that is more than its part of balanceRate
	drainRate    = 4000 // clients a second, from one proxy

	// askAgain spares the clients that cannot move, or will not.
	askAgain = 10 * time.Second
	// sampleSize is how many proxies a client is told of, however many there are.
	sampleSize = 6
)

// A balancer chooses which clients to ask to move, where to, and when.
type balancer struct {
	rng    *rand.Rand
	dueAt  clock.Instant
	passes [flows]pass
}

// A pass goes once over the clients of one flow.
type pass struct {
	budget  float64 // moves that are due; at most one is carried over
	unasked []ClientID
	nextAt  clock.Instant // when the next may begin
}

// loads is all that a balancer goes by.
type loads struct {
	self      Registration // zero in a replica
	draining  bool
	hasMaster bool
	clients   int // that are here now
	proxyList []*pb.ProxyStatus
}

// A move asks a client to go to an address, or anywhere if that is empty.
type move struct {
	client ClientID
	to     string
}

// A plan says where clients should go, and how fast.
type plan struct {
	rate    float64 // clients a second
	targets []string
	weights []float64 // cumulative: targets are drawn in proportion to what they lack
}

// peers draws other proxies at random, and takes those that are ready first. In an outage none is.
func (b *balancer) peers(l loads, most int) []string {
	if l.self.Hidden {
		return nil
	}
	var ready, adrift []string
	for _, i := range b.random(l).Perm(len(l.proxyList)) {
		switch p := l.proxyList[i]; {
		case p.Addr == l.self.Addr:
		case p.State == pb.ProxyReady, p.State == pb.ProxyBusy:
			ready = append(ready, p.Addr)
		case p.State == pb.ProxyNoMaster:
			adrift = append(adrift, p.Addr)
		}
	}
	all := slices.Concat(ready, adrift)
	return all[:min(len(all), most)]
}

// random returns a source that differs from proxy to proxy, and yet a simulation can replay.
func (b *balancer) random(l loads) *rand.Rand {
	if b.rng == nil {
		var seed [32]byte
		copy(seed[:], l.self.Addr)
		b.rng = rand.New(rand.NewChaCha8(seed))
	}
	return b.rng
}

// tick returns the moves that are due.
func (b *balancer) tick(now clock.Instant, clients *clientTable, l loads) (moves []move) {
	if now < b.dueAt {
		return nil
	}
	b.dueAt = now.Add(balanceEvery)
	withRoom := l.zonesWithRoom()
	for f := range flows {
		general := l.plan(f)
		isOfFlow := func(c *client) bool { return l.draining || l.flowOf(c.zone, withRoom) == f }
		byZone := map[string]plan{}
		for _, c := range b.passes[f].take(now, general.rate, clients, isOfFlow, !l.draining) {
			p, isPlanned := byZone[c.zone]
			if !isPlanned {
				p = general
				if f != withinZone && slices.Contains(withRoom, c.zone) {
					p = planDrain(l.othersIn(c.zone), l.clients, 0)
				}
				byZone[c.zone] = p
			}
			moves = append(moves, move{c.id, p.pickTarget(b.random(l))})
		}
	}
	return moves
}

// take returns the clients that are due to be asked, at so many a second.
func (p *pass) take(now clock.Instant, rate float64, clients *clientTable, isOfFlow func(*client) bool, mayBeginAgain bool) (due []*client) {
	p.budget += rate * balanceEvery.Seconds()
	if rate == 0 {
		p.budget = 0
	}
	if p.budget >= 1 && len(p.unasked) == 0 && now >= p.nextAt && mayBeginAgain {
		p.unasked = clients.ids()
		p.nextAt = now.Add(askAgain)
	}
	for ; p.budget >= 1 && len(p.unasked) > 0; p.unasked = p.unasked[1:] {
		if c := clients.byID[p.unasked[0]]; c != nil && isOfFlow(c) {
			p.budget--
			due = append(due, c)
		}
	}
	p.budget = min(p.budget, 1)
	return due
}

// isTarget reports whether clients may be sent to a proxy.
func (l loads) isTarget(p *pb.ProxyStatus) bool {
	return p.State == pb.ProxyReady && p.Addr != l.self.Addr
}

// others returns the proxies that they may be sent to. A server that must be rid of its clients makes do with busy ones.
func (l loads) others() []*pb.ProxyStatus {
	if l.isLeftByAll() && !slices.ContainsFunc(l.proxyList, l.isTarget) {
		return slices.DeleteFunc(slices.Clone(l.proxyList), func(p *pb.ProxyStatus) bool { return p.State != pb.ProxyBusy || p.Addr == l.self.Addr })
	}
	return slices.DeleteFunc(slices.Clone(l.proxyList), func(p *pb.ProxyStatus) bool { return !l.isTarget(p) })
}

// ownCount returns how many clients this proxy has, for comparing with others.
// While a fleet is arriving all their counts are too low, and so must ours be.
func (l loads) ownCount() int {
	for _, p := range l.proxyList {
		if p.Addr == l.self.Addr {
			return min(int(p.Clients), l.clients)
		}
	}
	return 0
}

func (l loads) isLeftByAll() bool { return l.draining || l.self.Addr == "" }

func (l loads) plan(f flow) plan {
	others := l.others()
	switch {
	case l.isLeftByAll() && f != anywhere:
		return plan{}
	case l.draining && l.self.Hidden:
		return plan{rate: drainRate}
	case l.draining:
		return planDrain(others, l.clients, drainRate)
	case l.self.Hidden || !l.hasMaster || len(others) == 0: // a failover is no time to move
		return plan{}
	case l.self.Addr == "": // a replica's share is none, and there are about five of them
		return planDrain(others, l.clients, balanceRate/5)
	case f == homeward && slices.ContainsFunc(others, func(p *pb.ProxyStatus) bool { return p.Zone != l.self.Zone }):
		return plan{rate: max(homewardRate, balanceRate/float64(len(others)+1))}
	case f == homeward:
		return plan{}
	case f == withinZone:
		others = l.othersIn(l.self.Zone)
	}
	return planRebalance(others, float64(l.ownCount()))
}

// planDrain plans to share out the given clients among the proxies.
func planDrain(proxies []*pb.ProxyStatus, clients int, rate float64) plan {
	return planMoves(proxies, float64(totalClients(proxies)+clients+1)/float64(max(len(proxies), 1)), rate)
}

// planRebalance plans this proxy's part in evening out the counts.
func planRebalance(others []*pb.ProxyStatus, mine float64) plan {
	mean := (float64(totalClients(others)) + mine) / float64(len(others)+1)
	surplus, furthest := mine-mean, mine-mean
	for _, p := range others {
		over := float64(p.Clients) - mean
		surplus, furthest = surplus+max(over, 0), max(furthest, over, -over)
	}
	if mine <= mean || furthest <= max(slackClients, slackShare*mean) {
		return plan{}
	}
	return planMoves(others, mean, (mine-mean)*min(balanceGain, balanceRate/surplus))
}

func totalClients(proxies []*pb.ProxyStatus) (clients int) {
	for _, p := range proxies {
		clients += int(p.Clients)
	}
	return clients
}

// planMoves plans to send clients to the proxies that have fewer than mean.
func planMoves(proxies []*pb.ProxyStatus, mean, rate float64) plan {
	p, sum := plan{rate: rate}, 0.0
	for _, to := range proxies {
		if lack := mean - float64(to.Clients); lack > 0 {
			sum += lack
			p.targets, p.weights = append(p.targets, to.Addr), append(p.weights, sum)
		}
	}
	return p
}

// pickTarget returns "" if there is nowhere to go.
func (p plan) pickTarget(rng *rand.Rand) string {
	if len(p.targets) == 0 {
		return ""
	}
	i, _ := slices.BinarySearch(p.weights, rng.Float64()*p.weights[len(p.weights)-1])
	return p.targets[i]
}
