package relay

// A large change delays everything behind it on the link, and at the master, even if
// it is then refused. So a principal's large changes are paced while other principals are
// calling, and whenever the master refuses them. Those over the pace wait here, in order.

import (
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

const (
	// largeChange is the size from which a change costs more to carry than to decide.
	largeChange = 4 << 10
	// The pace, in bytes a second, and how much of it a principal can save up.
	largePerSecond = 16 << 20
	largeBurst     = 250 * time.Millisecond
	// A change that was refused counts so many times, since it did nobody any good.
	refusalFactor = 4
)

// A largeChangePacer is a token bucket for each principal that has lately sent large changes, which few have at once.
type largeChangePacer struct {
	senders []*largeSender // oldest first
	byName  map[string]*largeSender
}

type largeSender struct {
	principal  string
	refilledAt clock.Instant // when its bucket will be full again
	held       []callRef     // oldest first; they are out of their clients' queues, so that releases and small changes pass them
}

func (s *largeSender) overPace(now clock.Instant) bool { return s.refilledAt > now.Add(largeBurst) }

func (k *call) isLargeChange() bool {
	return k != nil && k.Change != nil && k.size >= largeChange && !k.Change.Frees()
}

// charge counts a call, which may be nil, so many times if it is a large change.
func (l *largeChangePacer) charge(now clock.Instant, principal string, k *call, times int) {
	if !k.isLargeChange() {
		return
	}
	s := l.byName[principal]
	if s == nil {
		if l.byName == nil {
			l.byName = map[string]*largeSender{}
		}
		s = &largeSender{principal: principal}
		l.byName[principal], l.senders = s, append(l.senders, s)
	}
	s.refilledAt = max(s.refilledAt, now).Add(time.Duration(times*k.size) * time.Second / largePerSecond)
}

// admit reports whether a call may be sent now. If not, release will hand it back.
// Shared says that several principals are calling.
func (l *largeChangePacer) admit(now clock.Instant, shared bool, c *client, k *call) bool {
	if !k.isLargeChange() || k.paced {
		return true
	}
	principal := c.principal.GetName()
	if s := l.byName[principal]; s != nil && (len(s.held) > 0 || s.overPace(now)) {
		s.held = append(s.held, callRef{c, k.Id})
		return false
	}
	if shared {
		l.charge(now, principal, k, 1)
	}
	return true
}

// release returns the calls that may go on. A principal that is alone gets all of its own back, unpaid for,
// so those must pass admit again. Otherwise the master's first refusal could not stop the rest from being
// sent and refused too, and the principal would then wait for seconds to pay for them all.
func (l *largeChangePacer) release(now clock.Instant, shared bool) (ready []callRef) {
	l.senders = slices.DeleteFunc(l.senders, func(s *largeSender) bool {
		for ; len(s.held) > 0; s.held = s.held[1:] {
			c := s.held[0].client
			k := c.calls[s.held[0].id]
			if k == nil {
				continue // its client has left
			}
			isLate := k.tooLate(now) // then it only goes on to be shed, at once and at no cost to those behind it
			if !isLate && s.overPace(now) {
				break
			}
			if !isLate && shared {
				l.charge(now, s.principal, k, 1)
				k.paced = true
			}
			ready = append(ready, s.held[0])
		}
		refilled := s.refilledAt <= now // and then none is held
		if refilled {
			delete(l.byName, s.principal)
		}
		return refilled
	})
	return ready
}
