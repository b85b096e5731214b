package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/dial"
	"github.com/tallowmere/bastion/internal/pb"
)

// handshakeCost is about how long a proxy works on a hello. It takes them one at a time, even if their callers have left.
const handshakeCost = 2 * ms

var errReset = errors.New("connection refused or reset")

// dialling is a client's dial.Dialer, and what its driver keeps.
type dialling struct {
	dialer   *dial.Dialer
	attempts map[dial.ID]*dialAttempt
	isHome   bool // its last proxy was in its own zone
}

// A dialAttempt is a connection that the dialer has yet to use or close.
type dialAttempt struct {
	to        *proxy
	boot      int    // of the process that accepted it
	secret    uint64 // in its hello
	near, far *end   // once it has been welcomed
	cellID    uint64 // likewise
}

func (w *world) proxyAddrs() (addrs []string) {
	for i := range w.settings.proxies {
		addrs = append(addrs, fmt.Sprint("10.0.0.1:", i+1))
	}
	return addrs
}

// newDialling names the cell, since in most seeds the proxies do not announce themselves and so no cell lists them.
func (w *world) newDialling(zone string) dialling {
	d, err := dial.New(dial.Caller{Cell: pb.CellID(simulatedAncestor) + "@" + strings.Join(w.proxyAddrs(), ","), Zone: zone}, w.rand.Uint64())
	must(err)
	return dialling{dialer: d, attempts: map[dial.ID]*dialAttempt{}}
}

// simulatedAncestor is the id by which clients know their cell. They may start before it has drawn its own.
const simulatedAncestor = 1

// runDialer does what the dialer asks.
func (c *client) runDialer(now clock.Instant) {
	for action, ok := c.dialer.Next(now); ok; action, ok = c.dialer.Next(now) {
		a := c.attempts[action.Attempt]
		switch action.Verb {
		case dial.Connect:
			c.connect(action)
		case dial.Probe:
			c.probe(action)
		case dial.Greet:
			a.secret = c.session.Secret()
			c.later(c.net.transit(c.machine, a.to.machine), func() { c.deliverHello(action, a) })
		case dial.Close:
			delete(c.attempts, action.Attempt)
			a.near.abandon()
		case dial.Use:
			delete(c.attempts, action.Attempt)
			c.adopt(now, a)
		case dial.LookUp:
			panic("sim: there are no host names")
		}
	}
}

func (c *client) probe(action dial.Action) {
	c.attempts[action.Attempt] = &dialAttempt{}
	i := slices.Index(c.proxyAddrs(), action.Addr)
	if i < 0 {
		return
	}
	p := c.proxies[i]
	c.later(2*(c.net.transit(c.machine, p.machine)+c.net.transit(p.machine, c.machine)), func() {
		if p.up && !p.paused && c.net.reachable(c.machine, p.machine) {
			c.act(func(clock.Instant) { c.dialer.Awake(action.Attempt) })
		}
	})
}

// connect gets no answer across a partition. The kernel accepts a connection for a process that is paused.
func (c *client) connect(action dial.Action) {
	i := slices.Index(c.proxyAddrs(), action.Addr)
	if i < 0 { // a proxy that has strayed from the other cell names its fellows by addresses that lead nowhere from here
		c.attempts[action.Attempt] = &dialAttempt{}
		c.actAfter(0, func(now clock.Instant) { c.dialer.Failed(now, action.Attempt, errReset, false) })
		return
	}
	p := c.proxies[i]
	if other := c.neighbour; other != nil && len(other.proxies) > 0 && c.cellID != 0 && c.chance(0.2) {
		p = other.someProxy()
	}
	a := &dialAttempt{to: p}
	c.attempts[action.Attempt] = a
	c.later(c.net.transit(c.machine, p.machine)+c.net.transit(p.machine, c.machine)+c.net.lateness(), func() {
		switch a.boot = p.boot; {
		case !c.net.reachable(c.machine, p.machine):
		case p.up:
			c.act(func(now clock.Instant) { c.dialer.Connected(now, action.Attempt, action.Addr) })
		default:
			c.act(func(now clock.Instant) { c.dialer.Failed(now, action.Attempt, errReset, false) })
		}
	})
}

// whenServing calls then once an attempt's proxy is awake and can be reached, unless it has crashed or the attempt has ended.
func (c *client) whenServing(id dial.ID, a *dialAttempt, then func()) {
	switch p := a.to; {
	case c.attempts[id] == nil:
	case p.paused || !c.net.reachable(c.machine, p.machine):
		c.later(c.about(redialPause), func() { c.whenServing(id, a, then) })
	case !p.up || p.boot != a.boot:
		c.act(func(now clock.Instant) { c.dialer.Failed(now, id, errReset, false) })
	default:
		then()
	}
}

func (c *client) deliverHello(action dial.Action, a *dialAttempt) {
	p, id := a.to, action.Attempt
	c.whenServing(id, a, func() {
		p.greetingTill = max(p.greetingTill, p.now) + p.about(handshakeCost)
		c.later(p.greetingTill-p.now, func() {
			c.whenServing(id, a, func() { c.answerHello(action, a) })
		})
	})
}

func (c *client) answerHello(action dial.Action, a *dialAttempt) {
	p := a.to
	w := p.welcome(c, action.CellID)
	if w.Error == nil {
		p.checkPast(c.session.Seen())
		if action.Zone != "" {
			p.relay.FillWelcome(w, action.Zone)
		}
		a.cellID = w.CellId
		a.near, a.far = c.newEnd(), p.newEnd()
		a.near.peer, a.far.peer = a.far, a.near
		a.near.broken, a.far.broken = func(clock.Instant) {}, func(clock.Instant) {}
	}
	c.actAfter(c.net.transit(p.machine, c.machine), func(now clock.Instant) { c.dialer.Answered(now, action.Attempt, w) })
}

// adopt begins to use a connection that a proxy has welcomed, in place of any other.
func (c *client) adopt(now clock.Instant, a *dialAttempt) {
	c.noteZone(a.to)
	if c.conn != nil {
		c.reach(FoundAnotherProxy)
		c.conn.hangUp()
		c.session.Disconnected()
	}
	if p := a.to; !p.up || p.boot != a.boot || a.near.closed || a.far.closed {
		a.near.abandon()
		c.disconnected(now)
		return
	}
	if a.to.serves != c.world {
		c.fail("P13", "%s uses %s, which serves another cell", c.name, a.to.name)
	}
	c.note("%s is connected to %s", c.name, a.to.name)
	c.metID = a.cellID
	c.conn = a.near
	c.conn.receive = c.receive
	c.conn.broken = func(now clock.Instant) {
		c.disconnected(now)
		c.flush(now)
	}
	a.to.accept(a.far, c.who, a.secret, c.zone)
	c.session.Connected(now)
}
