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
	if m.grant(l); c.number == 0 && !a.Wait {
		m.withdraw(c)
		return pb.Code_BUSY
	}
	return succeeded
}

// grant grants the first claim, and if that is shared, all shared ones that follow it (P2).
func (m *model) grant(l *modelLock) {
	for i, c := range l.queue {
		if i > 0 && !(c.asked.Shared && l.queue[0].asked.Shared) {
			return
		}
		if c.number != 0 {
			continue
		}
		if !m.caller(c.session).admits(m.files.nearest(c.asked.Path).acl.write) { // A3
			m.turnedAway[c.request] = true
			m.withdraw(c)
			return
		}
		c.number = m.next() // P3
		if m.granted[c.request] = c.number; i == 0 {
			l.generation = c.number
		}
	}
}

// withdraw removes a claim, which may be nil or have gone.
func (m *model) withdraw(c *modelClaim) {
	if c == nil || m.claim(c.request) == nil {
		return
	}
	l := m.locks[c.asked.Path]
	l.queue = slices.DeleteFunc(l.queue, func(other *modelClaim) bool { return other == c })
	m.grant(l)
	m.forgetIdleLocks()
}

func (m *model) forgetIdleLocks() {
	maps.DeleteFunc(m.locks, func(path string, l *modelLock) bool {
		_, exists := m.files[path]
		return !exists && len(l.queue) == 0
	})
}

// dropClaims takes away the claims of a session that is ending, newest first.
func (m *model) dropClaims(session uint64, expired bool) {
	claims := m.claims(func(c *modelClaim) bool { return c.session == session })
	slices.SortFunc(claims, func(a, b *modelClaim) int { return cmp.Compare(b.id, a.id) })
	for _, c := range claims {
		if c.delayed = expired && c.number != 0 && c.asked.LockDelay > 0; !c.delayed {
			m.withdraw(c)
		}
	}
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

func (m *model) stands(seq *pb.Sequencer) bool {
	c := m.holder(seq)
	return c != nil && !c.delayed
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
	return info
}
