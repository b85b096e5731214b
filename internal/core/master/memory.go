package master

// Sessions, with their interests, claims and remembered results, are held in memory
// at every replica. They are one pool for the cell, which state/memory.go weighs and
// principals share by the rule of share.Fits, whatever their quotas or roles.
//
// The master proposes nothing that would add to a principal that has used its share.
// What is already on its way is not counted, and is bounded by the pools of admission.go.

import (
	"slices"

	"github.com/tallowmere/bastion/internal/core/share"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// defaultSessionMemory lets one principal have a million sessions with a dozen interests each.
	defaultSessionMemory = 2 << 30
	// leastOnDisk keeps locks and elections going while something else has taken nearly all of the disks.
	leastOnDisk = 8 << 20

	// maxUnreadable bounds a principal's interests in names that it has no right to. It
	// may have a few, since to wait for a name to be created needs no right (A1).
	maxUnreadable = 1 << 20

	// shortPath is the longest that an error may quote without much adding to its lane's weight.
	shortPath = 128
)

// A need says how much of the pool something may use, in sixteenths. So caching
// stops first, then new sessions and locks, and what frees memory stops last.
type need int

const (
	toCache need = 14
	toGrow  need = 15
	toFree  need = 16
)

var errUnreadable = pb.Errorf(pb.Code_LIMIT, "a principal may cache or watch %d MiB at most of names in directories that it may not read", maxUnreadable>>20)

// sessionMemory is the pool's size, and the errors that name it.
type sessionMemory struct {
	most    int // its size, if the replicas have room for that
	size    int
	errFull *pb.Error // the result of a request
	errWait *pb.Error // for one that cannot be given a result
}

func newSessionMemory(most int) sessionMemory {
	p := sessionMemory{most: most}
	p.fit(state.Footprint{})
	return p
}

// fit sizes the pool to suit the cell's cap, in which zero is no limit. Sessions are stored as well as
// held in memory, so they may have a quarter of a replica's memory and a sixth of its disk.
func (p *sessionMemory) fit(limit state.Footprint) {
	const format = "this principal has used its share of the cell's %d MiB for sessions, locks and caches; %s"
	p.size = p.most
	if limit.Memory != 0 {
		p.size = min(p.size, 2*limit.Memory)
	}
	if limit.Disk != 0 {
		p.size = min(p.size, max(limit.Disk/3*2, leastOnDisk))
	}
	p.errFull = pb.Errorf(pb.Code_LIMIT, format, p.size>>20, "close some")
	p.errWait = pb.Errorf(pb.Code_OVERLOADED, format, p.size>>20, "try again")
}

func (p sessionMemory) hasRoom(used state.Memory, n need) bool {
	return share.Fits(p.size/16*int(n), used.Cell, used.Principal, 0)
}

// refuseInterest returns why a session may not gain an interest in a name, or nil.
func (p sessionMemory) refuseInterest(st *state.State, sess *state.Session, name string) *pb.Error {
	switch used := st.MemoryOf(sess); {
	case !st.Accounts.CanAddInterest(sess):
		return st.Accounts.InterestLimit(sess)
	case !p.hasRoom(used, toCache):
		return p.errFull
	case used.Unreadable >= maxUnreadable && st.Interests.Unreadable(sess, name):
		return errUnreadable
	}
	return nil
}

// refuseSession returns why a principal may not open a session, or nil. Such a refusal
// need not be logged: were a copy of the request to succeed, its session would only expire.
func (p sessionMemory) refuseSession(st *state.State, who *pb.Principal) *pb.Error {
	if !p.hasRoom(st.Memory(who.Name), toGrow) {
		return p.errFull
	}
	return st.Accounts.AdmitSession(who)
}

// refuseChange returns a refusal to log in a change's place (Q2), or why it must be sent
// again: to remember a refusal in a new lane would itself take memory. Frees says that the
// change is expected to free something. Writes in the lanes that a session has go on.
func (p sessionMemory) refuseChange(used state.Memory, sess *state.Session, c *pb.Change, frees bool) (refusal, retry *pb.Error) {
	long := func(op *pb.Op) bool { return max(len(op.Path), len(op.IfHeld.GetPath())) > shortPath }
	switch {
	case p.hasRoom(used, toGrow), c.Close:
	case frees && c.Release != 0 && int(c.Lane) < sess.Lanes()+state.LanesPerClaim: // it frees more than its lane takes
	case int(c.Lane) >= max(sess.Lanes(), 1) && (!frees || !p.hasRoom(used, toFree)):
		return nil, p.errWait
	case frees:
	case c.Acquire != nil, slices.ContainsFunc(c.Txn.GetOps(), long):
		return p.errFull, nil
	}
	return nil, nil
}
