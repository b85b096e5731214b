package sim

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/consensus"
	"github.com/tallowmere/bastion/internal/master"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/session"
)

// A storm shows only that a cell recovers once its faults have ended. A liveness seed
// shows that it serves while one lasts (P10). It runs the shipped timeouts and leases,
// strikes with one sickness at a time, and throughout it requires that:
//
//   - every client has each write and read answered within serviceLimit;
//   - no session is lost;
//   - a sick master is replaced within serviceLimit, and a healthy one is not replaced at all.

const (
	// LivenessEvery divides the liveness seeds. It shares no factor with guardedEvery or musteredEvery.
	LivenessEvery = 11

	serviceLimit = 5 * time.Second

	// maxMoves is how many masters may take office because one was sick. The first may be the sick one again.
	maxMoves = 2

	// coldPath is written only once, so that a master must read it from its store.
	coldPath = "/cold"
)

// forLiveness returns the settings of a cell that is healthy, and configured as it ships.
func (s settings) forLiveness(d dice) settings {
	replicas := pick(d, 3, 5, 5)
	return settings{
		liveness: true, repeats: true,
		replicas: replicas, founders: replicas, proxies: max(s.proxies, 2), clients: s.clients,
		timing: timing{
			election: consensus.DefaultElectionTimeout, lease: consensus.DefaultLease, logBytes: consensus.DefaultLogBytes,
			session: pb.DefaultSessionLease, cache: pb.DefaultCacheLease, grace: pb.DefaultGrace,
		},
		bounds:  master.LeaseBounds{Min: pb.DefaultMinSessionLease, Max: pb.DefaultMaxSessionLease},
		latency: min(s.latency, ms), sync: s.sync, turn: min(s.turn, 200*µs), tick: 10 * ms,
		room: s.room, paths: s.paths, think: 300 * ms, idle: pick(d, 0, 0.7, 0.95),
	}
}

// checkLiveness takes the place of the storm.
func (w *world) checkLiveness() {
	w.awaitService()
	w.clients[0].act(w.clients[0].writeColdFile)
	for _, c := range w.clients {
		c.demandService()
	}
	if w.settings.replicas == 5 && w.chance(0.3) {
		down := w.otherThan(w.master())
		w.count("replica crash")
		down.crash(w.chance(0.5))
		defer down.start()
	}
	if w.chance(0.1) {
		w.expectSameMaster(20 * time.Second) // for the election timeout to reach its shortest
	}
	for range pick(w.dice, 1, 1, 1, 2) {
		w.expectSameMaster(w.about(time.Second))
		w.trySickness(pick(w.dice, sicknesses...))
	}
}

func (w *world) awaitService() {
	for _, c := range w.clients {
		for c.state != session.Safe {
			if w.now > serviceLimit {
				w.fail("P10", "%s has no session in a new cell%s", c.name, w.describe())
			}
			w.pass(recoveryPoll)
		}
	}
}

func (w *world) trySickness(s sickness) {
	victim, effect := w.master(), s.effect
	if w.chance(0.2) {
		victim, effect = w.otherThan(victim), stays
	}
	// Some outlast the session lease, so that a session can be lost.
	d := pick(w.dice, serviceLimit, serviceLimit, serviceLimit, pb.DefaultSessionLease) + 1500*ms
	w.note("FAULT %s, at %s for %v", s.name, victim.name, d)
	w.count(s.name)
	w.sickness = s.name
	s.strike(w, victim, d)
	end := w.now + d + time.Second // its ending must do no harm either
	switch effect {
	case stays:
	case mayMove:
		w.allowMove(end - w.now)
	case moves:
		w.allowMove(serviceLimit)
		if w.master() == victim {
			w.fail("P10", "%s is still master after %v (%s)", victim.name, serviceLimit, s.name)
		}
		w.reach(SickMasterReplaced)
	}
	w.expectSameMaster(end - w.now)
	w.reach(ServedThroughSickness)
}

// allowMove lets d pass, in which the mastership may move but must settle.
func (w *world) allowMove(d time.Duration) {
	before := w.ledger.officesTaken()
	w.pass(d)
	if n := w.ledger.officesTaken() - before; n > maxMoves {
		w.fail("P10", "the mastership has moved %d times (%s)", n, w.sickness)
	}
	if w.master() == nil {
		w.fail("P10", "there is no master after %v (%s)", d, w.sickness)
	}
}

// expectSameMaster lets d pass, in which the master must stay in office.
func (w *world) expectSameMaster(d time.Duration) {
	m, before := w.master(), w.ledger.officesTaken()
	for end := w.now + d; w.now < end; {
		w.pass(min(recoveryPoll, end-w.now))
		if w.ledger.officesTaken() != before || w.master() != m {
			w.fail("P10", "%s has lost the mastership for no good reason (%s)", m.name, w.sickness)
		}
	}
}

func (l *ledger) officesTaken() (n int) {
	for _, o := range l.offices {
		if o.taken {
			n++
		}
	}
	return n
}

// A call tries something that needs the master, and says whether the master answered it.
type call func(now clock.Instant, done func(answered bool))

// demandService makes one call after another until the calm, beside the client's habits.
// Each is tried again if it fails, and must be answered within serviceLimit of the first try.
func (c *client) demandService() {
	pause := time.Duration(float64(c.settings.think) / (1 - c.settings.idle))
	c.actAfter(c.upTo(2*pause), func(now clock.Instant) {
		if c.phase == calm {
			return
		}
		began, answered := c.now, false
		c.after(serviceLimit, func() {
			if !answered {
				c.fail("P10", "%s has waited for an answer since %v (%s)", c.name, began, c.sickness)
			}
		})
		c.retry(now, pick[call](c.dice, c.tryWrite, c.tryWrite, c.tryRead, c.tryColdRead), func() {
			answered = true
			c.demandService()
		})
	})
}

func (c *client) retry(now clock.Instant, try call, answered func()) {
	try(now, func(ok bool) {
		if ok {
			answered()
			return
		}
		c.actAfter(redialPause, func(now clock.Instant) { c.retry(now, try, answered) })
	})
}

func (c *client) tryWrite(now clock.Instant, done func(answered bool)) {
	txn := &pb.Txn{Ops: []*pb.Op{c.someOp(pb.Op_WRITE)}}
	c.pending++
	c.session.Change(now, txn, func(r *pb.Reply, _ error) {
		c.pending--
		if r != nil {
			c.ledger.checkResult(c, c.sent[txn], result{code: r.Error.GetCode(), revision: r.Revision})
		}
		done(r != nil)
	})
}

func (c *client) tryRead(now clock.Instant, done func(answered bool)) {
	name := pick(c.dice, c.ledger.names...)
	check := c.expectAnswer(name, false)
	c.session.Fetch(now, &pb.Read{Name: name}, func(a *session.Answer, err error) {
		check(a, err)
		done(err == nil)
	})
}

func (c *client) writeColdFile(now clock.Instant) {
	c.commit(now, &pb.Txn{Ops: []*pb.Op{{Kind: pb.Op_WRITE, Path: coldPath, Contents: []byte("more than there is room for")}}})
}

func (c *client) tryColdRead(now clock.Instant, done func(answered bool)) {
	c.session.Fetch(now, &pb.Read{Name: coldPath}, func(_ *session.Answer, err error) { done(err == nil) })
}

// checkSessionKept is called when a client's session has ended, at the client or in the log.
func (c *client) checkSessionKept() {
	if c.settings.liveness {
		c.fail("P10", "%s has lost its session (%s)", c.name, c.sickness)
	}
}
