package sim

import (
	"math/rand/v2"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/pb"
)

// A client drives one session. When that ends, another client takes its place.
type client struct {
	process
	place int // in world.clients
	who   *pb.Principal

	session *session.Session
	state   session.State
	conn    *end   // nil between connections
	cellID  uint64 // of the cell that opened its session; zero until then
	metID   uint64 // of the cell whose proxy last welcomed it
	timerAt clock.Instant

	mute     bool          // it never acknowledges
	deafTill time.Duration // it reads nothing until then

	dialling
	application
	leaseView leaseView
}

func newClient(w *world, m *machine, place int) *client {
	c := &client{process: process{world: w, machine: m}, place: place, who: w.drawPrincipal(place), timerAt: clock.Never}
	c.mute = !w.settings.replicaFaultsOnly && !w.settings.liveness && w.chance(0.1)
	c.dialling = w.newDialling(m.zone)
	c.launch()
	c.leaseView.openedAt = clock.Never
	c.session = session.New(c.clockAt(c.now), session.Config{
		CacheBytes: pick(w.rng, 0, 600, 1200, 1<<20, 1<<20, 1<<20),
		Lease:      pick(w.rng, 0, 0, 0, 100*ms, time.Second, time.Hour),
		Grace:      w.drawGrace(),
		Rand:       rand.New(rand.NewPCG(w.rand.Uint64(), 0)),
		Notify:     c.notify,
		Unread:     c.hasUnread,

		HasSpareSocket: func() bool { return true },
	})
	c.drawActions()
	c.actAfter(0, func(clock.Instant) {}) // it begins to dial
	c.scheduleNextAction()
	if w.settings.withFeeds && !w.settings.liveness {
		c.subscribe()
	}
	return c
}

// token is what the cell knows the session by.
func (c *client) token() uint64 { return pb.Token(c.session.Secret(), c.who) }

// act gives the client an input that uses the session.
func (c *client) act(in input) {
	c.post(func(now clock.Instant) {
		in(now)
		c.flush(now)
	})
}

func (c *client) actAfter(d time.Duration, in input) { c.later(d, func() { c.act(in) }) }

// flush ends each use of the session, and does what it asks.
func (c *client) flush(now clock.Instant) {
	c.checkClient(now)
	search := c.session.TakeSearch()
	c.dialer.Search(search, nil)
	if search != session.NoSearch && c.session.IsSearchLate() {
		c.dialer.Hurry(now)
	}
	c.runDialer(now)
	c.session.Flush(c.send)
	if c.session.Finished() {
		c.later(0, func() { c.exit(false) })
	} else if at := min(c.session.Deadline(), c.dialer.Deadline()); at < c.timerAt {
		c.timerAt = at
		c.actAfter(c.trueTime(at)-c.now+1, func(now clock.Instant) { c.tick(now, at) })
	}
}

func (c *client) tick(now, timer clock.Instant) {
	if timer != c.timerAt {
		return
	}
	c.timerAt = clock.Never
	if c.session.Tick(now) {
		c.reach(LeftSilentProxy)
		c.conn.hangUp()
		c.disconnected(now)
	}
}

func (c *client) send(f *pb.ClientFrame, urgent bool) {
	if c.mute {
		f.Acks = nil
	}
	c.note("%s sends %v", c.name, f)
	for _, r := range f.Requests {
		if len(r.Forgets) > 0 {
			c.reach(InterestDropped)
		}
		if r.Open != nil {
			c.leaseView.openedAt = min(c.leaseView.openedAt, c.reading.now)
		}
		c.sending(r)
	}
	c.conn.send(f, urgent)
}

func (c *client) disconnected(now clock.Instant) {
	c.session.Disconnected()
	c.conn = nil
	c.dialer.Disconnected(now)
}

func (c *client) receive(now clock.Instant, frame []byte) {
	if c.now < c.deafTill { // when it reads again, it finds that the proxy has hung up
		conn := c.conn
		conn.receive = func(clock.Instant, []byte) {}
		c.later(c.deafTill-c.now, conn.reset)
		return
	}
	f := &pb.ServerFrame{}
	must(f.UnmarshalVT(frame))
	c.note("%s gets %v", c.name, f)
	c.deliver(now, f)
	if c.cellID == 0 && c.session.Secret() != 0 {
		c.cellID = c.metID
		c.dialer.Opened(now, "", c.cellID)
	}
	if f.Renewal != nil {
		c.dialer.Renewed()
	}
	if f.Move != nil {
		c.dialer.Move(now, f.Move)
	}
	c.observeFrame(f) // only now: a renewal that is read after the grace period comes too late
	c.flush(now)
}

func (c *client) notify(state session.State) {
	if state != c.state {
		c.note("%s goes from state %d to %d", c.name, c.state, state)
		c.checkTransition(state)
		c.state = state
	}
}

// exit ends the client's process, and starts another on its machine.
func (c *client) exit(powerCut bool) {
	if !c.up {
		return
	}
	c.halt(powerCut)
	c.startSuccessor()
}

func (c *client) startSuccessor() {
	c.after(c.upTo(500*ms), func() {
		if !c.abandoned {
			c.clients[c.place] = newClient(c.world, c.machine, c.place)
		}
	})
}

// hasUnread is session.Config.Unread.
func (c *client) hasUnread() bool {
	if c.conn == nil || c.conn.unread == 0 {
		return false
	}
	c.reach(FoundUnread)
	return true
}
