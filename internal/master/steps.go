package master

// Some of the master's own work has no bound: a release may let 100,000 waiters in,
// and a session may leave thousands of claims, interests and lock-delays behind. The
// state does such work in steps (state/work.go), and this file sets their pace. Only so
// much is started at each Tick, and only so much is in the log ahead of clients' changes.
// Those whom the work is for take turns, so a great deal of it for one delays no other.

import (
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/state"
)

// These are in the unit of state.Work.
const (
	// stepWork is how much a Tick starts for locks, and again for the queue, at most one step over.
	stepWork = 1024
	// maxLoggedSteps is how much may be in the log before a Tick starts no more.
	maxLoggedSteps = 4 * stepWork
	// smallExpiry is the most that an expiry may cost and not wait for a turn.
	smallExpiry = 256
)

// steps is the work that is being paced.
type steps struct {
	queue    stepQueue
	logged   int    // the work of the steps that are in proposals
	lastLock string // the path of the last Promote
}

// A stepOwner is whom a step is for: a principal or, for a lock-delay, the session that left it.
type stepOwner struct {
	principal string
	session   uint64
}

// A stepQueue gives out one step of each owner in turn. The zero value is empty.
type stepQueue struct {
	byOwner map[stepOwner][]*change // none is empty
	turns   []stepOwner             // the keys of byOwner
}

func (q *stepQueue) push(owner stepOwner, ch *change) {
	if q.byOwner == nil {
		q.byOwner = map[stepOwner][]*change{}
	}
	if len(q.byOwner[owner]) == 0 {
		q.turns = append(q.turns, owner)
	}
	q.byOwner[owner] = append(q.byOwner[owner], ch)
}

// pop returns the next step, or nil.
func (q *stepQueue) pop() *change {
	if len(q.turns) == 0 {
		return nil
	}
	owner := q.turns[0]
	q.turns = q.turns[1:]
	waiting := q.byOwner[owner]
	ch := waiting[0]
	waiting[0] = nil
	if len(waiting) == 1 {
		delete(q.byOwner, owner)
	} else {
		q.byOwner[owner] = waiting[1:]
		q.turns = append(q.turns, owner)
	}
	return ch
}

// nextPromotion returns a step for the next lock that has waiters to let in. After the
// last such lock it returns nil, and then begins again. The state knows which they are,
// so a new master has nothing to inherit.
func (s *steps) nextPromotion(st *state.State) *change {
	s.lastLock = st.NextGrantable(s.lastLock)
	if s.lastLock == "" {
		return nil
	}
	return &change{command: &pb.Command{Promote: s.lastLock}}
}

// startSteps starts one Tick's share.
func (m *Master) startSteps() {
	if m.steps.logged >= maxLoggedSteps {
		return
	}
	if m.state.NextGrantable(m.steps.lastLock) == "" {
		m.steps.lastLock = ""
	}
	promotions := func() *change { return m.steps.nextPromotion(m.state) }
	for _, next := range []func() *change{promotions, m.steps.queue.pop} {
		for work := 0; work < stepWork; {
			ch := next()
			if ch == nil {
				break
			}
			ch.paced = true
			work += 1 + m.state.Work(ch.command)
			m.accept(ch)
		}
	}
}

// continueEnd queues the next step in the end of a session, given the one that was just applied.
// If that was a client's Close, the last step answers it.
func (m *Master) continueEnd(sess *state.Session, last *change) {
	m.standing(sess).expiring = true
	c := last.command
	next := &change{caller: last.caller, command: &pb.Command{Session: c.Session, Request: c.Request, Change: c.Change, Expire: c.Expire}}
	if c.Change != nil {
		m.changes[request{c.Session, c.Request}] = next
	}
	m.steps.queue.push(stepOwner{principal: sess.Principal()}, next)
}
