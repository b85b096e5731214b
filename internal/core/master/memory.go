package master

// Sessions, with their interests, claims and remembered results, are held in memory at every
// replica, and stored. They are one pool of each for the cell, which state/memory.go weighs
// and principals share by the rule of share.Fits, whatever their quotas or roles.
//
// The master proposes nothing that would add to a principal that has used its share. What is
// on its way through the log counts too, at the most that it may add, or a burst would pass unweighed.

import (
	"cmp"
	"math"
	"slices"

	"github.com/tallowmere/bastion/internal/core/flat"
	"github.com/tallowmere/bastion/internal/core/share"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// defaultSessionMemory lets one principal have ten million sessions with a dozen interests each, if the replicas have room.
	defaultSessionMemory = 16 << 30
	// leastOnDisk keeps locks and elections going while something else has taken nearly all of the disks.
	leastOnDisk = 8 << 20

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

// A sessionPool is the size of the pool in memory or on disk, and the errors that name it.
type sessionPool struct {
	size    int
	errFull *pb.Error // the result of a request
	errWait *pb.Error // for one that must be sent again
}

func newSessionPool(size int, where string) sessionPool {
	const format = "this principal has used its share of the cell's %d MiB of %s for sessions, locks and caches; %s"
	return sessionPool{
		size:    size,
		errFull: pb.Errorf(pb.Code_LIMIT, format, size>>20, where, "close some"),
		errWait: pb.Errorf(pb.Code_OVERLOADED, format, size>>20, where, "try again"),
	}
}

// sessionMemory decides who may add to the sessions' state.
type sessionMemory struct {
	most         int // the size in memory, if the replicas have room for that
	memory, disk sessionPool

	coming      *share.Pool           // the most that what is on its way will add to either pool; it has no size of its own
	comingLanes flat.Map[uint64, int] // by token, how many lanes a session will then have, if that is more than now
}

// A growth is what one change has in sessionMemory.coming.
type growth struct {
	charge share.Charge
	lanes  int // unless zero, what it put in comingLanes
}

func newSessionMemory(most int) *sessionMemory {
	p := &sessionMemory{most: most, coming: share.NewPool(0)}
	p.fit(state.Footprint{})
	return p
}

// fit sizes the pools to suit the cell's cap, in which zero is no limit.
// Sessions may have a quarter of a replica's memory and a sixth of its disk.
func (p *sessionMemory) fit(limit state.Footprint) {
	const unlimited = math.MaxInt / 4
	memory, disk := p.most, unlimited
	if limit.Memory != 0 {
		memory = min(memory, 2*limit.Memory)
	}
	if limit.Disk != 0 {
		disk = min(disk, max(limit.Disk/3*2, leastOnDisk))
	}
	p.memory, p.disk = newSessionPool(memory, "memory"), newSessionPool(disk, "disk")
}

// shortPool returns a pool in which a principal has no room, if the cell and it had so much more. It returns nil if there is room.
func (p *sessionMemory) shortPool(used state.Memory, n need, cell, own int) *sessionPool {
	switch {
	case !share.Fits(p.memory.size/16*int(n), used.Cell.Memory+cell, used.Principal.Memory+own, 0):
		return &p.memory
	case !share.Fits(p.disk.size/16*int(n), used.Cell.Disk+cell, used.Principal.Disk+own, 0):
		return &p.disk
	}
	return nil
}

// shortage returns a pool in which a principal has no room, or nil. It is passing if only what is on its way fills it.
func (p *sessionMemory) shortage(principal string, used state.Memory, n need) (short *sessionPool, passing bool) {
	short = p.shortPool(used, n, p.coming.Used(), p.coming.Held(principal))
	return short, short != nil && p.shortPool(used, n, 0, 0) == nil
}

// refuse returns why a principal may not add to the pools, or nil.
func (p *sessionMemory) refuse(principal string, used state.Memory, n need) *pb.Error {
	switch short, passing := p.shortage(principal, used, n); {
	case short == nil:
		return nil
	case passing:
		return short.errWait
	default:
		return short.errFull
	}
}

// refuseSession returns why a principal may not open a session, or nil. Such a refusal
// need not be logged: were a copy of the request to succeed, its session would only expire.
func (p *sessionMemory) refuseSession(st *state.View, who *pb.Principal) *pb.Error {
	return cmp.Or(p.refuse(who.Name, st.Memory(who.Name), toGrow), st.Accounts.AdmitSession(who))
}

// refuseChange returns a refusal to log in a change's place (Q2), or why it must be sent again. Writes in the lanes that
// a session has go on, and so do releases. It sets the command's NoNewLane and BriefError, so that those add nothing.
func (p *sessionMemory) refuseChange(st *state.View, sess *state.Session, command *pb.Command, expected preview) (refusal, retry *pb.Error) {
	c := command.Change
	used := st.MemoryOf(sess).WithLanes(sess, int(c.Lane)+1)
	short, passing := p.shortage(sess.Principal(), used, toGrow)
	if short == nil || c.Close {
		return nil, nil
	}
	command.BriefError = true
	long := func(op *pb.Op) bool { return max(len(op.Path), len(op.IfHeld.GetPath())) > shortPath }
	hasLongError := expected.failure != nil && slices.ContainsFunc(c.Txn.GetOps(), long)
	hasShortResult := c.Acquire == nil && !hasLongError && c.Txn.CountResults() <= 1
	keepsLongZKResults := state.HasLongZKResults(c.Zk) && !st.MayForgetZKResults(c.Zk)
	switch needsBar := p.lacksLane(used, sess, c, expected.frees) || p.lacksCancellation(used, sess, c, expected.frees); {
	case needsBar && passing:
		return nil, short.errWait
	case c.Release != 0: // it is never refused, and its result has no text
		command.NoNewLane = needsBar
		return nil, nil
	case needsBar:
		command.NoNewLane = true
		return short.errFull, nil
	case (expected.frees || hasShortResult) && !keepsLongZKResults:
	case passing:
		return nil, short.errWait
	default:
		refusal = short.errFull
	}
	return refusal, nil
}

// lacksLane reports whether a change, of a principal that has no room to grow, needs a new lane that it may not have.
// Frees says that the change is expected to free something.
func (p *sessionMemory) lacksLane(used state.Memory, sess *state.Session, c *pb.Change, frees bool) bool {
	switch lane := int(c.Lane); {
	case lane < max(sess.Lanes(), 1):
		return false
	case frees && c.Release != 0 && lane < sess.Lanes()+state.LanesPerClaim: // it frees more than its lane takes
		return false
	}
	return !frees || p.refuse(sess.Principal(), used, toFree) != nil
}

// lacksCancellation is lacksLane for the record that a release leaves if it cancels a claim that does not exist.
func (p *sessionMemory) lacksCancellation(used state.Memory, sess *state.Session, c *pb.Change, frees bool) bool {
	return c.Release != 0 && c.Cancel && !frees && p.refuse(sess.Principal(), used, toFree) != nil
}

// expectChange counts a change that has been admitted, until it is passed to arrived.
func (p *sessionMemory) expectChange(sess *state.Session, c *pb.Command) (g growth) {
	lanes, before := int(c.Change.Lane)+1, max(sess.Lanes(), p.comingLanes.Get(sess.Token))
	if c.NoNewLane {
		lanes = 0
	}
	if lanes > before {
		g.lanes = lanes
		p.comingLanes.Set(sess.Token, lanes)
	}
	g.charge = p.coming.Force(sess.Principal(), state.ChangeGrowth(c, max(lanes-before, 0)))
	return g
}

// expectSession is expectChange for the opening of a session.
func (p *sessionMemory) expectSession(principal string) growth {
	w := state.SessionWeight(principal)
	return growth{charge: p.coming.Force(principal, max(w.Disk, w.Memory))}
}

// arrived stops counting a change of the session with that token, now that the state has weighed what it added.
func (p *sessionMemory) arrived(token uint64, g *growth) {
	g.charge.Release()
	if g.lanes != 0 && p.comingLanes.Get(token) == g.lanes {
		p.comingLanes.Delete(token)
	}
}
