package master

// The cap (state/cap.go) bounds what the files take, but not how fast they are overwritten.
// Each write is in the log until the store has it, and its old value is in the store until
// that is compacted. If the replicas fell behind with either, their logs would reach their
// bound and take no more entries, and the master would lose its lease. So the master accepts
// only as many writes as a majority have said that they have room for (B2).

import (
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/state"
)

// largeWrite is the size above which a write may use only the first half of an allowance.
const largeWrite = 8 << 10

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
}

// space is the latest Space, and what has been spent since.
type space struct {
	Space
	cap *pb.Footprint // Cap, for entries

	allowance int // bytes of changes that may be accepted until the next Space
	spent     int // of that; it starts with the changes that are still on their way
}

// SetSpace tells the master how much room there is. Call it after each audit.
func (m *Master) SetSpace(s Space) {
	// The followers' figures are one audit old, so the last allowance may have been spent since.
	m.space = space{Space: s, allowance: s.Writable / 2, spent: m.pools.changes.Used()}
	if s.Cap != (state.Footprint{}) {
		m.space.cap = &pb.Footprint{Disk: uint64(s.Cap.Disk), Memory: uint64(s.Cap.Memory)}
	}
}

// holdsBack reports whether a change must be sent again, when the disks may have caught up.
func (s *space) holdsBack(sess *state.Session, c *pb.Change) bool {
	if s.Full || !s.Limited || s.spent < s.allowance/2 {
		return false
	}
	return state.NeedsRoom(c, sess.Admin()) && (s.spent >= s.allowance || c.SizeVT() > largeWrite)
}

// refusal returns what to log in place of a change that it would not help to hold back (Q2), or nil.
func (s *space) refusal(sess *state.Session, c *pb.Change) *pb.Error {
	if s.Full && state.NeedsRoom(c, sess.Admin()) {
		return errDisksFull
	}
	return nil
}

// capFor returns the cap for an entry to carry, or nil.
func (s *space) capFor(b *pb.Batch) *pb.Footprint {
	if b.Version < state.CapVersion || len(b.Commands) == 0 {
		return nil
	}
	return s.cap
}
