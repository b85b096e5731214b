package master

// Some of the master's own work has no bound: a release may let 100,000 waiters in,
// and a session may leave thousands of claims, interests and lock-delays behind. The
// state does such work in steps (state/work.go), and this file sets their pace. Only so
// much is started at each Tick, and only so much is in the log ahead of clients' changes.
// Those whom the work is for take turns, so a great deal of it for one delays no other.

import (
	"github.com/tallowmere/bastion/internal/core/share"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// These are in the unit of state.Work.
const (
	// stepWork is how much a Tick starts for locks, and again for the queue, at most one step over.
	stepWork = 1024
	// maxLoggedSteps is how much may be in the log before a Tick starts no more.
	maxLoggedSteps = 4 * stepWork
)

// The stepPacer holds the master's own work until it is time to start it.
type stepPacer struct {
	queue    share.Queue[uint64, *change]
	lastLock string // the path of the last Promote
}

// A stepOwner is whom a step is for: a principal or, for a lock-delay, the session that left it.
type stepOwner struct {
	principal string
	session   uint64
}

func (s *stepPacer) push(owner stepOwner, ch *change) {
	s.queue.Push(owner.principal, owner.session, ch)
}

// nextQueued returns the next step from the queue, or nil.
func (s *stepPacer) nextQueued(st *state.State) (step *change) {
	if s.queue.Len() > 0 {
		s.queue.Pop(func(ch *change) int {
			step = ch
			return itemOverhead * (1 + st.Work(ch.command))
		})
	}
	return step
}

// nextPromotion returns a step for the next lock that has waiters to let in. After the
// last such lock it returns nil, and then begins again. The state knows which they are,
// so a new master has nothing to inherit.
func (s *stepPacer) nextPromotion(st *state.State) *change {
	s.lastLock = st.Locks.NextGrantable(s.lastLock)
	if s.lastLock == "" {
		return nil
	}
	return &change{command: &pb.Command{Promote: s.lastLock}}
}

// start returns one Tick's steps, given the work of those that are still in the log.
func (s *stepPacer) start(st *state.State, logged int) (steps []*change) {
	if logged >= maxLoggedSteps {
		return nil
	}
	if st.Locks.NextGrantable(s.lastLock) == "" {
		s.lastLock = ""
	}
	for _, next := range []func(*state.State) *change{s.nextPromotion, s.nextQueued} {
		for work := 0; work < stepWork; {
			ch := next(st)
			if ch == nil {
				break
			}
			ch.paced = true
			work += 1 + st.Work(ch.command)
			steps = append(steps, ch)
		}
	}
	return steps
}
