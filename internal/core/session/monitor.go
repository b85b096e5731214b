package session

import (
	"cmp"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// Silence has four causes, and a fleet that moves for the wrong one is a storm
// that keeps itself going.
//
//   - The proxy is dead or hung: it does not answer a ping. Leave as soon as another connection has been
//     made, and no sooner. All servers may only be starved, and then a pong comes long before a handshake ends.
//   - The master is slow, or being replaced. The proxy answers. Stay, unless it
//     says for much longer than a failover takes that it has no master, for then
//     it may be cut off; and even then stay longer if others have none either.
//     A client that has yet to open its session has nothing to stay for, and leaves at once, unless it has a place in the queue.
//   - The proxy's link is full, and the pong is stuck in it. The proxy says that it
//     is busy in the frames that get through, and we allow it some seconds more.
//   - This machine is overloaded, and the answer is here unread. Our own timers
//     are then late too, and we allow the proxy several times as much. But
//     timers can be prompt while sockets wait, so we also look before we ping or leave.
//     And if we have stalled, a move would take us longer than a KeepAlive does.
//
// An open session leaves by finding another connection, however long that takes. If servers were only stalled,
// they can renew a fleet that is still connected in a moment, where its handshakes could outlast its grace period.
//
// A large frame on a slow link holds up all that is behind it, so its bytes count as an answer too.
// search.go says how a session in a hurry leaves sooner than this.
const (
	pingAfter     = 400 * time.Millisecond
	pingAgain     = 2 * time.Second         // after a pong
	pingStaying   = 3500 * time.Millisecond // after one that says to stay; a fault is still passed within P10's 5 s
	pongTimeout   = 800 * time.Millisecond
	idlePingAfter = 1100 * time.Millisecond // with Config.IdlePing, though no answer is due

	// How long a KeepAlive may go unanswered: at most this, and at least half.
	maxRenewalTimeout = 3 * time.Second
	withMasterFactor  = 3 // times as long, if the proxy has a master

	maxDoublings = 2 // of all these waits, while moving does not help
	// However long its timeouts have become, a client tries a new connection once with a sixth of its lease left,
	// if this one has had an eighth of it to answer in, with the client ready to hear.
	lastChanceDivisor = 6
	minWaitDivisor    = 8
	lagFactor         = 4
	maxLag            = time.Second
)

// A connMonitor is the failure detector for the connection to the proxy. It is told what is
// sent and received, and says when to ping, to search for another server, and to leave.
type connMonitor struct {
	idlePing  bool        // Config.IdlePing
	unread    func() bool // Config.Unread
	hasSocket func() bool // Config.HasSpareSocket

	// These outlast a connection.
	moves       int           // since a renewal last came promptly
	lag         time.Duration // the latest that a Tick has been since then, or maxLag if the proxy was busy
	lease       time.Duration // that the latest renewal granted; zero until the session is open
	renewedAt   clock.Instant // when that came
	lastChance  clock.Instant // to move, and still be renewed in time; zero once it has passed
	leftBlocked bool          // it has once left a connection on which a slow frame was holding up the renewal

	up             bool
	calledAt       clock.Instant // when it last sent a call to which a reply is due
	receivedAt     clock.Instant
	noMaster       bool          // so the last pong said
	cannotOpen     bool          // there is no session yet, and the last frame said that none can be opened here
	wasToldToStay  bool          // so it may have a place in the queue of logins, and sits out a failover
	garbled        bool          // some fragments did not make a frame, so a reply may be lost
	renewalTimeout time.Duration // maxRenewalTimeout, with this connection's jitter
	roundTrip      time.Duration // of the latest renewal, up to maxLag
	search         searchState

	// Each is zero when nothing of the kind is awaited.
	quietUntil     clock.Instant // we ping unless we hear something by then
	pingedAt       clock.Instant
	firstKeepAlive clock.Instant // the first that has not been answered
	lastKeepAlive  clock.Instant
	blockedAt      clock.Instant // when a frame was last slowly on its way, with the renewal perhaps behind it
	stalledAt      clock.Instant // when a timer was last maxLag late, or bytes were unread as we were about to leave
	pongedAt       clock.Instant // when the first pong came that overtook the renewal

	// withheld says that a ping which was sent minWait after that has been answered too. So
	// however late our timers are, the renewal's absence is not of our making.
	withheld bool
}

// A demand is what the session needs of its connection at some moment.
type demand struct {
	opened    bool // there is a session to keep
	replyDue  bool // a call that may not block is in flight, or a renewal is as urgent
	congested bool // the proxy has just said so, and another is worth trying
}

// A connAction is what the monitor asks of the session at a tick.
type connAction int

const (
	noAction        connAction = iota
	sendPing                   // an answer is late, which tells a proxy that it may be busy
	sendRoutinePing            // nothing is late yet
	leaveProxy
)

// connected starts afresh on a new connection. If opening, the first request on it is an Open.
func (m *connMonitor) connected(now clock.Instant, renewalTimeout time.Duration, opening bool) {
	if m.search.active != NoSearch {
		m.leave() // a move that a search has made counts like any other
	}
	old := *m
	*m = connMonitor{
		idlePing: old.idlePing, unread: old.unread, hasSocket: old.hasSocket,
		moves: old.moves, lag: old.lag, lease: old.lease, renewedAt: old.renewedAt, leftBlocked: old.leftBlocked,
		up: true, renewalTimeout: renewalTimeout, search: searchState{fewAt: old.search.fewAt},
	}
	if now < old.lastChance {
		m.lastChance = old.lastChance
	}
	m.sentKeepAlive(now) // an Open counts as one
	if opening {
		m.lastKeepAlive = 0
	}
}

// deadline returns when tick is next needed.
func (m *connMonitor) deadline(d demand) clock.Instant {
	return min(m.pingAt(), m.leaveAt(), m.replaceAt(), m.searchAt(d), m.lastChanceAt())
}

// tick does what has fallen due on a connection that is up.
func (m *connMonitor) tick(now clock.Instant, d demand) connAction {
	if m.mustLeave(now) {
		if !m.isWorthKeeping() {
			m.leave()
			return leaveProxy
		}
		m.search.begin(now, SearchOverdue)
	}
	if now >= m.lastChanceAt() {
		m.lastChance = 0
		m.search.begin(now, SearchNewConnection)
		m.search.untilRenewed = true
	} else if now >= m.replaceAt() {
		m.search.begin(now, SearchNewConnection)
	}
	action := noAction
	began := m.searchIfDue(now, d)
	if began {
		action = sendPing // the first was early, and so routine
	}
	if m.mustPing(now) {
		action = sendPing
		if now < after(m.quietUntil, 0) || m.pingDelay(d.replyDue) < pingAfter {
			action = sendRoutinePing
		}
		m.pinged(now)
	}
	return action
}

// isWorthKeeping reports whether the connection could still bring a renewal, and is not in the way of the next.
func (m *connMonitor) isWorthKeeping() bool {
	canRenew := m.lease != 0 && !m.garbled && m.blockedAt < m.firstKeepAlive
	return canRenew && m.hasSocket != nil && m.hasSocket()
}

func (m *connMonitor) mustLeave(now clock.Instant) bool {
	if now >= min(m.leaveAt(), m.replaceAt(), m.lastChanceAt()) && m.hasUnread() { // the renewal or the pong may be among those bytes
		m.stalledAt = now
		if m.pingedAt != 0 {
			m.pinged(now)
		}
	}
	return now >= m.leaveAt()
}

// mustPing is false while an answer may be here unread: to ask again would
// double the traffic of a machine that is already behind with it.
func (m *connMonitor) mustPing(now clock.Instant) bool {
	if now >= after(m.quietUntil, 0) && m.hasUnread() {
		m.quietUntil = now.Add(pingAfter)
	}
	return now >= m.pingAt()
}

func (m *connMonitor) hasUnread() bool { return m.unread != nil && m.unread() }

// expect notes that an answer is due. The reply to a call brings the ping forward, unless all is known to be slow.
func (m *connMonitor) expect(now clock.Instant, replyDue bool) {
	wait := m.pingDelay(replyDue)
	if m.pingedAt == 0 && (m.quietUntil == 0 || wait < pingAfter && now.Add(wait) < m.quietUntil) {
		m.quietUntil = now.Add(wait)
	}
}

// pingDelay returns how long a silence may last before a ping.
func (m *connMonitor) pingDelay(replyDue bool) time.Duration {
	if m.inHurry(replyDue) && !m.isOverloaded() {
		return min(earlyPingAfter+m.slack(), pingAfter)
	}
	return pingAfter + m.pingHoldback()
}

// isOverloaded reports whether the proxy has been busy, or this machine has, since a renewal last came promptly.
func (m *connMonitor) isOverloaded() bool { return m.lag == maxLag }

// pingHoldback is the part of the slack that is spent before a ping, and not after it.
// A ping costs as much as a KeepAlive, so one for each late renewal would double an overload.
// But after a stall of our own, only pings can show whose fault a silence is.
func (m *connMonitor) pingHoldback() time.Duration {
	if m.isOverloaded() && m.stalledAt <= m.renewedAt {
		return m.minWait()
	}
	return 0
}

// slack is added to a wait, for what is known to be slow.
func (m *connMonitor) slack() time.Duration { return lagFactor*m.lag + m.roundTrip }

// sentCall notes a call to which a reply is due.
func (m *connMonitor) sentCall(now clock.Instant) {
	m.calledAt = now
	m.expect(now, true)
}

func (m *connMonitor) sentKeepAlive(now clock.Instant) {
	m.expect(now, false)
	if !m.awaitsRenewal() {
		m.firstKeepAlive = now
	}
	m.lastKeepAlive = now
}

func (m *connMonitor) awaitsRenewal() bool { return m.firstKeepAlive != 0 }

// renewed notes the answer to the KeepAlive of sentAt, and the session lease that it grants.
func (m *connMonitor) renewed(now, sentAt clock.Instant, lease time.Duration) {
	m.lease, m.roundTrip = lease, min(now.Sub(sentAt), maxLag)
	m.lastChance = max(m.lastChance, sentAt.Add(lease-lease/lastChanceDivisor))
	m.noMaster, m.renewedAt = false, now
	m.pongedAt, m.withheld = 0, false
	if now.Sub(sentAt) < pingAfter {
		m.moves, m.lag = 0, 0
	}
	m.firstKeepAlive = 0
	if sentAt < m.lastKeepAlive {
		m.firstKeepAlive = m.lastKeepAlive
	}
}

// expectRenewal notes that the next cannot be hoped for sooner. To move before then would only lose it.
func (m *connMonitor) expectRenewal(due clock.Instant) { m.lastChance = max(m.lastChance, due) }

func (m *connMonitor) pinged(now clock.Instant) { m.quietUntil, m.pingedAt = 0, now }

// received notes a frame, and what the session still needs after it.
func (m *connMonitor) received(now clock.Instant, f *pb.ServerFrame, d demand) {
	m.receivedAt = now
	if f.Busy {
		m.lag = maxLag
	}
	if f.Receiving {
		m.blockedAt = now
	}
	if f.Pong && m.awaitsRenewal() {
		m.pongedAt = cmp.Or(m.pongedAt, now)
		m.withheld = m.withheld || m.pingedAt >= m.pongedAt.Add(m.minWait())
	}
	m.quietUntil, m.pingedAt = 0, 0
	switch {
	case !d.replyDue && !m.awaitsRenewal():
	case f.Stay && m.awaitsRenewal():
		m.wasToldToStay = true
		m.noMaster = false
		m.quietUntil = now.Add(pingStaying)
		m.firstKeepAlive = m.quietUntil // no answer is overdue before then
	case f.Pong:
		m.noMaster = f.NoMaster && !f.Outage
		m.quietUntil = now.Add(pingAgain)
	case f.Renewal != nil && !m.awaitsRenewal():
		// This says as much as a pong. A fleet whose calls are queued must not follow every renewal with a ping.
		m.quietUntil = now.Add(pingAgain)
	default:
		m.quietUntil = now.Add(m.pingDelay(d.replyDue))
	}
	hasNothingToWaitFor := f.Pong && m.noMaster && !m.wasToldToStay
	m.cannotOpen = !d.opened && (f.CutOff || d.congested || hasNothingToWaitFor)
	m.search.received(now, f, d, m.isPatient(now, d))
}

func (m *connMonitor) pingAt() clock.Instant {
	if m.idlePing && m.pingedAt == 0 {
		return min(after(m.quietUntil, 0), after(m.receivedAt, idlePingAfter))
	}
	return after(m.quietUntil, 0)
}

func (m *connMonitor) leaveAt() clock.Instant { // mutant:P10-leaveAt
	if m.cannotOpen || m.garbled {
		return m.receivedAt
	}
	timeout, slack := m.renewalTimeout, m.slack()
	if !m.noMaster {
		timeout *= withMasterFactor
	}
	unrenewed := max(after(m.firstKeepAlive, 0), m.blockedAt)
	if unrenewed != clock.Never {
		unrenewed = unrenewed.Add(timeout<<m.moves + slack)
	}
	if m.blockedAt >= m.firstKeepAlive { // a large frame fills the link, and would hold up a handshake too
		unrenewed = min(unrenewed, m.lastChanceAt())
	}
	unrenewed = max(unrenewed, m.stalledAt.Add(m.minWait()))
	if m.search.active == SearchOverdue { // the process may run short of sockets later
		unrenewed = max(unrenewed, m.search.began.Add(maxRenewalTimeout))
	}
	// A frame can shorten the timeout, and a deadline before it came would be taken for a late timer.
	return max(unrenewed, m.receivedAt)
}

// replaceAt returns when a connection has been silent for so long that any new one is better, or Never.
func (m *connMonitor) replaceAt() clock.Instant {
	if m.search.active == SearchNewConnection || m.search.active == SearchOverdue { // mutant:P10-replaceAt
		return clock.Never
	}
	return max(after(m.pingedAt, pongTimeout<<m.moves+m.slack()-m.pingHoldback()), m.receivedAt)
}

// lastChanceAt returns when to try a new connection to save the lease, or Never. The present one is kept until
// that is made, unless it is in the way: on a slow machine a handshake takes far longer than a renewal.
func (m *connMonitor) lastChanceAt() clock.Instant {
	return max(after(m.lastChance, 0), after(m.firstKeepAlive, m.minWait()), m.stalledAt.Add(m.minWait()), m.receivedAt)
}

// minWait is the least time that a proxy is given to answer a KeepAlive.
func (m *connMonitor) minWait() time.Duration {
	return min(maxRenewalTimeout/2, m.lease/minWaitDivisor)
}

// ranLate notes that what was due at some time is being done only now.
func (m *connMonitor) ranLate(now, due clock.Instant) {
	late := now.Sub(due)
	m.lag = min(max(m.lag, late), maxLag)
	if late >= maxLag && !m.withheld {
		m.stalledAt = now
	}
}

func (m *connMonitor) leave() {
	m.up, m.search.active = false, NoSearch
	m.leftBlocked = m.leftBlocked || m.awaitsRenewal() && m.blockedAt >= m.firstKeepAlive
	m.moves = min(m.moves+1, maxDoublings)
}

// after returns t plus d, or Never if t is not set.
func after(t clock.Instant, d time.Duration) clock.Instant {
	if t == 0 {
		return clock.Never
	}
	return t.Add(d)
}
