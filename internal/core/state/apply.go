package state

import (
	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/prefetch"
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

func (s *State) applyBatch(term uint64, b *pb.Batch, outcomes []Outcome) {
	s.events.noteVersion(b)
	raisesVersion := b.Version > s.meta.version
	s.noteRise(b.Version)
	s.raiseVersion(b.Version)
	s.meta.skip(b.SkipTo)
	s.Locks.beginEntry()
	s.limits = s.meta.limits(capOf(b))
	s.time = stamp(min(b.Time, maxStamp))
	s.meta.raiseAge(age(b.Age))
	s.meta.noteCap(capOf(b))
	s.meta.noteMemberCaps(b.MemberCaps)
	s.meta.noteInventory(b.Inventory)
	if b.Epoch == s.Epoch(term) {
		s.meta.noteEpoch(b, raisesVersion)
		s.meta.noteWaits(b)
	}
	logged := s.Interests.log.bytes
	s.loseInterests(b.RemovedInterests)
	gainsLast := s.meta.version >= UncachedVersion // or they would put off commands that no cache can yet be behind
	if !gainsLast {
		s.gainInterests(b.AddedInterests)
	}
	for i, c := range b.Commands {
		s.writePrefetcher.forCommands(&s.View, prefetch.NextPart(b.Commands, i, PrefetchChanges))
		if b.Epoch != s.Epoch(term) { // mutant:C2-Apply
			outcomes[i].Redo = true // its invalidations were another master's (C2)
			continue
		}
		s.apply(c, &outcomes[i])
	}
	if gainsLast {
		s.gainInterests(b.AddedInterests)
	}
	s.Interests.compactLog(b, s.Interests.log.bytes-logged)
}

func (s *State) apply(c *pb.Command, out *Outcome) {
	s.events.noteCommand(c)
	switch {
	case c.Act != nil: // it is only an event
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
	case len(c.Reap) > 0:
		s.reap(c, out)
	case c.Promote != "":
		s.Locks.promote(c.Promote, out)
	default:
		s.applyForSession(c, out)
	}
}

func (s *State) applyForSession(c *pb.Command, out *Outcome) {
	sess := s.Session(c.Session)
	out.Reply = s.Sessions.PriorReply(sess, c)
	if out.Reply != nil {
		return
	}
	if c.Change.GetZk() != nil {
		s.applyZK(sess, c, out)
		return
	}
	d, err := s.draft(sess, c)
	if refusal := d.checkCap(); refusal != nil {
		d, err = nil, refusal
	}
	if out.Redo = !s.mayCommit(d, c, s.maySkipUncached(c), out); out.Redo {
		return
	}
	s.commit(d)
	out.KeptWriters = d != nil && d.keepsWriters

	out.Reply = &pb.Reply{Id: c.Request, Error: err, Fingerprint: c.Change.GetFingerprint()}
	switch {
	case c.Refusal != nil:
		out.Reply.Error = c.Refusal // mutant:Q2-applyForSession
	case ends(c):
		s.end(sess, c.Expire, out)
		return
	case err != nil:
	case c.Change.Acquire != nil:
		out.Reply.Grant, out.Reply.Error = s.Locks.acquire(sess, c.Request, c.Change.Acquire)
	case c.Change.Release != 0:
		s.Locks.release(sess, c, out)
	case c.Change.Quota != nil:
		out.Reply.Error = s.Accounts.setQuota(sess, c.Change.Quota, out)
		s.events.noteQuota(sess, out)
	default:
		out.Reply.Revision, out.Notice = s.meta.revision, describeAdminChange(sess, c.Change.Txn)
		if d != nil {
			out.Reply.Results = d.results
			out.Unannounced = append(out.Unannounced, d.sequential...)
			out.Published = d.published
		}
	}
	s.Sessions.finish(sess, c, out.Reply)
}

// commit makes the edits of a draft, which may be nil.
func (s *State) commit(d *draft) {
	if d == nil {
		return
	}
	s.spareNodes = s.spareNodes[d.copies:] // mutant:S1-spareNodes
	s.meta.nextRevision()
	s.events.noteDraft(d)
	s.recent.record(d)
	for e := range d.edits.made {
		if n := e.next; n != nil && !n.dir && n.generation == d.revision {
			n.checksum = xxhash.Sum64String(n.contents) // only now, or the master would work it out twice
		}
		s.replace(e.path, e.old, e.next)
		s.Contents.markEdit(e)
	}
	s.recordForFeeds(d)
	s.recordZK(d)
}

// replace puts a node in the tree where old is, and brings the other parts in step. Either node may be nil.
func (s *State) replace(path string, old, n *node) {
	if n == nil {
		s.Locks.forgetIdle(path)
	}
	s.tree.replace(path, old, n)
	if before, after := s.Access.reloadList(path, old, n); before != after {
		s.feed.rights.noteList(before, after, s.meta.revision)
		s.zkRights.noteListAt(path, before, after, s.meta.revision)
	}
	s.Accounts.chargeNode(path, old, n)
	s.Sessions.trackEphemeral(path, old, n)
	if old.isZK() || n.isZK() {
		s.reapable.replace(path, old, n)
	}
	if n.isZK() {
		s.zkRights.lists.add(n.acl.GetRead())
	}
}

// ends reports whether the command ends its session.
func ends(c *pb.Command) bool { return c.Expire || c.Change.GetClose() }
