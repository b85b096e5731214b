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

	balanceGain = 0.25 // of the surplus, each second
	balanceRate = 1000 // clients a second at most, in the whole cell
	drainRate   = 4000 // clients a second, from one proxy

	// askAgain spares the clients that cannot move, or will not.
	askAgain = 10 * time.Second
	// sampleSize is how many proxies a client is told of, however many there are.
	sampleSize = 6
)

// A balancer chooses which clients to ask to move, where to, and when.
type balancer struct {
	rng        *rand.Rand
	dueAt      clock.Instant
	budget     float64    // moves that are due; at most one is carried over
	unasked    []ClientID // in this pass over the clients
	nextPassAt clock.Instant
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

// fillWelcome names a few other proxies. It sends a newcomer on at once from
// a replica, or from a proxy so crowded that it must be everyone's first address.
func (b *balancer) fillWelcome(w *pb.Welcome, l loads) {
	if l.self.Hidden {
		return
	}
	w.Addr = l.self.Addr
	rng, others, total := b.random(l), l.others(), 0
	for i := range min(len(others), sampleSize) {
		j := i + rng.IntN(len(others)-i)
		others[i], others[j] = others[j], others[i]
		w.Proxies, total = append(w.Proxies, others[i].Addr), total+int(others[i].Clients)
	}
	const minSurplus = 64 // fewer prove nothing, and can wait to be asked
	if n := len(w.Proxies); n > 0 && (l.self.Addr == "" || l.ownCount() > minSurplus+2*total/n) {
		w.Move = &pb.Move{To: w.Proxies[0]}
	}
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
		case p.State == pb.ProxyReady:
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
	p := l.plan()
	b.budget += p.rate * balanceEvery.Seconds()
	if b.budget >= 1 && len(b.unasked) == 0 && now >= b.nextPassAt && !l.draining {
		b.unasked, b.nextPassAt = clients.ids(), now.Add(askAgain)
	}
	for ; b.budget >= 1 && len(b.unasked) > 0; b.unasked = b.unasked[1:] {
		if id := b.unasked[0]; clients.byID[id] != nil {
			b.budget--
			moves = append(moves, move{id, p.pickTarget(b.random(l))})
		}
	}
	b.budget = min(b.budget, 1)
	return moves
}

// others returns the other proxies that clients may be sent to.
func (l loads) others() []*pb.ProxyStatus {
	return slices.DeleteFunc(slices.Clone(l.proxyList), func(p *pb.ProxyStatus) bool {
		return p.State != pb.ProxyReady || p.Addr == l.self.Addr
	})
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

func (l loads) plan() plan {
	others := l.others()
	switch {
	case l.draining && l.self.Hidden:
		return plan{rate: drainRate}
	case l.draining:
		return planDrain(others, l.clients, drainRate)
	case l.self.Hidden || !l.hasMaster || len(others) == 0: // a failover is no time to move
		return plan{}
	case l.self.Addr == "": // a replica's share is none, and there are about five of them
		return planDrain(others, l.clients, balanceRate/5)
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
