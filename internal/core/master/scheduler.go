package master

import (
	"math"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/master/slow"
	"github.com/tallowmere/bastion/internal/pb"
)

var (
	// One client's flood must not stand in front of the rest of its fleet.
	sessionLimits = throttleLimits{
		light: 64 << 10, window: 64 << 10, windowAlone: 64 << 10,
		lightFor: 100 * time.Millisecond, restFactor: 4, maxRest: 50 * time.Millisecond,
	}
	// A principal rests at the proxies. But changes that were parked hold no credit, and very many may be ready at once.
	principalLimits = throttleLimits{
		light: 4 * changeOverhead, window: 2 << 20, windowAlone: math.MaxInt,
	}
)

// The scheduler decides when a change that waits for no cacher may enter the log, so that no flood
// stands in front of everybody else. A change passes the throttle of sessions, and then that of principals.
//
// add and release return the changes that may enter the log now, in order. That slice is good until the next call.
type scheduler struct {
	sessions   throttle[uint64]
	principals throttle[string]
	ready      []*change

	wasBacklogged bool // the proxies were last told of some principal
}

func newScheduler() *scheduler {
	return &scheduler{sessions: newThrottle[uint64](sessionLimits), principals: newThrottle[string](principalLimits)}
}

// add takes a change that is ready for the log. The master's own never wait.
func (s *scheduler) add(now clock.Instant, ch *change) []*change {
	s.reset()
	switch {
	case ch.size == 0:
		s.ready = append(s.ready, ch)
	case ch.command.Open != nil:
		s.addToPrincipal(now, ch)
	default:
		var passed bool
		ch.bySession, passed = s.sessions.add(now, ch.command.Session, ch)
		if passed {
			s.addToPrincipal(now, ch)
		}
	}
	return s.ready
}

func (s *scheduler) addToPrincipal(now clock.Instant, ch *change) {
	var passed bool
	ch.byPrincipal, passed = s.principals.add(now, ch.principal, ch)
	if passed {
		s.ready = append(s.ready, ch)
	}
}

// release returns the waiting changes whose time has come.
func (s *scheduler) release(now clock.Instant) []*change {
	s.reset()
	s.sessions.release(now, func(ch *change) { s.addToPrincipal(now, ch) })
	s.principals.release(now, func(ch *change) { s.ready = append(s.ready, ch) })
	for _, ch := range s.ready {
		ch.trace.Lap(now, slow.Share)
	}
	return s.ready
}

// applied notes that a change has been through the log.
func (s *scheduler) applied(now clock.Instant, ch *change) {
	s.sessions.applied(now, ch.bySession, ch.size)
	s.principals.applied(now, ch.byPrincipal, ch.size)
}

// takeThrottled returns what the proxies must be told at this Tick, or nil. They keep the changes of
// a principal that has enough waiting here. There they can still be shed, and keep no name out of the caches.
func (s *scheduler) takeThrottled() *pb.Throttled {
	principals := s.principals.backlogged()
	if len(principals) == 0 && !s.wasBacklogged { // mutant:B3-takeThrottled
		return nil
	}
	s.wasBacklogged = len(principals) > 0
	return &pb.Throttled{Principals: principals}
}

func (s *scheduler) reset() {
	clear(s.ready)
	s.ready = s.ready[:0]
}
