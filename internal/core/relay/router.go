package relay

// A proxy keeps a direct link to each replica. When the link to the master stops
// working, it reaches the master by a tunnel: a second link, whose bytes a follower
// copies to and fro. To the master that is a link like any other.
//
// No timeout can tell a link that is cut from a master that is slow, so none is
// asked to. Silence only starts a race. The link in use is kept while tunnels are
// dialled, and is given up only if one of them brings word from the master first.
// A tunnel needs several round trips for that, so it wins only if the fault is in the link.
//
// A link that is given up is closed, and nothing more is taken from it. So to the
// relay a change of link is a broken connection and a new one, which is always safe (F3).
//
// Time is counted here in rounds of pings, so that a stall of this process counts as one round.

import (
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

const pingEvery = 50 * time.Millisecond

// These are in rounds of pings.
const (
	raceAfter   = 3  // with no answer from the master
	cutOffAfter = 6  // with nothing from a replica, which reports every second round
	oneWayAfter = 12 // with no answer from a replica that still reports; a slow network may need half as many
	closeAfter  = 30 // with no answer on a link: TCP's own retries would by now be seconds apart

	// A link to the master that has worked for so long shows that the last ones failed by chance. See route.failedLinks.
	steadyAfter = 20

	// A direct link must work for a probation before it replaces a tunnel. That
	// doubles each time the proxy turns to a tunnel, until it has needed none for probationResetAfter.
	minProbation        = 40
	maxProbation        = 16 * minProbation
	probationResetAfter = 1200
)

// A LinkID names one connection to a replica. It is never used again.
type LinkID uint64

// A Network makes a Router's connections. It must not block or call back.
type Network interface {
	// Dial connects to a replica: through the follower at via, unless that is nil. What
	// follows is reported to Receive and Closed, and a failure only after a short pause.
	Dial(id LinkID, to, via *pb.Address)
	// Send is called only once something has been received on the link.
	Send(id LinkID, batch *pb.Uplink)
	// Hangup ends a link, or the attempt to make it.
	Hangup(id LinkID)
}

// A Router keeps a relay's links to the replicas, and chooses the one that the
// relay uses for each. It is not safe for concurrent use.
type Router struct {
	relay  *Relay
	net    Network
	id     uint64
	routes []*route // one for each member

	lastLink LinkID
	claims   uint64 // how many links it has put to use

	round   int
	roundAt clock.Instant // when the next begins

	// unservedRounds counts the rounds in which the relay was waiting though some replica had a master. It starts again
	// when a master takes calls, or answers while none are out, and not with a new master or a new link.
	unservedRounds int
}

// NewRouter returns a router with no links. The id must be random, and not zero.
func NewRouter(r *Relay, net Network, id uint64) *Router {
	r.SetID(id)
	return &Router{relay: r, net: net, id: id}
}

// Connect makes these the replicas that the router links to. If a replica's address
// has changed, its working link is kept until the new address has answered.
func (r *Router) Connect(replicas []*pb.Address) {
	var routes []*route
	for _, a := range replicas {
		rt := r.route(a.Name)
		if rt == nil {
			rt = &route{}
		}
		rt.to, routes = a, append(routes, rt)
	}
	for _, rt := range r.routes {
		if !slices.Contains(routes, rt) {
			r.closeIf(rt, func(*link) bool { return true })
		}
	}
	r.routes = routes
}

// Send sends the relay's batch to a replica, by the link that is in use.
func (r *Router) Send(replica string, batch *pb.Uplink) {
	if rt := r.route(replica); rt != nil && rt.active != nil {
		r.net.Send(rt.active.id, batch)
	}
}

// Receive takes a batch from a link. Only the link in use speaks to the relay.
func (r *Router) Receive(now clock.Instant, id LinkID, d *pb.Downlink) {
	// An echo needs a reading from after its report came, and the process may have frozen since the last step.
	r.relay.advance(now) // mutant:verified-Receive
	rt, l := r.find(id)
	if l == nil || l != rt.active && d.Report != nil && r.relay.cell.isForeign(d.Report) {
		return // a link to another cell is never put to use (P13)
	}
	rt.lastHeardRound = r.round
	l.receive(d)
	if l == rt.active && rt.to.Name == r.relay.Master() && r.showsProgress(d) {
		r.unservedRounds = 0
	}
	if l == rt.active && rt.to.Name == r.relay.Master() && d.Report != nil {
		r.relay.connectivity.noteReport(r.relay.now, d.Report.Backlogged)
	}
	if l == rt.active && showsArrival(d) {
		rt.missedRounds = 0
	}
	if l == rt.active && d.Receiving {
		rt.noteSlowBatch(r.round)
	}
	if l == rt.active {
		r.relay.FromReplica(rt.to.Name, d)
	} else if rt.active == nil && l.report != nil {
		r.activate(rt, l)
	}
	r.updateLinkState()
}

// Closed notes that a link has failed, or could not be made.
func (r *Router) Closed(id LinkID) {
	if rt, failed := r.find(id); failed != nil {
		r.closeIf(rt, func(l *link) bool { return l == failed })
		r.updateLinkState()
	}
}

// Tick dials, pings and chooses. Call it every few milliseconds.
func (r *Router) Tick(now clock.Instant) {
	newRound := now >= r.roundAt
	if newRound {
		r.round++
		r.roundAt = max(r.roundAt, now.Add(-pingEvery/2)).Add(pingEvery)
	}
	if newRound && (r.relay.NoMaster() || r.hasCallsOut()) && slices.ContainsFunc(r.routes, r.hasMaster) {
		r.unservedRounds++
	}
	for _, rt := range r.routes {
		isMaster := r.mayBeMaster(rt.to.Name)
		if next := rt.better(); next != nil {
			r.activate(rt, next)
		}
		r.closeIf(rt, func(l *link) bool { return rt.shouldClose(l, isMaster) })
		if rt.direct() == nil {
			r.dial(rt, nil)
		}
		if newRound {
			r.pingRoute(rt, isMaster)
		}
	}
	r.updateLinkState()
}

// mayBeMaster reports whether any replica of this cell takes the one named for its master.
func (r *Router) mayBeMaster(name string) bool {
	return name == r.relay.Master() || slices.ContainsFunc(r.routes, func(rt *route) bool { return r.follows(rt, name) })
}

func (r *Router) follows(rt *route, master string) bool {
	return rt.active != nil && rt.active.report.Master == master && rt.active.report.CellId == r.relay.Cell()
}

// pingRoute is one round's work on a route. While a race is on, each round enters one more follower.
// Followers are pinged only while the master is silent, to learn whether anyone hears this proxy.
func (r *Router) pingRoute(rt *route, isMaster bool) {
	for _, l := range rt.links {
		if l.countRound(isMaster || r.relay.connectivity.stalled) {
			r.net.Send(l.id, &pb.Uplink{Ping: true})
		}
	}
	rt.countRound(isMaster)
	r.countMissedRound(rt)
	if !rt.isRacing() { // mutant:P10-pingRoute
		return
	}
	for i := range r.routes {
		via := r.routes[(r.id>>1+uint64(r.round+i))%uint64(len(r.routes))] // so that proxies share out the followers
		usable := via != rt && r.follows(via, rt.to.Name) && r.hears(via)
		if usable && !slices.ContainsFunc(rt.links, func(l *link) bool { return l.via == via.to.Name }) {
			r.dial(rt, via.to)
			return
		}
	}
}

func (r *Router) dial(rt *route, via *pb.Address) {
	r.lastLink++
	rt.links = append(rt.links, &link{id: r.lastLink, addr: rt.to.Addr, via: via.GetName()})
	r.net.Dial(r.lastLink, rt.to, via)
}

// activate turns to a link. Its claim tells the replica, which may not have noticed
// anything wrong with the last link, to send by this one from now on.
func (r *Router) activate(rt *route, next *link) {
	last := rt.switchTo(next)
	r.closeIf(rt, func(l *link) bool { return l == last || l != next && l.via != "" })
	r.claims++
	r.net.Send(next.id, &pb.Uplink{Claim: &pb.LinkClaim{Proxy: r.id, Number: r.claims, Via: next.via}})
	if rt.failedLinks >= stalledAfterLinks {
		r.testLink(next)
	}
	r.relay.relink(rt.to.Name, next.report)
}

func (r *Router) closeIf(rt *route, unwanted func(*link) bool) {
	rt.links = slices.DeleteFunc(rt.links, func(l *link) bool {
		if !unwanted(l) {
			return false
		}
		r.net.Hangup(l.id)
		if l == rt.active {
			rt.active = nil
			r.relay.LinkDown(rt.to.Name)
		}
		return true
	})
}

// updateLinkState tells the relay how well it is connected.
func (r *Router) updateLinkState() {
	links, failedLinks := linkState{stalled: true}, 0
	if rt := r.route(r.relay.Master()); rt != nil && rt.active != nil {
		failedLinks, links.congested = rt.failedLinks, r.isCongested(rt)
		links.via, links.stalled = rt.active.via, rt.isRacing() || failedLinks >= stalledAfterLinks || rt.missedRounds >= cutOffAfterMissed
	}
	if links.stalled {
		links.cutOff = failedLinks >= cutOffAfterLinks || r.missesMaster()
		// Clients try only the replicas that are named, so none is unless they could hold the master.
		if unreachable := r.unreachable(); 2*len(unreachable) >= len(r.routes) {
			links.cutOff, links.unreachable = true, unreachable
		}
	}
	if r.isStuck(links.stalled) {
		links.stalled, links.cutOff = true, true
		r.relay.connectivity.update(r.relay.now, links)
		r.relay.SetPeerCheck(true)
		return
	}
	r.relay.connectivity.update(r.relay.now, links)
}

// unreachable returns the addresses of the replicas that do not speak to the proxy, or do not hear it.
func (r *Router) unreachable() (addrs []string) {
	for _, rt := range r.routes {
		if !r.hears(rt) || rt.oneWay {
			addrs = append(addrs, rt.to.Addr)
		}
	}
	return addrs
}

func (r *Router) hears(rt *route) bool { return r.round-rt.lastHeardRound < cutOffAfter }

func (r *Router) route(name string) *route {
	for _, rt := range r.routes {
		if rt.to.Name == name {
			return rt
		}
	}
	return nil
}

func (r *Router) find(id LinkID) (*route, *link) {
	for _, rt := range r.routes {
		for _, l := range rt.links {
			if l.id == id {
				return rt, l
			}
		}
	}
	return nil, nil
}
