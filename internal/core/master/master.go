// Package master decides everything that depends on time or on who caches
// what: leases, invalidation, and the order of changes.
//
// A Master lives for one term, and none of it is replicated. It reads the
// replicated state, but changes it only through the log. It is made of parts that
// own their data. A part uses only parts in the rows below it, and never the Master:
//
//	reader        read.go         answers reads, and parks those that must wait
//	diagnostics   diag.go         counts what happens, and answers operators
//
//	invalidator   invalidator.go  clears a name from every cache before it changes
//	admission     admission.go    refuses what there is no room or time for
//	scheduler     scheduler.go    divides the log fairly among sessions and principals
//	batcher       batcher.go      packs changes into log entries
//
//	shard.Set     shard/          renews sessions and looks up their reads, on many cores (phase.go)
//
//	lease.Table   lease/          each session's leases and route, and when it may expire
//	link.Table    link/           the connections from proxies, and what is to be sent on each
//
// Smaller ones keep the lock-delays, the callers who wait for locks, the pace of
// the master's own work, the audits, and the waits of a restored cell.
//
// No part passes a change to the next. Each returns the changes that are ready,
// and change.go has the whole way of a write, in order:
//
//	Receive ─ admission ─ invalidator ─ scheduler ─ batcher ─ Propose ┄ log ┄ Applied ─ Flush
//
// A Master does not know whether it still leads (L1), or has the right state (V4). Its caller
// holds back what Flush hands over until it knows both. Nothing else that is decided
// or read here is seen by anyone, unless the log commits it.
package master

import (
	"cmp"
	"time"

	"github.com/tallowmere/bastion/internal/budget"
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/master/lease"
	"github.com/tallowmere/bastion/internal/core/master/link"
	"github.com/tallowmere/bastion/internal/core/master/shard"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

var errUnopened = pb.Errorf(pb.Code_EXPIRED, "this connection has no session; open one, or give its secret in the hello")

// Master is the master's part of a replica.
type Master struct {
	epoch uint64
	state *state.State
	now   clock.Instant // of the step being taken

	roomAt clock.Instant // the last Flush that had room for calls

	changes map[requestID]*change // clients' changes that are accepted and not yet applied
	held    []heldUplink

	links       *link.Table
	sessions    *lease.Table
	admission   *admission
	invalidator *invalidator
	scheduler   *scheduler
	batcher     *batcher
	reader      *reader
	diag        *diagnostics

	waiters  lockWaiters
	delays   lockDelays
	steps    stepPacer
	restore  restoreWait
	auditor  auditor
	prefetch prefetcher

	renewer     shard.Renewer
	shards      shard.Set
	shardConfig Shards
	removals    []removal     // that wait for the next phase
	lastPhaseAt clock.Instant // that had more than KeepAlives
}

// A LinkID names one connection from a proxy.
type LinkID = link.ID

// LeaseBounds limit what a session may choose.
type LeaseBounds = lease.Bounds

// A requestID names one request of one session.
type requestID struct{ session, id uint64 }

// Config is what a master starts with.
type Config struct {
	Leases         *pb.Leases  // to grant
	LeaseBounds    LeaseBounds // if zero, no session has a lease of its own
	AlwaysWideFrom int         // cachers from which every invalidation is wide; zero, unless a test has too few for the usual choice
	FanoutRate     int         // frames a second that fan-outs may take for each proxy; zero likewise

	Budget        budget.Server // for the pools of admission.go
	SessionMemory int           // bytes for the pool of memory.go; zero, unless a test needs it smaller

	Shards Shards

	// AuditedSession is the ID of the last session that was audited, if that is known. The audits go on from there.
	AuditedSession uint64
}

// New takes over at now, which must be after the L1 wait. The handover state is nil
// unless this is a planned handover. It does no work for each session or file
// (F1), but for those in the handover state and those that changes were waiting for (F5).
func New(now clock.Instant, epoch uint64, st *state.State, cfg Config, handover *pb.HandoverState, waits *WaitHistory) *Master {
	m := &Master{
		epoch: epoch, state: st, now: now, shardConfig: cfg.Shards,
		changes:   map[requestID]*change{},
		links:     &link.Table{},
		sessions:  lease.NewTable(now, st, cfg.Leases, cfg.LeaseBounds, handover),
		admission: newAdmission(st, cfg.Budget, cmp.Or(cfg.SessionMemory, defaultSessionMemory)),
		scheduler: newScheduler(),
		batcher:   newBatcher(epoch, st),
		waiters:   lockWaiters{state: st, byClaim: map[requestID]link.Caller{}},
		delays:    newLockDelays(now, st, handover.GetDelays()),
		auditor:   auditor{state: st, lastSession: cfg.AuditedSession},
	}
	m.diag = newDiagnostics(now, epoch, st, m.sessions)
	m.invalidator = newInvalidator(epoch, st, m.sessions, m.links, waits.takeRoster(), m.diag.stats.Stats)
	m.invalidator.alwaysWideFrom = cfg.AlwaysWideFrom
	m.invalidator.budget.rate = cfg.FanoutRate
	m.reader = newReader(st, m.invalidator, m.admission, m.batcher)
	m.renewer = shard.Renewer{Epoch: epoch, Sessions: m.sessions, Ledger: m.invalidator.ledger, CompleteUntracked: m.invalidator.completeUntracked}
	m.shards = shard.NewSet(cfg.Shards, st, m.invalidator, m.renewer)

	m.commitLeases(m.sessions.InitialLengths())
	m.delays.inherit(now, st)
	m.restore = newRestoreWait(cmp.Or(waits.restoredBy, now), st, &m.delays)
	for _, wait := range m.invalidator.inherit(now, waits.takePrevious()) {
		m.batcher.addWait(wait)
	}
	m.keepRoster()
	return m
}

// Epoch returns the number of this master's term.
func (m *Master) Epoch() uint64 { return m.epoch }

// LinkUp notes a new connection from a proxy.
func (m *Master) LinkUp(now clock.Instant, id LinkID) {
	m.now = now
	m.links.Add(id)
	m.invalidator.resend()
}

// LinkDown notes its end, which says nothing about the sessions behind it (L4).
func (m *Master) LinkDown(id LinkID) {
	m.invalidator.wide.LinkDown(m.links.Find(id))
	m.links.Remove(id)
}

// ReplaceLink ends a link, if it is still open, whose proxy has turned to another. Its sessions are found there
// from now on, and are told again what they have yet to acknowledge. The proxy repeats their calls itself.
func (m *Master) ReplaceLink(old, next LinkID) {
	replaced := m.links.Find(old)
	if m.links.Replace(old, next) != nil {
		m.invalidator.wide.LinkDown(replaced)
		m.invalidator.resend()
	}
}

// Receive takes a batch from a proxy.
func (m *Master) Receive(now clock.Instant, from LinkID, up *pb.Uplink) {
	m.now = now
	l := m.links.Find(from)
	if l == nil || up.Epoch != m.epoch {
		return // the proxy sends it again when it hears of us
	}
	m.invalidator.wide.Identify(l, up)
	if !m.admitOrHold(from, up) {
		return
	}
	m.proceed(m.invalidator.acknowledgeWide(now, up))
	via := m.sessions.Receive(now, l, up)
	if !l.Standalone { // or RefuseAdministrators has
		m.prefetchUnlessDone(up)
	}
	for _, acks := range up.Acks {
		m.dealAcks(l, acks)
	}
	m.dealKeepAlives(l, via, up)
	for _, call := range up.Calls {
		m.call(l, call)
	}
	m.runPhaseUnlessGathering()
	m.sessions.Locate(up.Locations)
	m.reader.forget(up.Forgets)
	if up.Reads {
		l.TakenReads++
	} else if up.IsBulk() {
		l.TakenCalls++
	}
}

// dealAcks gives acknowledgements to their sessions' shards.
func (m *Master) dealAcks(from *link.Link, acks *pb.Acks) {
	if acks.Ack.GetEpoch() != m.epoch { // mutant:C7-acknowledge
		return // C7
	}
	for _, token := range acks.Sessions {
		m.shards.AddAck(shard.Ack{Sender: shard.SenderOf(from, token), ID: acks.Ack.GetId()})
	}
}

// call takes one request.
func (m *Master) call(l *link.Link, call *pb.Call) {
	from, r := l.CallerOf(call), call.Request
	if r.GetRead() != nil && call.Session != 0 { // its shard checks it
		m.shards.AddQuery(shard.SenderOf(l, call.Session), r, shard.NewRead(from, call))
		return
	}
	switch err := shard.CheckRequest(r); {
	case err != nil:
		from.Fail(err)
	case r.Question != nil:
		from.Reply(m.diagnose(r.Question))
	case r.Open != nil:
		m.open(from, r.Open)
	case call.Session == 0:
		from.Fail(errUnopened)
	default:
		m.sessionCall(from, call)
	}
}

// noteCall counts a valid request that is made in the name of a session, which is nil if it has ended.
func (m *Master) noteCall(sess *state.Session, r *pb.Request) {
	m.diag.countCall(sess, r)
	if sess != nil {
		m.admission.cpu.noteCall(m.now, sess.Principal())
	}
}

// sessionCall takes such a request, other than a read.
func (m *Master) sessionCall(from link.Caller, call *pb.Call) {
	token, r := call.Session, call.Request
	sess := m.state.Session(token)
	m.noteCall(sess, r)
	if sess == nil {
		from.Fail(state.ErrExpired)
		return
	}
	m.sessions.Of(sess).NoteCall(from.Link)
	switch {
	case r.Revalidate != nil:
		m.revalidate(from, sess, r)
	case len(r.Forgets) > 0:
		m.removeInterests(removal{caller: from, session: token, forgets: r.Forgets})
	case r.Change != nil:
		m.change(from, sess, r)
	case r.Await != nil:
		m.waiters.await(from, requestID{token, r.Await.Claim})
	case r.Check != nil:
		from.Reply(&pb.Reply{Error: m.state.Locks.Check(r.Check)})
	case r.Feed != nil:
		m.reader.feed(m.now, from, sess, r.Feed, 0)
	case r.Inspect != nil:
		m.reader.inspect(m.now, from, sess, r.Inspect.Path)
	case r.Usage != nil:
		from.Reply(m.diag.usage(sess, r.Usage.Principal))
	default:
		from.Fail(pb.Errorf(pb.Code_INVALID, "status is for a proxy to answer"))
	}
}

// Tick does what has fallen due. Call it every few milliseconds.
func (m *Master) Tick(now clock.Instant) {
	m.now = now
	m.runPhase(true) // before any lease is found to have ended // mutant:L5-runPhase
	m.proceed(m.invalidator.tick(now))
	m.delays.inherit(now, m.state)
	m.delays.queueEnded(now, &m.steps)
	m.expireSessions()
	for _, held := range m.restore.releaseEphemeral(now) {
		held.chargeTo(m.admission.pools.changes)
		m.invalidate(held, m.state.Touches(held.command))
	}
	for _, ch := range m.steps.start(m.state, m.batcher.stepWork) {
		m.accept(ch)
	}
	m.commitLeases(m.sessions.ShorterLengths(now))
	if throttled := m.scheduler.takeThrottled(); throttled != nil {
		for _, l := range m.links.Open {
			l.UrgentBatch().Throttled = throttled
		}
	}
	if m.auditor.isDue(now) {
		m.batcher.addAudit(m.auditor.next(now))
	}
	m.keepRoster()
	m.diag.tick(now)
}

// Flush hands over what is to be sent, and reports whether another would have more.
// A turn is the time from one Flush to the next. Several parts bound their work by it.
func (m *Master) Flush(send func(to LinkID, batch *pb.Downlink)) (more bool) {
	watchers, more := m.invalidator.endTurn(m.now)
	m.resume(watchers)
	m.admission.cpu.endTurn()
	more = m.reader.beginTurn(m.now) || more
	m.reader.endTurn()
	m.diag.endTurn()
	reads, calls := m.batcher.hasRoom()
	if calls {
		m.roomAt = m.now
	}
	m.links.GrantCredit(reads, calls)
	m.links.Flush(m.epoch, m.state.Revision(), m.admission.cpu.callers.Several(m.now), send)
	return more
}

// FullFor returns how long the log's backlog has kept the master from giving any proxy credit for calls.
func (m *Master) FullFor() time.Duration {
	if _, calls := m.batcher.hasRoom(); calls {
		return 0
	}
	return m.now.Sub(m.roomAt)
}
