package dial

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/address"
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

var errSilent = errors.New("no answer")

type stage uint8

const (
	connecting stage = iota
	queued           // it has a connection, and waits until another handshake may begin
	greeting
	held    // it has an answer, and waits for the vote
	probing // it will make no handshake
)

// An attempt is one connection, from when it is begun until it is used or closed.
type attempt struct {
	id                   ID
	server, addr, remote string // as in an endpoint, and as reached
	stage                stage

	since     clock.Instant // when its stage began
	endsAt    clock.Instant
	roundTrip time.Duration // how long it took to connect
	isLate    bool          // its silence in this stage has been counted
	isAhead   bool          // it is greeted out of turn, and holds up no other
	welcome   *pb.Welcome   // once it is held
	hold      hold          // likewise
}

func (a *attempt) isAt(server string) bool { return a.server == server || a.remote == server }

// lateAt returns when its silence counts against its server.
func (a *attempt) lateAt() clock.Instant {
	switch {
	case a.isLate:
	case a.stage == connecting:
		return a.since.Add(stagger)
	case a.stage == greeting:
		return a.since.Add(turn + a.distance())
	}
	return clock.Never
}

// distance is the time that a handshake is allowed for its two round trips.
func (a *attempt) distance() time.Duration { return min(2*a.roundTrip, turn) }

// isDue reports whether a time has come. If not, the Dialer is woken then.
func (e *effort) isDue(now, at clock.Instant) bool {
	if at > now {
		e.wakeAt = min(e.wakeAt, at)
	}
	return at <= now
}

// advance does what has fallen due.
func (d *Dialer) advance(now clock.Instant) {
	if d.isConnected() && d.goal.isNone() && len(d.effort.attempts) == 0 {
		d.effort.wakeAt = clock.Never
		d.restIfDone()
		return
	}
	e := d.exert()
	e.wakeAt = clock.Never
	for _, a := range slices.Clone(e.attempts) {
		if e.isDue(now, a.lateAt()) {
			e.noteLate(a)
		}
		if a.stage != probing && e.isDue(now, a.since.Add(turn)) {
			e.noteTurnOver(a)
		}
		if e.isDue(now, a.endsAt) {
			if a.stage == greeting {
				e.find(a.server).triedAt = now
			}
			d.close(a)
		}
	}
	beginsWithVote := d.caller.Need >= ForID && d.census != nil
	if beginsWithVote && d.lastID == 0 && e.vote == nil {
		d.beginVote(now)
	}
	if e.vote != nil {
		d.advanceVote(now)
		d.probeHeld(now)
	}
	if e.vote == nil {
		d.judgeHeld(now)
		d.greetAhead(now)
	}
	if e.vote == nil && len(d.actions) == 0 && e.isDue(now, d.nextHandshakeAt()) {
		d.tryBest(now)
	}
}

func (e *effort) noteTurnOver(a *attempt) {
	e.find(a.server).hasHadTurn = true
	e.find(a.remote).hasHadTurn = true
	if a.stage == connecting {
		e.find(a.server).wasUnreachable = true
	}
	if e.lastError == nil {
		e.lastError = fmt.Errorf("%s: %w", a.addr, errSilent)
	}
}

func (e *effort) noteLate(a *attempt) {
	a.isLate = true
	p := e.find(a.server)
	e.noteZoneMiss(p.zone)
	if a.stage == connecting {
		p.isDown = p.isMember
		e.misses++
		return
	}
	e.misses += stalledMisses
	// To try those that were down costs little beside another such wait, and they may be back.
	// The server that was left has its turn once the waits grow, since a firewall may allow no other.
	e.stalls++
	for i := range e.endpoints {
		if p := &e.endpoints[i]; p.isDown || p.server == e.left && e.stalls == quickHandshakes+1 {
			p.triedAt = outOfTurn
		}
	}
}

// handshakes returns how many are open, with how many servers, and the one that began last.
func (e *effort) handshakes() (open, servers int, latest *attempt) {
	for i, a := range e.attempts {
		if a.stage != greeting {
			continue
		}
		open++
		if !slices.ContainsFunc(e.attempts[:i], func(b *attempt) bool { return b.stage == greeting && b.server == a.server }) {
			servers++
		}
		if latest == nil || a.since > latest.since {
			latest = a
		}
	}
	return open, servers, latest
}

// nextHandshakeAt returns when one may begin with a server that has none open.
func (d *Dialer) nextHandshakeAt() clock.Instant {
	var open int
	latest := &attempt{since: longAgo}
	for _, a := range d.effort.attempts {
		if a.stage == greeting && !a.isAhead {
			open++
			if a.since > latest.since {
				latest = a
			}
		}
	}
	switch {
	case open == 0 || d.effort.vote != nil:
		return longAgo
	case d.goal.expectsSilence:
		return latest.since.Add(stagger)
	}
	wait := turn
	if lease := d.caller.Lease; d.hasSession && lease != 0 {
		wait = min(turn, lease/handshakesPerLease)
	}
	for ; open > quickHandshakes && wait < longestWait; open-- {
		wait = min(wait*3/2, longestWait)
	}
	return latest.since.Add(max(wait, d.effort.crowdWait) + latest.distance())
}

// repeatHandshakeAt returns when a second may begin at one address. That is of use only if the address
// is a load balancer's or the first was lost on the way, which is less likely the more servers are silent.
func (e *effort) repeatHandshakeAt() clock.Instant {
	open, servers, latest := e.handshakes()
	return latest.since.Add(min(time.Duration(open)*turn, time.Duration(servers)*longestWait) + latest.distance())
}

// nextConnectAt returns when another connection may be begun.
func (e *effort) nextConnectAt() clock.Instant {
	at := e.pauseUntil
	for _, a := range e.attempts {
		at = max(at, a.since.Add(lagFactor*e.lag))
		if a.stage == connecting {
			at = max(at, a.since.Add(stagger))
		}
	}
	return at
}

func (e *effort) attemptAt(server string, s stage) *attempt {
	for _, a := range e.attempts {
		if a.stage == s && a.isAt(server) {
			return a
		}
	}
	return nil
}

// tryBest takes the next step with the best server that is due, if there is one.
func (d *Dialer) tryBest(now clock.Instant) {
	e := d.effort
	var best *endpoint
	var bestRank int
	for i := range e.endpoints {
		p := &e.endpoints[i]
		rank, ok := d.rank(now, p)
		if ok && (best == nil || cmp.Or(rank-bestRank, e.compare(p, best, d.caller.Zone)) < 0) {
			best = p
			bestRank = rank
		}
	}
	if best == nil {
		return
	}
	switch a := e.attemptAt(best.server, queued); {
	case a != nil:
		d.greet(now, a)
	case !e.isDue(now, e.nextConnectAt()):
	case d.mayConnect():
		d.lookUpOrConnect(now, best)
	case d.hasWaitedEnough(now) && !best.hasHadTurn:
		e.givenUp++
		d.close(e.attempts[0])
	default:
		d.Starved(now)
	}
}

// rank reports whether a server may be tried now. Those of a lower rank go before all others.
func (d *Dialer) rank(now clock.Instant, p *endpoint) (rank int, ok bool) {
	e := d.effort
	if e.attemptAt(p.server, queued) == nil {
		if !d.wants(p) || e.isBeingLookedUp(p) || !e.isDue(now, p.dueAt) {
			return 0, false
		}
		rank = 1
	}
	if e.attemptAt(p.server, greeting) != nil {
		return rank + 8, e.isDue(now, e.repeatHandshakeAt())
	}
	if !e.isUrgent(p) {
		rank += 2
	}
	if !p.isAwake {
		rank += 4
	}
	return rank, true
}

func (d *Dialer) lookUpOrConnect(now clock.Instant, p *endpoint) {
	if e := d.effort; d.caller.LooksUp && address.HasName(p.addr) {
		d.lookUp(now, p.addr) // again and again, so that a name that moves is followed
		if e.isBeingLookedUp(p) {
			e.awaited = p.server
			e.pauseUntil = now.Add(stagger)
			return
		}
	}
	d.connect(now, p)
}

func (d *Dialer) connect(now clock.Instant, p *endpoint) {
	e := d.effort
	timeout := e.connectTimeoutAt(p.server)
	d.lastID++
	e.attempts = append(e.attempts, &attempt{id: d.lastID, server: p.server, addr: p.addr, since: now, endsAt: now.Add(timeout)})
	p.triedAt = now
	p.dueAt = now.Add(redialAfter)
	p.isWanted = false
	p.isAwake = false
	d.ask(Action{Verb: Connect, Attempt: d.lastID, Addr: p.addrToDial()})
}

// connectTimeoutAt returns how long a new connection to a server has to be made.
func (e *effort) connectTimeoutAt(server string) time.Duration {
	slow := 0
	for _, a := range e.attempts {
		if a.stage != connecting || a.endsAt.Sub(a.since) < connectTimeout {
			continue
		}
		if slow++; a.server == server || slow == maxSlowConnects {
			return turn
		}
	}
	return connectTimeout
}

// Connected says that an attempt has its connection, and where that leads if it is known.
func (d *Dialer) Connected(now clock.Instant, id ID, remote string) {
	a := d.attempt(id)
	if a == nil {
		d.noteConnection(now, address.Canonical(remote)) // a starved caller may have timed it out before it heard
		return
	}
	e := d.exert()
	d.noteConnection(now, a.server)
	a.remote = address.Canonical(remote)
	a.roundTrip = now.Sub(a.since)
	a.stage = queued
	a.endsAt = now.Add(longestWait + turn) // within the time for which a server waits for a handshake
	p := e.find(a.server)
	p.isDown = false
	p.dueAt = now
	d.closeRedials(a.server)
	isUnranked := e.vote != nil || a.isAhead || e.lookFor(a.server) == nil
	if isUnranked || now >= d.nextHandshakeAt() && e.attemptAt(a.server, greeting) == nil {
		d.greet(now, a)
	}
}

func (d *Dialer) greet(now clock.Instant, a *attempt) {
	a.stage = greeting
	a.since = now
	a.endsAt = now.Add(handshakeTimeout)
	a.isLate = false
	id := d.cell.id
	if id == 0 && d.effort.vote == nil && !d.effort.find(a.server).isGiven {
		id = d.met
	}
	d.ask(Action{Verb: Greet, Attempt: a.id, Cell: d.cell.name, Zone: d.caller.Zone, CellID: id, WantsAllProxies: id == 0})
	d.probeOthers(now, a)
}

// attempt returns nil for one that has ended.
func (d *Dialer) attempt(id ID) *attempt {
	if d.effort != nil {
		for _, a := range d.effort.attempts {
			if a.id == id {
				return a
			}
		}
	}
	return nil
}

func (d *Dialer) end(a *attempt, verb Verb) {
	d.effort.attempts = slices.DeleteFunc(d.effort.attempts, func(other *attempt) bool { return other == a })
	d.ask(Action{Verb: verb, Attempt: a.id})
	if a.id == d.goal.move {
		d.goal.move = 0
	}
}

func (d *Dialer) close(a *attempt) { d.end(a, Close) }

func (d *Dialer) closeAll() {
	for d.effort != nil && len(d.effort.attempts) > 0 {
		d.close(d.effort.attempts[0])
	}
}

// backOff keeps a server from being dialled again at once.
func (d *Dialer) backOff(now clock.Instant, p *endpoint) {
	p.hasHadTurn = true
	p.failures = min(p.failures+1, 100)
	p.dueAt = now.Add(d.pause(int(p.failures), d.longestBackOff(p)))
}

// slowDown follows a handshake that cost its server some work, and came to nothing.
// Without it a fleet would go round all its servers at full speed just when they have least time.
func (d *Dialer) slowDown(now clock.Instant, p *endpoint) {
	e := d.effort
	if e.useless > 0 && (!d.isConnected() || !d.present.wasOfUse || d.goal.takesAny()) {
		e.pauseUntil = now.Add(d.pause(e.useless, turn/2))
	}
	e.useless++
	if p.isMember { // it is no better than the proxies, so one of those is next
		e.misses = min(e.misses, missesBeforeReplicas-stalledMisses)
	}
}

// noteUseless follows an answer that came to nothing.
func (d *Dialer) noteUseless(now clock.Instant, p *endpoint) {
	d.effort.misses++
	d.effort.noteZoneMiss(p.zone)
	d.slowDown(now, p)
}

// noteCrowd follows a hang-up that may be a crowded server's. It may also be that of a relay before
// a dead proxy, so a session, which must be back before it expires, counts it toward trying the replicas.
func (d *Dialer) noteCrowd(now clock.Instant, p *endpoint) {
	e, longest := d.effort, longestCrowdWait
	if d.hasSession {
		if !slices.ContainsFunc(e.endpoints, func(p endpoint) bool { return p.isMember && p.hasHadTurn }) {
			e.misses += stalledMisses - 1 // with the wait that follows, it takes as long as a stalled handshake
		}
		d.noteUseless(now, p)
		longest = min(longest/2, cmp.Or(d.caller.Lease/crowdWaitsPerLease, longest))
	} else {
		d.slowDown(now, p)
	}
	e.crowdWait = max(min(2*e.crowdWait, longest), turn)
	e.pauseUntil = max(e.pauseUntil, now.Add(d.upTo(e.crowdWait)))
}
