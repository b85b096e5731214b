package master

// The cap (state/cap.go) bounds what the files take, but not how fast they are overwritten.
// Each write is in the log until the store has it, and its old value is in the store until
// that is compacted. If the replicas fell behind with either, their logs would reach their
// bound and take no more entries, and the master would lose its lease. So the master accepts
// only as many writes as a majority have said that they have room for (B2).
//
// Deletions, locks and the small changes of elections go on when there is no room. They take
// the last part of the log, so they are then held to a rate that it can bear for a while.

import (
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/share"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// largeWrite is the size above which a write may use only the first half of an allowance.
	largeWrite = 8 << 10
	// lowSpaceBytesPerSecond is the rate of a lowSpaceLimiter. A quarter of it takes the largest change.
	lowSpaceBytesPerSecond = 8 << 20
)

var (
	errDisksBehind = pb.Errorf(pb.Code_OVERLOADED, "the replicas' disks are catching up with earlier writes; try again")
	errDisksFull   = pb.Errorf(pb.Code_LIMIT, "the cell is full: most replicas' disks have no room for writes; see 'bastion status'")
)

// Space is the room that a majority of the voters have. Its zero value sets no limit.
type Space struct {
	Cap      state.Footprint
	Limited  bool // whether Writable counts
	Writable int  // bytes
	Full     bool // waiting will not make room
	// Provisional means that no majority have reported yet, so that these figures may be the master's own.
	Provisional bool
}

// diskSpace is the latest Space, and what has been spent since.
type diskSpace struct {
	Space

	allowance int // bytes of changes that may be accepted until the next Space
	spent     int // of that; it starts with the changes that are still on their way

	// With no room, the changes that free something or set a quota have a lowSpaceLimiter to themselves.
	// So have interests.
	repairs, others, interests lowSpaceLimiter
}

// SetSpace tells the master how much room there is. Call it after each audit.
func (m *Master) SetSpace(s Space) {
	m.admission.setSpace(s)
	m.batcher.setCap(s.Cap)
}

// SetMemberCaps tells the master what each member last reported, to be saved for later masters.
func (m *Master) SetMemberCaps(caps state.MemberCaps) { m.batcher.memberCaps = caps }

func (a *admission) setSpace(s Space) {
	a.mu.Lock()
	defer a.mu.Unlock()
	// The followers' figures are one audit old, so the last allowance may have been spent since.
	a.space.Space, a.space.allowance, a.space.spent = s, s.Writable/2, a.pools.changes.Used()
	a.memory.fit(s.Cap) // mutant:B1-setSpace
}

// mayMisjudge reports whether a provisional cap is so near that it might refuse a change for which the
// cell has room. The margin of half the cap is for the changes that are already on their way.
func (s *diskSpace) mayMisjudge(st *state.View, c *pb.Change) bool {
	if !s.Provisional || c.Frees() {
		return false
	}
	used, size, limit := st.Size().Footprint, c.SizeVT(), st.FileCap(s.Cap)
	isNear := func(used, limit int) bool { return limit != 0 && used+size > limit/2 }
	return isNear(used.Disk, limit.Disk) || isNear(used.Memory, limit.Memory)
}

// holdsBack reports whether a change must be sent again, when the disks may have caught up.
func (s *diskSpace) holdsBack(now clock.Instant, sess *state.Session, c *pb.Change) bool {
	if !s.Full && (!s.Limited || s.spent < s.allowance/2) { // mutant:B2-holdsBack
		return false
	}
	size, needsRoom := c.SizeVT(), state.NeedsSpace(c, sess.Admin())
	switch {
	case s.Full && needsRoom:
		size = 0 // only its refusal is logged
	case !s.Full && s.spent < s.allowance:
		return needsRoom && size > largeWrite
	case needsRoom:
		return true
	}
	if c.Frees() || c.Quota != nil && sess.Admin() {
		return !s.repairs.admit(now, sess.Principal(), size)
	}
	return !s.others.admit(now, sess.Principal(), size) // mutant:B2-holdsBack-2
}

// admitsInterests reports whether there is room to log so many interests, and later their removal. Like large
// writes, interests may use only the first half of an allowance. After that they go at a low rate, so that watches go on.
func (s *diskSpace) admitsInterests(now clock.Instant, principal string, count, nameBytes int) bool {
	const framing = 16
	size := 2 * (nameBytes + count*framing)
	if (s.Full || s.Limited && s.spent >= s.allowance/2) && !s.interests.admit(now, principal, size) {
		return false
	}
	s.spent += size
	return true
}

// A lowSpaceLimiter lets changes through at a low rate, of which no principal can take more than a quarter.
type lowSpaceLimiter struct {
	all         share.Bucket
	byPrincipal share.Limiter[string]
}

func (t *lowSpaceLimiter) admit(now clock.Instant, principal string, size int) bool {
	const least = 128
	cost := share.Cost(max(size, least), lowSpaceBytesPerSecond)
	if t.all.Debt(now)+cost > burst || !t.byPrincipal.Take(now, principal, 4*cost, burst) {
		return false
	}
	t.all.Charge(now, cost)
	return true
}

// refusal returns what to log in place of a change that it would not help to hold back (Q2), or nil.
func (s *diskSpace) refusal(sess *state.Session, c *pb.Change) *pb.Error {
	if s.Full && state.NeedsSpace(c, sess.Admin()) {
		return errDisksFull
	}
	return nil
}
