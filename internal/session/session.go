// Package session is the client's side of a session: its leases, its cache,
// its watches, and the requests that it has still to get answered.
//
// The caller owns the connection and the clock. It reports what happens, and
// after each report calls Flush, and Tick again by the Deadline. Results come
// through callbacks, which run inside these calls and must not call back in.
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
	Rand       *rand.Rand    // for the nonce and for jitter
	// Notify is called at each change of state and each renewal.
	Notify func(State)
	// Vigilant has it ping a silent proxy even when no answer is due.
	Vigilant bool
	// Unread, unless nil, reports whether the connection has bytes that Receive is yet to be given.
	Unread func() bool
}

// Stats counts what the cache has done.
type Stats struct{ Hits, Misses, Invalidations uint64 }

// Session is one session. It is not safe for concurrent use.
type Session struct {
	cfg        Config
	now        clock.Instant // of the step being taken
	state      State
	closing    bool     // Closed here, and still asking the cell to end it
	leftOpen   bool     // Closed here, and the cell has not confirmed the end
	onClosed   []func() // the callers of Close, while closing
	secret, id uint64
	refusal    error // why the cell would not open it

	// Each is counted from when a KeepAlive was sent, less drift (L2).
	cacheUntil, sessionUntil clock.Instant
	graceUntil               clock.Instant
	granted, renewEvery      time.Duration
	renewAt                  clock.Instant // of the next KeepAlive
	lastKeepAlive            clock.Instant

	cache        cache
	revalidation revalidation
	calls        calls
	contact      contact
	out          *pb.ClientFrame // all but requests, for the next Flush
	stats        Stats
}

// New starts to open a session.
func New(now clock.Instant, cfg Config) *Session {
	s := &Session{cfg: cfg, now: now, renewAt: clock.Never, cache: newCache(cfg.CacheBytes), calls: newCalls()}
	s.start(&Call{
		request: &pb.Request{Open: &pb.Open{Nonce: cfg.Rand.Uint64(), Lease: int64(cfg.Lease)}},
		done: func(r *pb.Reply, err error) {
			if r.GetOpened() != nil {
				s.opened(now, r.Opened)
			} else if r.GetError() != nil {
				s.refusal = err
				s.stop(Closed)
			}
		},
	})
	return s
}

func (s *Session) opened(askedAt clock.Instant, o *pb.Opened) {
	s.secret, s.id, s.lastKeepAlive = o.Secret, o.Id, askedAt
	// The leases count from the request, and after a long outage have run out already.
	// The grace period only bounds how long we try for a renewal, so it can start now.
	s.graceUntil = s.now.Add(time.Duration(o.Leases.GetGrace()))
	s.renew(&pb.Renewal{KeepAlive: int64(askedAt), Leases: o.Leases})
	// A fleet that starts all at once should not renew all at once.
	s.renewAt = askedAt.Add(s.jitter(s.renewEvery))
}

// Secret is that with which to resume the session; 0 until it is open.
func (s *Session) Secret() uint64 { return s.secret }

// Refusal is why the cell would not open the session, which is then Closed; or nil.
func (s *Session) Refusal() error { return s.refusal }

// ID is the session's public number.
func (s *Session) ID() uint64 { return s.id }

// Stats returns the counts so far.
func (s *Session) Stats() Stats { return s.stats }

// Finished reports whether the session has no more use for a connection.
func (s *Session) Finished() bool { return s.state >= Expired && !s.closing }

// Receive takes a frame from the present connection.
func (s *Session) Receive(now clock.Instant, f *pb.ServerFrame) {
	if s.advance(now); s.Finished() {
		return
	}
	for _, inv := range f.Invalidations {
		s.invalidate(inv)
	}
	if f.Renewal != nil {
		s.renew(f.Renewal)
	}
	for _, r := range f.Replies {
		s.answered(r)
	}
	if f.Ended {
		s.endedByCell()
	}
	s.revalidate()
	if f.Adrift && s.contact.askedSince == 0 && !s.Finished() {
		s.keepAlive() // our patience with this proxy runs from then
	}
	s.contact.heard(s.now, f, s.calls.prompt > 0)
	s.reviseSearch(f)
}

// Tick does what has fallen due. It reports whether the connection has been
// silent for too long, in which case the caller should find another.
func (s *Session) Tick(now clock.Instant) (leave bool) {
	s.contact.ranLate(now, s.Deadline())
	if s.advance(now); s.Finished() {
		return false
	}
	s.retry()
	s.stopAwaiting()
	if !s.contact.up {
		return false
	}
	if s.mustLeave() {
		s.contact.leave()
		return true
	}
	s.searchIfDue()
	if s.mustPing() {
		s.frame().Routine = s.now < after(s.contact.quietUntil, 0) || s.contact.pingAfter(s.hurried()) < pingAfter
		s.contact.pinged(s.now)
		s.frame().Ping = true // with no KeepAlive: a slow master must not be sent more for being slow
	}
	s.keepAliveIfDue()
	return false
}

// Deadline returns when Tick is next needed.
func (s *Session) Deadline() clock.Instant {
	next := min(s.calls.retryAt, s.cache.awaitedUntil)
	switch {
	case s.Finished():
		return clock.Never
	case s.state == Safe:
		next = min(next, s.sessionUntil)
	case s.state != Opening:
		next = min(next, s.graceUntil)
	}
	if s.contact.up {
		next = min(next, s.renewAt, s.contact.pingAt(), s.contact.leaveAt(), s.searchAt())
	}
	return next
}

// Close ends the session. It stops caching and holding before it says so (L4).
// It calls done when the session is Finished, however many times it is called.
// LeftOpen then says whether the cell has let go of all that the session held.
func (s *Session) Close(now clock.Instant, done func()) {
	s.advance(now)
	if s.open() {
		s.stop(Closed)
		s.closing, s.leftOpen = true, true
		s.start(&Call{request: &pb.Request{Change: &pb.Change{Close: true}}, window: &s.calls.changes, done: s.closed})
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
	s.leftOpen = s.leftOpen || s.open()
	s.stop(Closed)
}

func (s *Session) open() bool { return s.state == Safe || s.state == Jeopardy }

// endedByCell takes the cell's word that the session is over, which also confirms a Close.
func (s *Session) endedByCell() {
	s.leftOpen = false
	s.expire()
}

func (s *Session) expire() { s.stop(Expired) }

// stop enters a final state, unless it is in one, and fails all that waits.
func (s *Session) stop(state State) {
	if s.state < Expired {
		s.enter(state)
	}
	s.endWatches(s.err())
	s.cache = newCache(0)
	s.abort(s.err(), func(*Call) bool { return true })
}

func (s *Session) frame() *pb.ClientFrame {
	if s.out == nil {
		s.out = &pb.ClientFrame{}
	}
	return s.out
}

// jitter returns a time between half of d and d.
func (s *Session) jitter(d time.Duration) time.Duration {
	return d/2 + time.Duration(s.cfg.Rand.Int64N(int64(d/2)+1))
}
