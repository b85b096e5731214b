package state

// Most sessions end in one command. From cell version 2, one that has more than
// a step's worth of claims or interests ends in several:
//
//  1. The first command removes all its ephemeral files, and leaves it marked as ending. The files go
//     before any of its locks, so that a lock's next holder does not find them in its way.
//     Only ZooKeeper's nodes can be more than a step's worth, and those take several commands.
//  2. That command and each later one release some of its claims, newest first.
//  3. Replicas keep a session's interests in different orders, so the state cannot
//     choose some of them. The master names them, as losses in the steps' entries.
//  4. The command that finds few enough left removes them, and the session.
//
// An ending session is granted nothing, changes nothing and is never renewed (L4).
// Its sequencers are all stale from the first command on (P3), but its locks come free one after another.

import (
	"slices"

	"github.com/tallowmere/bastion/internal/pb"
)

// Ending reports whether the log has begun to end the session. Any master must finish that.
func (sess *Session) Ending() bool { return sess.ending != pb.SessionRecord_NOT_ENDING }

// end takes one step in the end of a session, once that step's ephemeral files have gone.
func (s *State) end(sess *Session, expired bool, out *Outcome) {
	ending := sess.ending // the first command decides whether there are lock-delays
	switch {
	case sess.Ending():
	case expired:
		ending = pb.SessionRecord_EXPIRED
	default:
		ending = pb.SessionRecord_CLOSED
	}
	s.Sessions.mark(sess)
	hasFiles := sess.ephemerals.len() > 0 // mutant:end-files
	if !hasFiles {
		s.Locks.releaseSome(sess, ending == pb.SessionRecord_EXPIRED, out)
	}
	if hasFiles || sess.claims.len() > 0 || len(sess.interests) > s.meta.stepLimit(s.meta.steps.Interests) {
		sess.ending = ending
		s.Sessions.reseal(sess)
		s.Accounts.chargeSession(sess)
		out.Ending, out.Reply = sess, nil
		return
	}
	s.Interests.removeSession(sess)
	s.Sessions.remove(sess)
	out.Ended = sess
}

// releaseSome releases a step's worth of an ending session's claims. If it expired, those that have a lock-delay begin it.
func (lt *LockTable) releaseSome(sess *Session, expired bool, out *Outcome) {
	// Newest first, so that no claim of its own is granted as an older one goes.
	for left := lt.meta.stepLimit(lt.meta.steps.Claims); left > 0 && sess.claims.len() > 0; left-- {
		c := sess.claims.newest()
		lt.claims.removeFromSession(sess, c)
		if expired && c.Granted() && c.Delay > 0 {
			lt.delay(c, sess.account, out)
		} else {
			lt.withdraw(c, out)
		}
	}
}

// NextToRemove returns losses for the entry that has the next step of a session's end.
// It returns none unless the session is ending, with more interests than one step removes.
func (it *InterestTable) NextToRemove(token uint64) []*pb.Interest {
	const maxBytes = 256 << 10 // of names
	sess := it.sessions.get(token)
	if sess == nil || !sess.Ending() || len(sess.interests) <= it.meta.steps.Interests {
		return nil
	}
	var lost []*pb.Interest
	size := 0
	for _, in := range slices.Backward(sess.interests) {
		name := it.topic(in).name
		lost = append(lost, &pb.Interest{Session: token, Name: name, Number: in.number})
		size += len(name)
		if len(lost) == it.meta.steps.Interests || size >= maxBytes {
			break
		}
	}
	return lost
}

// evict marks a session, if it is still open, for no master to renew. The session
// keeps the locks that it holds, and loses its place in every queue. If it waits in more
// than a step's worth, the command must be repeated.
func (s *State) evict(id uint64, out *Outcome) {
	sess := s.Sessions.ByID(id)
	if sess == nil {
		return
	}
	sess.Evicted = true
	s.Sessions.reseal(sess)
	s.Sessions.mark(sess)
	s.Locks.withdrawWaiting(sess, out)
}

// withdrawWaiting takes a step's worth of a session's claims out of the queues in which they wait.
func (lt *LockTable) withdrawWaiting(sess *Session, out *Outcome) {
	var waiting []uint64
	for c := range sess.claims.from(0) {
		if !c.Granted() && len(waiting) < lt.meta.stepLimit(lt.meta.steps.Claims) {
			waiting = append(waiting, c.ID)
		}
	}
	// Newest first, so that no claim of its own is granted as an older one goes.
	for _, id := range slices.Backward(waiting) {
		if c := sess.Claim(id); c != nil && !c.Granted() { // mutant:L4-withdrawWaiting
			lt.claims.removeFromSession(sess, c)
			lt.withdraw(c, out)
		}
	}
}

// IsWaiting reports whether a session is in any lock's queue.
func (sess *Session) IsWaiting() bool {
	for c := range sess.claims.from(0) {
		if !c.Granted() {
			return true
		}
	}
	return false
}
