// Package master decides everything that depends on time or on who caches
// what: leases, invalidation, and the order of changes.
//
// A Master lives for one term, and none of it is replicated or handed on. It
// reads the replicated state, but changes it only through the log:
//
//	Receive ─ admit ─────── invalidate ─ Propose ┄ log ┄ Applied ─ Flush
//	          admission.go  round.go     proposal.go               link.go
//
// change.go takes a change along that whole way, and read.go a read along its own.
//
// It does not know of the master lease (L1). Its caller does, and holds back what
// Flush hands over until the lease covers that moment. Nothing else that is decided
// or read here is seen by anyone, unless the log commits it.
package master

import (
	"cmp"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/state"
)

var errUnopened = pb.Errorf(pb.Code_EXPIRED, "this connection has no session; open one, or give its secret in the hello")

// Master is the master's part of a replica.
type Master struct {
	epoch   uint64
	version uint32 // the cell version that its entries carry
	state   *state.State
	now     clock.Instant // of the step being taken

	links     []*link
	listings  map[answerKey]*pb.Answer // made since the last Flush; they are dear to make
	effort    effort                   // likewise; see effort.go
	questions int                      // likewise
	leases    leases
	contested map[string]*contest // by name
	rounds    []*round            // open, or closed since the last Tick
	lastRound uint64
	inherited inherited
	musters   musters
	crowds    crowds
	fetches   fetches

	changes  map[request]*change // accepted and not yet applied
	memory   sessionMemory
	pools    pools
	throttle throttle
	shares   shares
	parked   int // reads held in a contest, a proposal or a fetch
	awaited  map[request]caller
	delays   lockDelays
	steps    steps
	restore  restoreWait
	rates    rates
	space    space

	unproposed, proposed []*proposal
	proposedAt           clock.Instant
	encoding             []byte // of the last
	spareReads           []read // room for the next that has any

	auditAt        clock.Instant
	auditedSession uint64 // the ID of the last

	logbook logbook
	warmer  warmer
}

// A request names one request of one session.
type request struct{ session, id uint64 }

// Config is what a master starts with.
type Config struct {
	Leases      *pb.Leases  // to grant
	LeaseBounds LeaseBounds // if zero, no session has a lease of its own
	MusterPart  int         // cachers to enlist in one step; zero, unless a test has too few for the default

	SessionMemory int // bytes for the pool of memory.go; zero, unless a test needs it smaller

	// AuditedSession is the ID of the last session that was audited, if that is known. The audits go on from there.
	AuditedSession uint64
}

// New takes over at now, which must be after the L1 wait. The bequest is nil
// unless this is a planned handover. It does no work for each session or file
// (F1), but for those in the bequest and those that changes were waiting for (F5).
func New(now clock.Instant, epoch uint64, st *state.State, cfg Config, bequest *pb.Bequest, waits *Waits) *Master {
	m := &Master{
		epoch: epoch, version: st.VersionToPropose(), state: st, now: now,
		listings:  map[answerKey]*pb.Answer{},
		contested: map[string]*contest{},
		fetches:   fetches{waiting: map[string][]read{}},
		changes:   map[request]*change{},
		shares:    shares{bySession: map[uint64]*sessionShare{}},
		memory:    newSessionMemory(cmp.Or(cfg.SessionMemory, defaultSessionMemory)),
		pools:     newPools(),
		effort:    newEffort(),
		throttle:  throttle{byName: map[string]*tenant{}},
		awaited:   map[request]caller{},
		musters:   musters{part: cmp.Or(cfg.MusterPart, defaultMusterPart)},
		crowds:    crowds{throng: throng},
		logbook:   newLogbook(now),
		rates:     rates{byPrincipal: map[string]*rate{}},

		auditedSession: cfg.AuditedSession,
	}
	m.inheritLeases(cfg, bequest)
	m.delays = newLockDelays(now, st, bequest.GetDelays())
	m.delays.inherit(now, st)
	m.startRestoreWait(cmp.Or(waits.restoredBy, now))
	m.inheritWaits(waits)
	return m
}

// Epoch returns the number of this master's time in office.
func (m *Master) Epoch() uint64 { return m.epoch }

// Receive takes a batch from a proxy.
func (m *Master) Receive(now clock.Instant, from LinkID, up *pb.Uplink) {
	m.now = now
	l := m.link(from)
	if l == nil || up.Epoch != m.epoch {
		return // the proxy sends it again when it hears of us
	}
	via := m.leases.expiry.contacts.receive(now, l, up)
	m.warm(up)
	for _, acks := range up.Acks {
		m.acknowledge(acks)
	}
	if ka := up.KeepAlives; len(ka.GetSessions()) == len(ka.GetStamps()) {
		for i, token := range ka.GetSessions() {
			m.warmKeepAlives(ka.Sessions, i)
			m.keepAlive(l, via, token, ka.Stamps[i])
		}
	}
	for _, call := range up.Calls {
		m.call(l, call)
	}
	m.arrive(up.Arrivals)
	m.forget(up.Forgets)
	if up.Reads {
		l.takenReads++
	} else if up.IsBulk() {
		l.takenCalls++
	}
}

func (m *Master) call(l *link, call *pb.Call) {
	from, token, r := caller{l, call.Client, call.Request.GetId()}, call.Session, call.Request
	if err := r.Validate(); err != nil {
		from.fail(err)
		return
	}
	if r.Question != nil {
		from.reply(m.question(r.Question))
		return
	}
	if r.Open != nil {
		m.open(from, r.Open)
		return
	}
	if token == 0 {
		from.fail(errUnopened)
		return
	}
	m.countCall(token, r)
	sess := m.state.Session(token)
	if sess == nil {
		from.fail(state.ErrExpired)
		return
	}
	m.effort.callers.Note(sess.Principal(), m.now.Add(callingFor))
	if isFirst(r.Read) && m.memory.refuseInterest(m.state, sess, r.Read.Name) == nil && m.awaitInterest(sess, read{Read: r.Read, caller: from, session: token, kept: call.Kept}) {
		return
	}
	if st := m.standing(sess); !st.reachable() {
		st.route = from.link
	}
	switch {
	case r.Read != nil:
		m.read(read{Read: r.Read, caller: from, session: token, kept: call.Kept})
	case r.Revalidate != nil:
		m.revalidate(from, sess, r.Revalidate.Entries)
	case len(r.Forgets) > 0:
		m.removeInterests(removal{caller: from, session: token, forgets: r.Forgets})
	case r.Change != nil:
		m.change(from, sess, &pb.Command{Session: token, Request: r.Id, Change: r.Change})
	case r.Await != nil:
		m.await(from, request{token, r.Await.Claim})
	case r.Check != nil:
		from.reply(&pb.Reply{Error: m.state.Check(r.Check)})
	case r.Inspect != nil:
		m.inspect(from, sess, r.Inspect.Path)
	case r.Usage != nil:
		m.usage(from, sess, r.Usage.Principal)
	default:
		from.fail(pb.Errorf(pb.Code_INVALID, "status is for a proxy to answer"))
	}
}

// Tick does what has fallen due. Call it every few milliseconds.
func (m *Master) Tick(now clock.Instant) {
	m.now = now
	m.tickMusters()
	m.outwaitCachers()
	m.endInheritedWaits()
	m.tickCrowds()
	m.delays.inherit(now, m.state)
	m.delays.queueEnded(now, &m.steps.queue)
	m.expireSessions()
	m.startSteps()
	m.shortenLeases()
	m.forgetRates()
	m.throttle.expire(now)
	m.audit()
	m.keepLogbook()
}
