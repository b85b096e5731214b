package sim

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

// A modelLock is one queue, whose granted claims come first.
type modelLock struct {
	generation uint64
	queue      []*modelClaim
}

type modelClaim struct {
	request
	sessionID uint64
	asked     *pb.Acquire
	number    uint64 // zero while it waits

	delayed   bool
	delayFrom time.Duration // set by the ledger, which knows the time
}

func (m *model) acquire(by request, a *pb.Acquire) pb.Code {
	if f, exists := m.files[a.Path]; !exists {
		return pb.Code_NOT_FOUND
	} else if !m.caller(by.session).admits(f.acl.write) {
		return pb.Code_PERMISSION
	}
	l := cmp.Or(m.locks[a.Path], &modelLock{})
	m.locks[a.Path] = l
	c := &modelClaim{request: by, sessionID: m.sessions[by.session], asked: a}
	l.queue = append(l.queue, c)
	switch {
	case l.next() == c:
		m.grant(l, c)
	case !a.Wait:
		l.remove(c)
		return pb.Code_BUSY
	}
	return succeeded
}

// next returns the first waiter if it conflicts with no holder (P2), or else nil.
func (l *modelLock) next() *modelClaim {
	i := slices.IndexFunc(l.queue, func(c *modelClaim) bool { return c.number == 0 })
	if i == 0 || i > 0 && l.queue[i].asked.Shared && l.queue[0].asked.Shared {
		return l.queue[i]
	}
	return nil
}

func (l *modelLock) remove(c *modelClaim) {
	l.queue = slices.DeleteFunc(l.queue, func(other *modelClaim) bool { return other == c })
}

func (m *model) grant(l *modelLock, c *modelClaim) {
	c.number = m.next() // P3
	m.granted[c.request] = c.number
	if c == l.queue[0] {
		l.generation = c.number
	}
}

// promote deals with the next waiter of a lock, which may be nil, and with as many more as the entry has room for.
func (m *model) promote(l *modelLock) {
	for first := true; l != nil && l.next() != nil && (first || m.promotionsLeft > 0); first = false {
		if !first {
			m.promotionsLeft--
		}
		c := l.next()
		switch {
		case !m.isOpen(c.session): // L4
			l.remove(c)
		case !m.caller(c.session).admits(m.files.nearest(c.asked.Path).acl.write): // A3
			m.refusedWaiters[c.request] = true
			l.remove(c)
		default:
			m.grant(l, c)
		}
	}
	m.forgetIdleLocks()
}

// withdraw removes a claim, which may be nil or have gone.
func (m *model) withdraw(c *modelClaim) {
	if c == nil || m.claim(c.request) == nil {
		return
	}
	l := m.locks[c.asked.Path]
	l.remove(c)
	m.promote(l)
}

func (m *model) forgetIdleLocks() {
	maps.DeleteFunc(m.locks, func(path string, l *modelLock) bool {
		_, exists := m.files[path]
		return !exists && len(l.queue) == 0
	})
}

func (m *model) claims(match func(*modelClaim) bool) []*modelClaim {
	var found []*modelClaim
	for _, path := range lockPaths {
		if l := m.locks[path]; l != nil {
			for _, c := range l.queue {
				if match(c) {
					found = append(found, c)
				}
			}
		}
	}
	return found
}

// claim returns the claim that a request made, or nil if it has gone.
func (m *model) claim(by request) *modelClaim {
	return cmp.Or(m.claims(func(c *modelClaim) bool { return c.request == by })...)
}

// holder returns the claim that a sequencer was given for, or nil if it has gone.
func (m *model) holder(seq *pb.Sequencer) *modelClaim {
	return cmp.Or(m.claims(func(c *modelClaim) bool { return c.number == seq.Number })...)
}

func (m *model) isHeld(seq *pb.Sequencer) bool {
	c := m.holder(seq)
	return c != nil && m.isOpen(c.session)
}

// inspect returns nil if there is neither a node nor a lock.
func (m *model) inspect(path string) *pb.LockInfo {
	l := m.locks[path]
	if l == nil {
		if _, exists := m.files[path]; exists {
			return &pb.LockInfo{}
		}
		return nil
	}
	info := &pb.LockInfo{Generation: l.generation}
	for _, c := range l.queue {
		claim := &pb.LockInfo_Claim{Session: c.sessionID, Shared: c.asked.Shared, Number: c.number, Delayed: c.delayed}
		if c.number != 0 {
			info.Holders = append(info.Holders, claim)
		} else {
			info.Waiters = append(info.Waiters, claim)
		}
	}
	info.HolderCount = uint32(len(info.Holders))
	info.WaiterCount = uint32(len(info.Waiters))
	return info
}
