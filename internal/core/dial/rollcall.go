package dial

// An old cell that is cut off from its restoration goes on serving, and a list of addresses may lead to both. The old cell
// cannot say what the caller would find at an address: its names and routes may not be the caller's. So once a cell
// has been chosen, and before it is used, the caller greets the other servers of its list itself, all at once.
// What the cell says only decides how long a silent one is waited for, and which of a large fleet of proxies are greeted.
// Those that stay silent are left to the Lookout.

import (
	"slices"

	"github.com/tallowmere/bastion/internal/clock"
)

// A rollCall is the wait for the servers that might be a chosen cell's restoration's.
type rollCall struct {
	cell  uint64
	calls map[string]*call // by server
}

// A call is how one server has been dialled in a rollCall.
type call struct {
	since clock.Instant
	dials int
	// isDeferred says that the server was crowded, and is to be dialled again at since.
	isDeferred bool
	// isUnbegun says that it has yet to be dialled. A name waits for its look-up, which may show that it need not be.
	isUnbegun bool
}

// callRoll greets and times the servers that a chosen cell awaits. It reports whether there are any left.
func (d *Dialer) callRoll(now clock.Instant) bool {
	v, purpose := d.effort.vote, d.caller.Purpose
	if d.caller.Need == ForCensus { // a proxy gives status before it may join
		purpose = ToRepair
	}
	id := d.census.chosen(purpose)
	if id == 0 {
		return false
	}
	if v.roll.cell != id {
		v.roll = rollCall{cell: id, calls: map[string]*call{}}
		for _, stage := range []stage{greeting, queued, connecting} {
			for _, a := range d.effort.attempts {
				if a.stage == stage && !slices.Contains(d.census.preferred, a.server) {
					d.census.preferred = append(d.census.preferred, a.server)
				}
			}
		}
	}
	for _, server := range d.census.awaited(id) {
		if d.hasHadItsTime(now, server) {
			d.census.passOver(server)
		}
	}
	return len(d.census.awaited(id)) > 0
}

// hasHadItsTime dials an awaited server if that is due, and reports whether the wait for it is over.
func (d *Dialer) hasHadItsTime(now clock.Instant, server string) bool {
	e, v := d.effort, d.effort.vote
	if a := e.attemptAt(server, queued); a != nil {
		d.greet(now, a)
	}
	handshake, c := e.attemptAt(server, greeting), v.roll.calls[server]
	if c == nil {
		if handshake == nil && !d.mayCall() {
			return false
		}
		c = &call{since: now, isUnbegun: handshake == nil}
		v.roll.calls[server] = c
	}
	if c.isUnbegun && !e.isBeingLookedUp(e.find(server)) {
		*c = call{since: now}
		d.dialFor(now, server, c)
	}
	if c.isDeferred {
		isOver := e.isDue(now, e.beganAt.Add(restorationWait))
		if isOver || !e.isDue(now, c.since) {
			return isOver
		}
		c.isDeferred = false
		d.dialFor(now, server, c)
	}
	if handshake != nil {
		return d.awaitAnswer(now, server, handshake)
	}
	if !c.isUnbegun && e.attemptAt(server, connecting) == nil {
		return true // it has refused the connection, hung up, or answered for no cell
	}
	return d.awaitConnection(now, server, c)
}

// callAgain follows a server's word that it is crowded, as a restoration is when a whole fleet moves to it.
// A proxy that the cell says is running is spared, or a fleet's start would feed its own crowd.
func (d *Dialer) callAgain(now clock.Instant, server string) {
	v := d.effort.vote
	if v != nil && v.roll.calls[server] != nil && !d.census.running(v.roll.cell)[server] {
		v.roll.calls[server] = &call{since: now.Add(turn/2 + d.upTo(turn/2)), isDeferred: true}
	}
}

// mayCall reports whether another server may be dialled. A process that is short of sockets waits for one at a time.
func (d *Dialer) mayCall() bool {
	roll := d.effort.vote.roll
	return d.mayConnect() || !slices.ContainsFunc(d.census.awaited(roll.cell), func(server string) bool { return roll.calls[server] != nil })
}

// closeRedials follows a connection to a server. If the roll call has dialled it twice, one handshake is enough.
func (d *Dialer) closeRedials(server string) {
	if v := d.effort.vote; v != nil && v.roll.calls[server] != nil {
		for a := d.effort.attemptAt(server, connecting); a != nil; a = d.effort.attemptAt(server, connecting) {
			d.close(a)
		}
	}
}

func (d *Dialer) dialFor(now clock.Instant, server string, c *call) {
	c.dials++
	d.connect(now, d.effort.find(server))
}

// awaitAnswer reports whether a server that has taken the connection has had its time.
func (d *Dialer) awaitAnswer(now clock.Instant, server string, a *attempt) bool {
	e, v := d.effort, d.effort.vote
	greetedAt := a.since.Add(a.distance())
	endsAt := max(e.beganAt.Add(restorationWait), greetedAt.Add(turn))
	if d.census.isKnownHung(v.roll.cell, server) { // mutant:restoration-hung
		endsAt = min(endsAt, greetedAt.Add(minPause+2*v.slowest))
	}
	return e.isDue(now, endsAt.Add(lagFactor*e.lag))
}

// awaitConnection is the same for one that has not. It dials once more, since TCP would repeat a lost SYN only after a second.
func (d *Dialer) awaitConnection(now clock.Instant, server string, c *call) bool {
	e, v := d.effort, d.effort.vote
	if c.dials == 1 && e.isDue(now, c.since.Add(stagger+min(v.slowest, stagger))) && d.mayConnect() { // mutant:restoration-redial
		d.dialFor(now, server, c)
	}
	least := turn
	if d.census.tried[server] { // it has had that in the vote
		least = lostServerWait
	}
	endsAt := max(e.beganAt.Add(restorationWait), c.since.Add(least))
	isLost := d.census.isKnownLost(v.roll.cell, server) && !e.isBeingLookedUp(e.find(server))
	if isLost { // mutant:restoration-lost
		endsAt = min(endsAt, c.since.Add(lostServerWait+3*v.slowest))
	}
	return e.isDue(now, endsAt.Add(lagFactor*e.lag))
}
