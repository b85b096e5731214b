package sim

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/pb"
)

// A storm shows only that a cell recovers once its faults have ended. A liveness seed
// shows that it serves while one lasts (P10). It runs the shipped timeouts and leases,
// strikes with one gray failure at a time, and throughout it requires that:
//
//   - every client has each write and read answered within serviceLimit;
//   - no session is lost;
//   - a sick master is replaced within serviceLimit, and a healthy one is not replaced at all.

const (
	// LivenessEvery divides the liveness seeds. It shares no factor with aclEvery or wideEvery.
	LivenessEvery = 11

	serviceLimit = 5 * time.Second

	// maxMoves is how many masters may take office because one was sick. The first may be the sick one again.
	maxMoves = 2

	// coldPath is written only once, so that a master must read it from its store.
	coldPath = "/cold"
)

// forLiveness returns the settings of a cell that is healthy, and configured as it ships.
func (s settings) forLiveness(d rng) settings {
	replicas := pick(d, 3, 5, 5)
	return settings{
		liveness: true, repeatHeartbeats: true,
		replicas: replicas, founders: replicas, proxies: max(s.proxies, 2), clients: s.clients,
		timing: timing{
			election: consensus.DefaultElectionTimeout, lease: consensus.DefaultLease, logBytes: consensus.DefaultLogBytes,
			session: pb.DefaultSessionLease, cache: pb.DefaultCacheLease, grace: pb.DefaultGrace,
		},
		bounds:  master.LeaseBounds{Min: pb.DefaultMinSessionLease, Max: pb.DefaultMaxSessionLease, MinGrace: pb.MinGrace},
		latency: min(s.latency, ms), sync: s.sync, turn: min(s.turn, 200*µs), tick: 10 * ms,
		contentLimits: s.contentLimits, paths: s.paths, thinkTime: 300 * ms, idle: pick(d, 0, 0.7, 0.95),
	}
}

// A livenessCheck runs a liveness seed.
type livenessCheck struct {
	*simulation
	world *world
	gray  *grayFaults
}

func newLivenessCheck(w *world) *livenessCheck {
	return &livenessCheck{w.simulation, w, &grayFaults{w.simulation, w}}
}

// run takes the place of the storm.
func (lc *livenessCheck) run() {
	lc.awaitService()
	lc.world.clients[0].act(lc.world.clients[0].writeColdFile)
	for _, c := range lc.world.clients {
		c.requireService()
	}
	if lc.world.settings.replicas == 5 && lc.chance(0.3) {
		down := lc.world.otherThan(lc.world.master())
		lc.count("replica crash")
		down.crash(lc.chance(0.5))
		defer down.start()
	}
	if lc.chance(0.1) {
		lc.expectSameMaster(20 * time.Second) // for the election timeout to reach its shortest
	}
	for range pick(lc.rng, 1, 1, 1, 2) {
		lc.expectSameMaster(lc.about(time.Second))
		lc.tryGrayFailure(pick(lc.rng, grayFailureKinds...))
	}
}

func (lc *livenessCheck) awaitService() {
	for _, c := range lc.world.clients {
		for c.state != session.Safe {
			if lc.now > serviceLimit {
				lc.fail("P10", "%s has no session in a new cell%s", c.name, lc.world.describe())
			}
			lc.pass(recoveryPoll)
		}
	}
}

func (lc *livenessCheck) tryGrayFailure(s grayFailure) {
	victim, effect := lc.world.master(), s.effect
	if lc.chance(0.2) {
		victim, effect = lc.world.otherThan(victim), stays
	}
	// Some outlast the session lease, so that a session can be lost.
	d := pick(lc.rng, serviceLimit, serviceLimit, serviceLimit, pb.DefaultSessionLease) + 1500*ms
	lc.note("FAULT %s, at %s for %v", s.name, victim.name, d)
	lc.count(s.name)
	lc.world.grayFailure = s.name
	s.inject(lc.gray, victim, d)
	end := lc.now + d + time.Second // its ending must do no harm either
	switch effect {
	case stays:
	case mayMove:
		lc.allowMove(end - lc.now)
	case moves:
		lc.allowMove(serviceLimit)
		if lc.world.master() == victim {
			lc.fail("P10", "%s is still master after %v (%s)", victim.name, serviceLimit, s.name)
		}
		lc.reach(UnhealthyMasterReplaced)
	}
	lc.expectSameMaster(end - lc.now)
	lc.reach(ServedThroughGrayFailure)
}

// allowMove lets d pass, in which the mastership may move but must settle.
func (lc *livenessCheck) allowMove(d time.Duration) {
	before := lc.world.ledger.mastersSoFar()
	lc.pass(d)
	if n := lc.world.ledger.mastersSoFar() - before; n > maxMoves {
		lc.fail("P10", "the mastership has moved %d times (%s)", n, lc.world.grayFailure)
	}
	if lc.world.master() == nil {
		lc.fail("P10", "there is no master after %v (%s)", d, lc.world.grayFailure)
	}
}

// expectSameMaster lets d pass, in which the master must stay in office.
func (lc *livenessCheck) expectSameMaster(d time.Duration) {
	m, before := lc.world.master(), lc.world.ledger.mastersSoFar()
	for end := lc.now + d; lc.now < end; {
		lc.pass(min(recoveryPoll, end-lc.now))
		if lc.world.ledger.mastersSoFar() != before || lc.world.master() != m {
			lc.fail("P10", "%s has lost the mastership for no good reason (%s)", m.name, lc.world.grayFailure)
		}
	}
}

func (l *ledger) mastersSoFar() (n int) {
	for _, o := range l.masterTerms {
		if o.taken {
			n++
		}
	}
	return n
}

// A call tries something that needs the master, and says whether the master answered it.
type call func(now clock.Instant, done func(answered bool))

// requireService makes one call after another until the calm, beside the client's usual actions.
// Each is tried again if it fails, and must be answered within serviceLimit of the first try.
func (c *client) requireService() {
	pause := time.Duration(float64(c.settings.thinkTime) / (1 - c.settings.idle))
	c.actAfter(c.upTo(2*pause), func(now clock.Instant) {
		if c.phase == calm {
			return
		}
		began, answered := c.now, false
		c.after(serviceLimit, func() {
			if !answered {
				c.fail("P10", "%s has waited for an answer since %v (%s)", c.name, began, c.grayFailure)
			}
		})
		c.retry(now, pick[call](c.rng, c.tryWrite, c.tryWrite, c.tryRead, c.tryColdRead), func() {
			answered = true
			c.requireService()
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
	name := pick(c.rng, c.ledger.names...)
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
		c.fail("P10", "%s has lost its session (%s)", c.name, c.grayFailure)
	}
}
