// Package session is the client's side of a session: its leases, its cache,
// its watches, and the requests that it has still to get answered.
//
// The caller owns the connection and the clock. It reports what happens, and
// after each report calls Flush, and Tick again by the Deadline. Results come
// through callbacks, which run inside these calls and must not call back in.
//
// A Session passes events between four parts. Each knows only those above it here:
//
//   - lease has the time, the State, and when the leases end.
//   - connMonitor decides when to ping the proxy, search for another, or leave.
//   - callTable gets requests answered: it has their windows, lanes and retries.
//   - reader owns the cache, and makes the calls that fill it and that serve watches.
package session

import (
	"math/rand/v2"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// State is where a session stands (L3).
type State int

// The states. Expired and Closed are final.
const (
	Opening State = iota
	Safe
	Jeopardy
	Expired
	Closed
)

// Why a session cannot do as it is asked.
var (
	ErrJeopardy = pb.Errorf(pb.Code_JEOPARDY, "the session is in jeopardy: its lease cannot be confirmed")
	ErrExpired  = pb.Errorf(pb.Code_EXPIRED, "the session has expired; open a new one")
	ErrClosed   = pb.Errorf(pb.Code_CLOSED, "the client is closed")
)

// Config is what a session is made with.
type Config struct {
	CacheBytes int
	Lease      time.Duration // the session lease to ask for; zero for the cell's own
	Grace      time.Duration // the grace period, likewise
	Rand       *rand.Rand    // for the nonce and for jitter
	// Notify is called at each change of state and each renewal.
	Notify func(State)
	// IdlePing has it ping a silent proxy even when no answer is due.
	// It is off by default: see bastion.WithIdlePing for what it gains and costs, and journal/lapse.md.
	IdlePing bool
	// Unread, unless nil, reports whether the connection has bytes that Receive is yet to be given.
	Unread func() bool
	// HasSpareSocket reports whether the process could open another beside the connection's.
	// If not, or if it is nil, a session whose renewal is overdue hangs up before it dials.
	HasSpareSocket func() bool
	// SignOfLifeAt, unless nil, returns when the dialer last had a sign that the cell is back, or zero. See extension.go.
	SignOfLifeAt func() clock.Instant
	// NewFrame, unless nil, returns an empty frame. The session has no use for one that Flush has handed over.
	NewFrame func() *pb.ClientFrame
}

// Stats counts what the cache has done.
type Stats struct {
	Hits, Misses, Invalidations uint64

	Voided      uint64 // times that the whole cache was distrusted, while it had any entry
	Revalidated uint64 // entries that were asked after (C8)
}

// Session is one session. It is not safe for concurrent use.
type Session struct {
	// These come first because a cache hit needs them, and nothing else.
	lease  lease
	reader reader

	rand       *rand.Rand
	notify     func(State)
	secret, id uint64
	seen       uint64 // the highest revision that a reply has rested on
	refusal    error  // why the cell would not open it

	firstConnected clock.Instant        // Never until then
	signOfLifeAt   func() clock.Instant // Config.SignOfLifeAt

	closing  bool     // Closed here, and still asking the cell to end it
	leftOpen bool     // Closed here, and the cell has not confirmed the end
	onClosed []func() // the callers of Close, while closing

	monitor   connMonitor
	fragments fragmenter // made afresh for each connection
	replies   replyAssembler
	calls     callTable
	feedWaits map[Feed]*feedWait // by the place that each waits at
	out       *pb.ClientFrame    // all but requests, for the next Flush

	firstAsked [3]keepAlive // the memory of lease.asked, until that has had more
}

// New starts to open a session.
func New(now clock.Instant, cfg Config) *Session {
	s := &Session{}
	s.Init(now, cfg)
	return s
}

// Init is New for a Session that is part of something else. It must not be copied afterwards.
func (s *Session) Init(now clock.Instant, cfg Config) {
	*s = Session{
		rand:    cfg.Rand,
		notify:  cfg.Notify,
		lease:   lease{now: now, renewAt: clock.Never},
		monitor: connMonitor{idlePing: cfg.IdlePing, unread: cfg.Unread, hasSocket: cfg.HasSpareSocket},

		firstConnected: clock.Never,
		signOfLifeAt:   cfg.SignOfLifeAt,
	}
	s.lease.asked = s.firstAsked[:0]
	s.calls = newCallTable(&s.lease, cfg.Rand)
	if cfg.NewFrame != nil {
		s.calls.newFrame = cfg.NewFrame
	}
	s.reader = newReader(&s.lease, &s.calls, newCache(cfg.CacheBytes, cfg.Rand))
	s.calls.enqueue(&Call{
		request: &pb.Request{Open: &pb.Open{Nonce: cfg.Rand.Uint64(), Lease: int64(cfg.Lease), Grace: int64(cfg.Grace)}},
		done: func(r *pb.Reply, err error) {
			if r.GetOpened() != nil {
				s.opened(r.Opened)
			} else if r.GetError() != nil {
				s.refusal = err
				s.stop(Closed)
			}
		},
	})
}

func (s *Session) opened(o *pb.Opened) {
	askedAt := s.firstConnected // no Open can have left sooner (L2)
	s.secret, s.id = o.Secret, o.Id
	s.lease.opened(askedAt, time.Duration(o.Leases.GetGrace()))
	s.renew(&pb.Renewal{KeepAlive: int64(askedAt), Leases: o.Leases, Epoch: o.Epoch, Horizon: o.Horizon})
	// A fleet that starts all at once should not renew all at once.
	s.lease.renewAt = max(askedAt.Add(jitter(s.rand, s.lease.renewEvery)), s.lease.now)
}

// Secret is that with which to resume the session; 0 until it is open.
func (s *Session) Secret() uint64 { return s.secret }

// Seen returns the highest revision that the session has seen. Each hello must give it, so that a cell which has lost it is known (R2).
func (s *Session) Seen() uint64 { return s.seen }

// Refusal is why the cell would not open the session, which is then Closed; or nil.
func (s *Session) Refusal() error { return s.refusal }

// ID is the session's public number.
func (s *Session) ID() uint64 { return s.id }

// Stats returns the counts so far.
func (s *Session) Stats() Stats { return s.reader.stats }

// Lease returns the state at now, and when it ceases to be Safe unless it is renewed.
func (s *Session) Lease(now clock.Instant) (State, clock.Instant) {
	s.advance(now)
	return s.lease.state, s.lease.sessionUntil
}

// SafeUntil returns until when the lease is sure to run, or zero if the session is not Safe. It needs no Flush.
func (s *Session) SafeUntil() clock.Instant {
	if s.lease.state != Safe {
		return 0
	}
	return s.lease.sureUntil
}

// Granted returns the length of the session lease, as the cell last granted it.
func (s *Session) Granted() time.Duration { return s.lease.granted }

// Grace returns the length of the grace period that the cell has granted.
func (s *Session) Grace() time.Duration { return s.lease.grace }

// Err returns nil if the session is Safe at now, and so may act as a holder.
func (s *Session) Err(now clock.Instant) error {
	s.advance(now)
	return s.lease.err()
}

// Finished reports whether the session has no more use for a connection.
func (s *Session) Finished() bool { return s.lease.state >= Expired && !s.closing }

// advance begins every step: it draws the consequences of the time (L3).
func (s *Session) advance(now clock.Instant) {
	l := &s.lease
	l.now = max(l.now, now)
	if l.state == Safe && l.now >= l.sessionUntil { // mutant:L3-advance
		s.enter(Jeopardy)
		s.calls.cancelReads(ErrJeopardy)
		s.reader.revalidate() // which fails the reads that waited for a renewal
	}
	if l.state == Jeopardy && s.signOfLifeAt != nil {
		l.noteSignOfLife(s.signOfLifeAt())
	}
	if (l.state == Jeopardy || s.closing) && l.now >= l.giveUpAt() {
		s.stop(Expired)
	}
}

func (s *Session) enter(state State) {
	s.lease.state = state
	s.notify(state)
}

// Close ends the session. It stops caching and holding before it says so (L4).
// It calls done when the session is Finished, however many times it is called.
// LeftOpen then says whether the cell has let go of all that the session held.
func (s *Session) Close(now clock.Instant, done func()) {
	s.advance(now)
	if s.lease.isOpen() {
		s.stop(Closed)
		s.closing, s.leftOpen = true, true
		s.calls.enqueue(&Call{request: &pb.Request{Change: &pb.Change{Close: true}}, window: &s.calls.changes, done: s.closed})
	}
	if s.closing {
		s.onClosed = append(s.onClosed, done)
		return
	}
	s.stop(Closed)
	done()
}

// closed takes the result of the request to close, which may have been given up.
func (s *Session) closed(_ *pb.Reply, err error) {
	s.closing = false
	if err == nil {
		s.leftOpen = false
	}
	for _, done := range s.onClosed {
		done()
	}
	s.onClosed = nil
}

// LeftOpen reports whether the session was closed or abandoned here without the
// cell's confirming it. The cell may then honour it until its lease runs out.
func (s *Session) LeftOpen() bool { return s.leftOpen }

// Abandon ends the session here without a word to the cell, as a crash would.
func (s *Session) Abandon(now clock.Instant) {
	s.advance(now)
	s.leftOpen = s.leftOpen || s.lease.isOpen()
	s.stop(Closed)
}

// Expire ends the session at once, without a word to its cell, which has been replaced.
func (s *Session) Expire(now clock.Instant) {
	s.advance(now)
	s.stop(Expired)
}

// endedByCell takes the cell's word that the session is over, which also confirms a Close.
func (s *Session) endedByCell() {
	s.leftOpen = false
	s.stop(Expired)
}

// stop enters a final state, unless it is in one, and fails all that waits.
func (s *Session) stop(state State) {
	if s.lease.state < Expired {
		s.enter(state)
	}
	s.reader.revalidate() // which fails the reads that waited for a renewal
	s.reader.stop(s.lease.err())
	s.calls.cancelAll(s.lease.err())
}

// jitter returns a time between half of d and d.
func jitter(r *rand.Rand, d time.Duration) time.Duration {
	return d/2 + time.Duration(r.Int64N(int64(d/2)+1))
}
