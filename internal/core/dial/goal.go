package dial

import (
	"slices"

	"github.com/tallowmere/bastion/internal/address"
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/pb"
)

// A goal is why a caller dials though it has a connection. That is kept until the next has been made,
// so a client that is slow itself, or far from every server, stays where it is.
type goal struct {
	search session.Search
	// expectsSilence says that the search is among replicas that the proxy cannot reach, of which most may be hung.
	expectsSilence bool
	answersLeft    int // that will end a search of few replicas

	move       ID // the attempt at the address that a proxy has named
	isDraining bool
}

func (g goal) isNone() bool { return g.search == session.NoSearch && g.move == 0 && !g.isDraining }

// takesAny reports whether every server is tried, again and again. Other goals try a few, once.
func (g goal) takesAny() bool { return g.takesPresent() || g.search == session.SearchAnyServer }

// takesPresent reports whether even the present address will do. It may be a load balancer's.
func (g goal) takesPresent() bool {
	return g.isDraining || g.search == session.SearchNewConnection || g.search == session.SearchOverdue
}

func (d *Dialer) isPresent(p *endpoint) bool {
	return p.server == d.present.server || p.server == d.present.remote
}

// wants reports whether there is reason to dial a server.
func (d *Dialer) wants(p *endpoint) bool {
	switch {
	case !d.isConnected() || d.goal.takesPresent():
		return true
	case d.isPresent(p):
		return false
	}
	return d.goal.takesAny() || d.goal.search != session.NoSearch && p.isWanted
}

// isImprovement reports whether a server of the right cell, which has let us in, is better than what we have.
func (d *Dialer) isImprovement(a *attempt) bool {
	switch {
	case !d.isConnected() || d.goal.takesPresent():
		return true
	case a.id == d.goal.move && a.welcome.Addr == a.addr: // from here, its address might have led somewhere else
		return !a.welcome.NoMaster
	case a.remote == d.present.remote:
		return false
	case d.goal.search == session.SearchAnyServer:
		return true
	}
	return !a.welcome.NoMaster && (d.goal.search != session.NoSearch || !d.present.wasOfUse && a.id != d.goal.move)
}

// Search starts or stops a search, given the replicas that the proxy has just said that it cannot reach.
// A new one takes over the attempts of the last.
func (d *Dialer) Search(search session.Search, unreachable []string) {
	if search == session.NoSearch || !d.isConnected() {
		return
	}
	d.goal = goal{move: d.goal.move, isDraining: d.goal.isDraining}
	if search == session.StopSearch {
		if d.goal.isNone() {
			d.closeAll()
		}
		d.restIfDone()
		return
	}
	e := d.exert()
	d.goal.search = search
	d.suspectPresent()
	e.wantNone()
	if d.goal.takesAny() {
		return
	}
	if search == session.SearchMaster {
		d.want(fewProxies, func(p *endpoint) bool { return p.isGiven || p.tier != lastResort })
	}
	if len(unreachable) == 0 {
		d.want(1, func(p *endpoint) bool { return p.isMember })
		return
	}
	d.goal.expectsSilence = true
	d.want(len(e.endpoints), func(p *endpoint) bool {
		return p.isMember && slices.ContainsFunc(unreachable, func(addr string) bool { return slices.Contains(e.serversAt(addr), p.server) })
	})
	if search == session.SearchFewReplicas { // of any more than a minority, one has a master if the cell does
		d.goal.answersLeft = max(1, len(unreachable)-d.book.members/2)
	}
}

// want has a search try the best few of some servers. It passes over those that are keeping it waiting already.
func (d *Dialer) want(most int, suits func(*endpoint) bool) {
	e := d.effort
	var found []*endpoint
	for i := range e.endpoints {
		p := &e.endpoints[i]
		isTaken := p.isWanted || d.isPresent(p) || e.attemptAt(p.server, greeting) != nil
		if !isTaken && suits(p) {
			found = append(found, p)
		}
	}
	slices.SortFunc(found, func(p, q *endpoint) int { return e.compare(p, q, d.caller.Zone) })
	for _, p := range found[:min(most, len(found))] {
		p.isWanted = true
		p.dueAt = longAgo // the session paces its searches
	}
}

func (t *table) wantNone() {
	for i := range t.endpoints {
		t.endpoints[i].isWanted = false
	}
}

// countAnswer ends a search of few replicas once enough have answered. Silence, a refusal or
// a closed connection does not count: it may come from a firewall, in front of a server that is well (P10).
func (d *Dialer) countAnswer(a *attempt) {
	if d.goal.answersLeft == 0 || a.welcome.Error != nil || !d.effort.find(a.server).isMember {
		return
	}
	if d.goal.answersLeft--; d.goal.answersLeft == 0 {
		d.effort.wantNone()
	}
}

// suspectPresent sends the present server to the back of its tier, and counts it against its zone once.
func (d *Dialer) suspectPresent() {
	e := d.effort
	if e.left != d.present.server {
		e.noteZoneMiss(d.present.zone)
	}
	e.left = d.present.server
	e.leftRemote = d.present.remote
}

// Move starts to do as a proxy asks, unless there is reason not to.
func (d *Dialer) Move(now clock.Instant, m *pb.Move) {
	if !d.hasSession {
		d.present.asked = m
		return
	}
	mayFollow := d.caller.Placement == Spread && m.To != ""
	isWilling := m.Draining || mayFollow && now >= d.noMoveTill
	if !d.isConnected() || d.goal.isDraining || !isWilling {
		return
	}
	e := d.exert()
	d.noMoveTill = now.Add(moveCooldown) // until it succeeds
	d.goal.isDraining = m.Draining
	if m.Draining {
		d.suspectPresent()
	}
	if mayFollow {
		to := e.find(address.Canonical(m.To))
		to.addr = m.To
		d.connect(now, to)
		d.goal.move = d.lastID
	}
}

// restIfDone forgets the effort once the connection has been of use, and nothing is left to try.
func (d *Dialer) restIfDone() {
	if d.effort != nil && d.present.wasOfUse && d.goal.isNone() && len(d.effort.attempts) == 0 {
		d.effort = nil
	}
}
