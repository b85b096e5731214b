package state

import (
	"cmp"

	"github.com/tallowmere/bastion/internal/pb"
)

// An Outcome is what came of one command.
type Outcome struct {
	// Redo is set if the command had no effect because it was not prepared for
	// the state that it met (C2). Touches then has the names that it needed.
	Redo    bool
	Touches []string

	Reply  *pb.Reply // for a client's change; not to be modified
	Opened *Session
	Secret uint64 // of that session, for its client; the cell does not keep it
	Ended  *Session
	Ending *Session // if its end needs more commands; there is then no Reply yet
	Notice string   // for the operator's log
	Claims []*Claim // those granted, delayed or withdrawn

	// KeptWriters says that the cell was over its cap, so that the files which the change made no larger are charged as before.
	KeptWriters bool
	// Unannounced has the names that have changed with no invalidation, since nobody had an interest. Reads may be parked on them all the same.
	Unannounced []string
	// Published has the roots of subtrees in which likewise any path may have come.
	Published []string
}

// A decision is what can be worked out of a command without changing the state. Most of that is in its Outcome, and in the planner.
type decision struct {
	revision uint64 // the state's before it
	commits  int    // how many the planner has after it
	session  *Session
	isNew    bool // it has no PriorReply

	changesLocks bool      // or may
	claimRefusal *pb.Error // from permitNode
	fences       []fence

	// Set by a plan, if earlier commands may have changed these:
	checksSession, checksFences bool
}

func (s *State) applyBatch(p *Plan) {
	term, b := p.term, p.batch
	s.events.noteVersion(b)
	raisesVersion := b.Version > s.meta.version
	s.noteRise(b.Version)
	s.raiseVersion(b.Version)
	s.meta.skip(b.SkipTo)
	s.Locks.beginEntry()
	s.planner.beginEntry(b) // again, since the version may have risen
	s.events.time = s.planner.time
	s.meta.raiseAge(age(b.Age))
	s.meta.noteCap(capOf(b))
	s.meta.noteMemberCaps(b.MemberCaps)
	s.meta.noteInventory(b.Inventory)
	if b.Epoch == s.Epoch(term) {
		s.meta.noteEpoch(b, raisesVersion)
		s.meta.noteWaits(b)
	}
	logged := s.Interests.log.bytes
	s.Interests.each(b.RemovedInterests, p.lost, s.Interests.lose)
	if !s.gainsComeLast() {
		s.Interests.each(b.AddedInterests, p.gained, s.Interests.gain)
	}
	if b.Epoch != s.Epoch(term) { // mutant:C2-Apply
		putOff(p.outcomes) // their invalidations were another master's (C2)
	} else {
		s.installCommands(p)
	}
	if s.gainsComeLast() {
		s.Interests.each(b.AddedInterests, p.gained, s.Interests.gain)
	}
	s.Interests.leaveCompaction(b, s.Interests.log.bytes-logged)
}

// decide does the part of a command that only reads the state, and commits its drafts.
func (s *State) decide(c *pb.Command, out *Outcome) decision {
	p := &s.planner
	p.fences = nil
	p.history.isExpiring = c.Expire
	d := decision{revision: p.revision()}
	switch {
	case len(c.Reap) > 0:
		s.reap(c, out)
	case c.Change != nil || c.Expire:
		s.decideForSession(c, &d, out)
	}
	d.commits = len(p.commits)
	d.fences = p.fences
	return d
}

func (s *State) decideForSession(c *pb.Command, d *decision, out *Outcome) {
	sess := s.Session(c.Session)
	d.session = sess
	out.Reply = s.Sessions.PriorReply(sess, c)
	d.isNew = out.Reply == nil
	switch {
	case !d.isNew:
	case c.Change.GetZk() != nil:
		s.decideZK(sess, c, out)
	default:
		s.decideChange(sess, c, out)
	}
	d.changesLocks = changesLocks(c)
	if a := c.Change.GetAcquire(); a != nil && d.isNew {
		d.claimRefusal = s.planner.permitNode(sess, a, false)
	}
}

func (s *State) decideChange(sess *Session, c *pb.Command, out *Outcome) {
	d, err := s.planner.draft(sess, c)
	if refusal := d.checkCap(); refusal != nil {
		d, err = nil, refusal
	}
	if out.Redo = !s.mayCommit(d, c, s.maySkipUncached(c), out); out.Redo {
		return
	}
	s.commit(d)
	out.KeptWriters = d != nil && d.keepsWriters
	out.Reply = &pb.Reply{Id: c.Request, Error: cmp.Or(c.Refusal, err), Fingerprint: c.Change.GetFingerprint()}
	if out.Reply.Error != nil || changesLocks(c) || c.Change.Quota != nil {
		return
	}
	out.Reply.Revision = s.planner.revision()
	out.Notice = describeAdminChange(sess, c.Change.Txn)
	if d != nil {
		out.Reply.Results = d.results
		out.Unannounced = append(out.Unannounced, d.sequential...)
		out.Published = d.published
	}
}

// conclude does the rest of a command.
func (s *State) conclude(c *pb.Command, d *decision, out *Outcome) {
	s.storeCommits(d.commits)
	switch {
	case c.Act != nil: // it changes nothing that is replicated
		s.notePurge(c.Act)
	case c.Open != nil:
		s.Sessions.open(c.Open, out)
	case c.Leases != nil:
		s.meta.setLeases(c.Leases)
	case c.UnblockLocks:
		s.meta.unblockLocks()
		s.Locks.promoteAfterUnblock(out)
	case c.UnblockWrites:
		s.meta.unblockWrites()
	case c.UnblockEphemerals:
		s.meta.unblockEphemerals()
	case c.Evict != 0:
		s.evict(c.Evict, out)
	case c.TrimLanes != 0:
		s.Sessions.trimLanes(c)
	case c.EndDelay != nil:
		s.Locks.endDelay(c.EndDelay, out)
	case c.Promote != "":
		s.Locks.promote(c.Promote, out)
	case len(c.Reap) > 0:
	case c.Change == nil && !c.Expire:
		out.Reply = s.Sessions.PriorReply(s.Session(c.Session), c)
		if out.Reply == nil {
			panic("state: a session's command has nothing to do")
		}
	case !d.isNew || out.Redo:
	case c.Change.GetZk() != nil:
		s.concludeZK(d.session, c, out)
	default:
		s.concludeChange(c, d, out)
	}
}

func (s *State) concludeChange(c *pb.Command, d *decision, out *Outcome) {
	sess := d.session
	switch {
	case c.Refusal != nil: // mutant:Q2-applyForSession
	case ends(c):
		s.end(sess, c.Expire, out)
		return
	case out.Reply.Error != nil:
	case c.Change.Acquire != nil:
		out.Reply.Grant, out.Reply.Error = s.Locks.acquire(sess, c.Request, c.Change.Acquire, d.claimRefusal)
	case c.Change.Release != 0:
		s.Locks.release(sess, c, out)
	case c.Change.Quota != nil:
		out.Reply.Error = s.Accounts.setQuota(sess, c.Change.Quota, out)
		s.events.noteQuota(sess, out)
	}
	s.Sessions.finish(sess, c, out.Reply)
}

func changesLocks(c *pb.Command) bool {
	return ends(c) || c.Change.GetAcquire() != nil || c.Change.GetRelease() != 0
}

// ends reports whether the command ends its session.
func ends(c *pb.Command) bool { return c.Expire || c.Change.GetClose() }
