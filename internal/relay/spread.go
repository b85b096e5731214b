package relay

// Clients are spread by the proxies, which know every count, and not by
// themselves, who would each have to be told every count. A proxy with more than
// its share asks a few clients to move, and names the place. A client moves only
// once it has reached that place, so a wrong or stale address costs it nothing.
//
// Every proxy works from the same roster, and so all agree on a pace for the
// whole cell without a word to one another. The roster is a second or two old,
// and they close only a quarter of the gap each second, lest they overshoot.

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	spreadEvery = 100 * time.Millisecond

	// Counts are even enough when none is further from the mean than both of these.
	slackClients = 2
	slackShare   = 0.05

	spreadGain = 0.25 // of the surplus, each second
	spreadRate = 1000 // clients a second at most, in the whole cell
	drainRate  = 4000 // clients a second, from one proxy

	// askAgain spares the clients that cannot move, or will not.
	askAgain = 10 * time.Second
	// sampleSize is how many proxies a client is told of, however many there are.
	sampleSize = 6
)

// An usher asks clients to move.
type usher struct {
	dice     *rand.Rand
	dueAt    clock.Instant
	owed     float64    // the part of a move that was left over
	unasked  []ClientID // in this round of asking
	askAgain clock.Instant
}

// A plan says where clients should go, and how fast.
type plan struct {
	rate    float64 // clients a second
	targets []string
	room    []float64 // cumulative: targets are drawn in proportion to what they lack
}

// Drain starts to send every client away.
func (r *Relay) Drain() {
	if !r.self.draining {
		r.self.draining = true
		r.usher.unasked = slices.Sorted(maps.Keys(r.clients))
	}
}

// Draining reports whether Drain has been called.
func (r *Relay) Draining() bool { return r.self.draining }

// Remaining returns how many clients are here, and how many Drain has yet to tell.
func (r *Relay) Remaining() (clients, untold int) { return len(r.clients), len(r.usher.unasked) }

// Direct fills in what a Welcome says of proxies. It sends a newcomer on at once
// from a replica, or from a proxy so crowded that it must be everyone's first address.
func (r *Relay) Direct(w *pb.Welcome) {
	self, others := &r.self, r.others()
	if self.Hidden {
		return
	}
	w.Addr = self.Addr
	dice, total := r.dice(), 0
	for i := range min(len(others), sampleSize) {
		j := i + dice.IntN(len(others)-i)
		others[i], others[j] = others[j], others[i]
		w.Proxies, total = append(w.Proxies, others[i].Addr), total+int(others[i].Clients)
	}
	const crowd = 64 // fewer prove nothing, and can wait to be asked
	if n := len(w.Proxies); n > 0 && (self.Addr == "" || r.census() > crowd+2*total/n) {
		w.Move = &pb.Move{To: w.Proxies[0]}
	}
}

// others returns the other proxies that clients may be sent to.
func (r *Relay) others() []*pb.ProxyStatus {
	return slices.DeleteFunc(slices.Clone(r.cell.proxies), func(p *pb.ProxyStatus) bool {
		return p.State != pb.ProxyReady || p.Addr == r.self.Addr
	})
}

// census returns how many clients this proxy has, for comparing with others.
// While a fleet is arriving all their counts are too low, and so must ours be.
func (r *Relay) census() int {
	for _, p := range r.cell.proxies {
		if p.Addr == r.self.Addr {
			return min(int(p.Clients), len(r.clients))
		}
	}
	return 0
}

// dice differ from proxy to proxy, and yet a simulation can replay them.
func (r *Relay) dice() *rand.Rand {
	u := &r.usher
	if u.dice == nil {
		var seed [32]byte
		copy(seed[:], r.self.Addr)
		u.dice = rand.New(rand.NewChaCha8(seed))
	}
	return u.dice
}

func (r *Relay) spread() {
	u := &r.usher
	if r.now < u.dueAt {
		return
	}
	u.dueAt = r.now.Add(spreadEvery)
	p := r.plan()
	u.owed += p.rate * spreadEvery.Seconds()
	if u.owed >= 1 && len(u.unasked) == 0 && r.now >= u.askAgain && !r.Draining() {
		u.unasked, u.askAgain = slices.Sorted(maps.Keys(r.clients)), r.now.Add(askAgain)
	}
	for ; u.owed >= 1 && len(u.unasked) > 0; u.unasked = u.unasked[1:] {
		if id := u.unasked[0]; r.clients[id] != nil {
			u.owed--
			r.out.ToClient(id, &pb.ServerFrame{Move: &pb.Move{To: p.draw(r.dice()), Draining: r.Draining()}}, true)
		}
	}
	u.owed = min(u.owed, 1)
}

func (r *Relay) plan() plan {
	self, others := &r.self, r.others()
	switch {
	case self.draining && self.Hidden:
		return plan{rate: drainRate}
	case self.draining:
		return fill(others, len(r.clients), drainRate)
	case self.Hidden || r.master == "" || len(others) == 0: // a failover is no time to move
		return plan{}
	case self.Addr == "": // a replica's share is none, and there are about five of them
		return fill(others, len(r.clients), spreadRate/5)
	}
	return r.level(others)
}

// fill plans to share out the given clients among the proxies.
func fill(proxies []*pb.ProxyStatus, clients int, rate float64) plan {
	return toward(proxies, float64(count(proxies)+clients+1)/float64(max(len(proxies), 1)), rate)
}

// level plans this proxy's part in evening out the counts.
func (r *Relay) level(others []*pb.ProxyStatus) plan {
	mine := float64(r.census())
	mean := (float64(count(others)) + mine) / float64(len(others)+1)
	surplus, furthest := mine-mean, mine-mean
	for _, p := range others {
		over := float64(p.Clients) - mean
		surplus, furthest = surplus+max(over, 0), max(furthest, over, -over)
	}
	if mine <= mean || furthest <= max(slackClients, slackShare*mean) {
		return plan{}
	}
	return toward(others, mean, (mine-mean)*min(spreadGain, spreadRate/surplus))
}

func count(proxies []*pb.ProxyStatus) (clients int) {
	for _, p := range proxies {
		clients += int(p.Clients)
	}
	return clients
}

// toward plans to send clients to the proxies that have fewer than mean.
func toward(proxies []*pb.ProxyStatus, mean, rate float64) plan {
	p, room := plan{rate: rate}, 0.0
	for _, to := range proxies {
		if lack := mean - float64(to.Clients); lack > 0 {
			room += lack
			p.targets, p.room = append(p.targets, to.Addr), append(p.room, room)
		}
	}
	return p
}

// draw returns "" if there is nowhere to go.
func (p plan) draw(dice *rand.Rand) string {
	if len(p.targets) == 0 {
		return ""
	}
	i, _ := slices.BinarySearch(p.room, dice.Float64()*p.room[len(p.room)-1])
	return p.targets[i]
}
