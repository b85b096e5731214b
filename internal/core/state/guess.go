package state

// What a plan guesses of sessions and locks, and how Install checks that. A wrong guess costs only time.

import (
	"github.com/tallowmere/bastion/internal/pb"
)

// guesses are about what the commands that have been planned will have done.
type guesses struct {
	sessions    [64]uint64 // a bit for each that they may have changed, by token
	anySession  bool       // may have been trimmed
	changeLocks bool
	queues      map[string]queueGuess // by path, of the locks that they change
}

// A queueGuess is as much of a lock as says whether a claim or a release will bring a grant.
type queueGuess struct {
	holders, waiters int
	isShared         bool
}

// A fence is a sequencer that a draft has checked.
type fence struct {
	sequencer *pb.Sequencer
	stood     bool
}

func (g *guesses) reset() {
	clear(g.queues)
	*g = guesses{queues: g.queues}
	if g.queues == nil {
		g.queues = map[string]queueGuess{}
	}
}

// noteSession reports whether the session may have been noted before.
func (g *guesses) noteSession(token uint64) bool {
	word, bit := &g.sessions[token/64%uint64(len(g.sessions))], uint64(1)<<(token%64)
	had := *word&bit != 0
	*word |= bit
	return had || g.anySession
}

// guessAfter takes a command that has just been planned. It reports false if that may change what no guess covers.
func (s *State) guessAfter(c *pb.Command, d *decision, out *Outcome) (mayGoOn bool) {
	g, o := &s.plan.guesses, &s.planner.overlay
	d.checksFences = g.changeLocks // mutant:V4-plan-fences
	g.changeLocks = g.changeLocks || d.changesLocks || c.EndDelay != nil
	switch {
	case c.Open != nil:
		o.drawn++
	case c.TrimLanes != 0:
		g.anySession = true // mutant:V4-plan-trim
	case c.EndDelay != nil:
		s.guessWithdrawal(s.Locks.claims.granted[c.EndDelay.Number])
	case len(c.Reap) > 0, c.Act != nil:
	case c.Change == nil && !c.Expire:
		return false
	default:
		d.checksSession = g.noteSession(c.Session) || d.session == nil // mutant:V4-plan-session
		if d.isNew && !out.Redo {
			s.guessForSession(c, d, out)
		}
	}
	return c.Change.GetQuota() == nil // mutant:V4-plan-quota
}

func (s *State) guessForSession(c *pb.Command, d *decision, out *Outcome) {
	o := &s.planner.overlay
	switch {
	case ends(c):
		s.guessEnd(d.session, c.Expire)
	case out.Reply.Error != nil:
	case c.Change.Zk.GetAttach():
		o.drawn++
	case c.Change.Acquire != nil && d.claimRefusal == nil:
		s.guessClaim(c.Change.Acquire)
	case c.Change.Release != 0:
		s.guessWithdrawal(d.session.Claim(c.Change.Release))
	}
}

func (s *State) guessEnd(sess *Session, expired bool) {
	s.planner.overlay.mayLoseInterests = true // mutant:V4-plan-end
	left := s.meta.steps.Claims
	for claim := range sess.claims.from(0) {
		if left == 0 {
			return
		}
		left--
		if isDelayed := expired && claim.Granted() && claim.Delay > 0; !isDelayed {
			s.guessWithdrawal(claim)
		}
	}
}

func (s *State) guessQueue(path string) queueGuess {
	q, ok := s.plan.guesses.queues[path]
	if ok {
		return q
	}
	if l := s.Locks.byPath[path]; l != nil {
		q = queueGuess{l.holders.len, l.waiters.len, l.holders.first != nil && l.holders.first.shared}
	}
	return q
}

func (s *State) guessClaim(a *pb.Acquire) {
	q := s.guessQueue(a.Path)
	if q.waiters == 0 && (q.holders == 0 || q.isShared && a.Shared) {
		q.holders++
		q.isShared = a.Shared
		s.planner.overlay.drawn++
	} else if a.Wait {
		q.waiters++
	}
	s.plan.guesses.queues[a.Path] = q
}

// guessWithdrawal takes a claim that may be nil. It guesses that the first waiter wants the lock to itself.
func (s *State) guessWithdrawal(c *Claim) {
	if c == nil {
		return
	}
	q := s.guessQueue(c.path)
	if c.Granted() {
		q.holders--
	} else {
		q.waiters--
	}
	if q.holders == 0 && q.waiters > 0 {
		q = queueGuess{holders: 1, waiters: q.waiters - 1}
		s.planner.overlay.drawn++
	}
	s.plan.guesses.queues[c.path] = q
}

// holds reports whether a planned decision is the one that would be made now.
func (s *State) holds(c *pb.Command, d *decision) bool {
	if d.revision != s.meta.revision { // mutant:V4-plan-revision
		return false
	}
	if d.checksSession && !s.isStillNew(c, d) {
		return false
	}
	if d.checksFences {
		for _, f := range d.fences {
			if stands := s.Locks.Check(f.sequencer) == nil; stands != f.stood {
				return false
			}
		}
	}
	return true
}

// isStillNew is also true of a command whose session still does not exist. Any other old one is rare, and is decided again.
func (s *State) isStillNew(c *pb.Command, d *decision) bool {
	sess := s.Session(c.Session)
	if sess != d.session {
		return false
	}
	return sess == nil || d.isNew && s.Sessions.PriorReply(sess, c) == nil && !sess.hasCancelled(c) // mutant:V4-plan-cancelled
}
