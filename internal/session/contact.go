package session

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// Silence has four causes, and a fleet that moves for the wrong one is a storm
// that keeps itself going.
//
//   - The proxy is dead or hung: it does not answer a ping. Leave at once.
//   - The master is slow, or being replaced. The proxy answers. Stay, unless it
//     says for much longer than a failover takes that it has no master, for then
//     it may be cut off; and even then stay longer if others have none either.
//     A client that has yet to open its session has nothing to stay for, and leaves at once.
//   - The proxy's link is full, and the pong is stuck in it. The proxy says that it
//     is busy in the frames that get through, and we allow it some seconds more.
//   - This machine is overloaded, and the answer is here unread. Our own timers
//     are then late too, and we allow the proxy several times as much. But
//     timers can be prompt while sockets wait, so we also look before we ping or leave.
//     And if we have stalled, a move would take us longer than a KeepAlive does.
//
// A large frame on a slow link holds up all that is behind it, so its bytes count as an answer too.
// search.go says how a session in a hurry leaves sooner than this.
const (
	pingAfter  = 400 * time.Millisecond
	pingAgain  = 2 * time.Second // after a pong
	pongWithin = 800 * time.Millisecond
	pingIdle   = 1100 * time.Millisecond // if vigilant, though no answer is due

	// How long a KeepAlive may go unanswered: at most this, and at least half.
	renewWithin = 3 * time.Second
	steadfast   = 3 // times as long, if the proxy has a master

	maxDoublings = 2 // of all these waits, while moving does not help
	// However patient it has become, a client tries another proxy once with a sixth of its lease left,
	// if this one has had an eighth of it to answer in, with the client ready to hear.
	lastPart  = 6
	leastPart = 8
	lagFactor = 4
	maxLag    = time.Second
)

// contact judges whether the connection is worth keeping.
type contact struct {
	up        bool
	vigilant  bool
	calledAt  clock.Instant // when it last sent a call that is due a prompt answer
	heardAt   clock.Instant
	moves     int           // since a renewal last came promptly
	lag       time.Duration // the latest that a Tick has been since then, or maxLag if the proxy was busy
	adrift    bool          // so the last pong said
	useless   bool          // there is no session yet, and the last frame said that none can be opened here
	patience  time.Duration // renewWithin, with this connection's jitter
	roundTrip time.Duration // of the latest renewal, up to maxLag
	lease     time.Duration // that it granted; zero until the session is open

	search     Search        // for TakeSearch
	searching  Search        // the one that was last asked for, unless it has been stopped
	searchedAt clock.Instant // when that was

	// Each is zero when nothing of the kind is awaited.
	quietUntil  clock.Instant // we ping unless we hear something by then
	pingedAt    clock.Instant
	askedSince  clock.Instant // the first KeepAlive not answered
	askedLatest clock.Instant
	blockedAt   clock.Instant // when a frame was last slowly on its way, with the renewal perhaps behind it
	stalledAt   clock.Instant // when a timer was last maxLag late, or bytes were unread as we were about to leave

	lastChance clock.Instant // to move, and still be renewed in time; zero once it has passed
}

// Connected starts afresh on a new connection, on which the session has said
// hello with its Secret.
func (s *Session) Connected(now clock.Instant) {
	s.advance(now)
	if s.contact.searching != NoSearch {
		s.contact.leave() // a move that a search has made counts like any other
	}
	old := s.contact
	s.contact = contact{up: true, vigilant: s.cfg.Vigilant, moves: old.moves, lag: old.lag, lease: old.lease, patience: s.jitter(renewWithin)}
	if s.now < old.lastChance {
		s.contact.lastChance = old.lastChance
	}
	s.contact.askedRenewal(s.now) // an Open counts as one
	if s.state == Opening {
		s.contact.askedLatest = 0
	}
	s.resend()
	s.keepAlive() // tells the master where we are, and fetches what we missed
}

// Disconnected notes the end of the connection. The session goes on (L4).
func (s *Session) Disconnected() { s.contact.up = false }

func (s *Session) mustLeave() bool {
	c := &s.contact
	if s.now >= c.leaveAt() && s.unread() { // the renewal or the pong may be among those bytes
		c.stalledAt = s.now
		if c.pingedAt != 0 {
			c.pinged(s.now)
		}
	}
	return s.now >= c.leaveAt()
}

// mustPing is false while an answer may be here unread: to ask again would
// double the traffic of a machine that is already behind with it.
func (s *Session) mustPing() bool {
	c := &s.contact
	if s.now >= after(c.quietUntil, 0) && s.unread() {
		c.quietUntil = s.now.Add(pingAfter)
	}
	return s.now >= c.pingAt()
}

func (s *Session) unread() bool { return s.cfg.Unread != nil && s.cfg.Unread() }

// Flush hands over what is to be sent. Urgent frames may overtake others (L5).
func (s *Session) Flush(send func(f *pb.ClientFrame, urgent bool)) {
	if !s.contact.up || s.Finished() {
		s.calls.unsent = nil // Connected sends them all
		return
	}
	s.keepAliveIfDue() // in a starved process, the timer may be the last to get its turn
	s.sendForgets()
	f, urgent := s.out, s.out != nil
	size := f.SizeVT()
	for _, c := range s.calls.unsent {
		if c.phase != launched {
			continue
		}
		if size > 0 && size+c.size > frameBytes || len(f.GetRequests()) == pb.MaxFrameRequests {
			send(f, urgent)
			f, urgent, size = nil, false, 0
		}
		if f == nil {
			f = &pb.ClientFrame{}
		}
		f.Requests = append(f.Requests, c.request)
		size += c.size
		c.sent++
		c.out = true
		if !c.patient {
			s.contact.calledAt = s.now
			s.contact.expect(s.now, true)
		}
	}
	if f != nil {
		send(f, urgent)
	}
	s.out, s.calls.unsent = nil, nil
}

// frameBytes is where one frame ends and the next begins.
const frameBytes = 64 << 10

// expect notes that an answer is due. One that is hurried brings the ping forward, unless all is known to be slow.
func (c *contact) expect(now clock.Instant, hurried bool) {
	wait := c.pingAfter(hurried)
	if c.pingedAt == 0 && (c.quietUntil == 0 || wait < pingAfter && now.Add(wait) < c.quietUntil) {
		c.quietUntil = now.Add(wait)
	}
}

func (c *contact) pingAfter(hurried bool) time.Duration {
	if hurried || c.hasShortLease() {
		return min(hurriedPing+c.slack(), pingAfter)
	}
	return pingAfter
}

// slack is added to a wait, for what is known to be slow.
func (c *contact) slack() time.Duration { return lagFactor*c.lag + c.roundTrip }

func (c *contact) askedRenewal(now clock.Instant) {
	c.expect(now, false)
	if c.askedSince == 0 {
		c.askedSince = now
	}
	c.askedLatest = now
}

func (c *contact) renewed(now, sentAt clock.Instant, lease time.Duration) {
	c.lease, c.roundTrip = lease, min(now.Sub(sentAt), maxLag)
	c.lastChance = max(c.lastChance, sentAt.Add(lease-lease/lastPart))
	if c.adrift = false; now.Sub(sentAt) < pingAfter {
		c.moves, c.lag = 0, 0
	}
	if c.askedSince = 0; sentAt < c.askedLatest {
		c.askedSince = c.askedLatest
	}
}

func (c *contact) pinged(now clock.Instant) { c.quietUntil, c.pingedAt = 0, now }

// heard notes a frame, after which answers may still be owed.
func (c *contact) heard(now clock.Instant, f *pb.ServerFrame, owed bool) {
	if c.heardAt = now; f.Busy {
		c.lag = maxLag
	}
	if f.Receiving {
		c.blockedAt = now
	}
	c.quietUntil, c.pingedAt = 0, 0
	switch {
	case !owed && c.askedSince == 0:
	case f.Pong:
		c.adrift = f.Adrift && !f.Outage
		c.quietUntil = now.Add(pingAgain)
	default:
		c.quietUntil = now.Add(c.pingAfter(owed))
	}
}

func (c *contact) pingAt() clock.Instant {
	if c.vigilant && c.pingedAt == 0 {
		return min(after(c.quietUntil, 0), after(c.heardAt, pingIdle))
	}
	return after(c.quietUntil, 0)
}

func (c *contact) leaveAt() clock.Instant {
	if c.useless {
		return c.heardAt
	}
	patience, slack := c.patience, c.slack()
	if !c.adrift {
		patience *= steadfast
	}
	unrenewed := max(after(c.askedSince, 0), c.blockedAt)
	if unrenewed != clock.Never {
		unrenewed = unrenewed.Add(patience<<c.moves + slack)
	}
	answerWithin := min(renewWithin/2, c.lease/leastPart)
	lastChance := max(after(c.lastChance, 0), after(c.askedSince, answerWithin))
	unrenewed = max(min(unrenewed, lastChance), c.stalledAt.Add(answerWithin))
	// A frame can shorten our patience, and a deadline before it came would be taken for a late timer.
	return max(min(after(c.pingedAt, pongWithin<<c.moves+slack), unrenewed), c.heardAt)
}

// ranLate notes that what was due at some time is being done only now.
func (c *contact) ranLate(now, due clock.Instant) {
	late := now.Sub(due)
	c.lag = min(max(c.lag, late), maxLag)
	if late >= maxLag {
		c.stalledAt = now
	}
}

func (c *contact) leave() {
	c.up, c.searching = false, NoSearch
	c.moves = min(c.moves+1, maxDoublings)
}

// after returns t plus d, or Never if t is not set.
func after(t clock.Instant, d time.Duration) clock.Instant {
	if t == 0 {
		return clock.Never
	}
	return t.Add(d)
}
